package idem.cluster.ledger;

import idem.engine.run.Phase;
import idem.engine.run.RunState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Decides whose remembered tasks a run may take, and who shares the doubt when a run disagrees with itself. */
public final class Bases {
    /** Each is a folder that every node reads. The first of a line of edits has most of the tasks, and so always stays. */
    private static final int MOST_SOURCES = 16;

    private Bases() {}

    /** Answers what a new run has asked for. It takes no sources from the client. */
    public static Reuse grant(Origin origin, Ledger ledger) {
        Reuse asked = origin.booking().reuse();
        Optional<RunRecord> base = ledger.runWithIdentity(asked.base());
        if (asked.base().isEmpty() || base.isEmpty()) {
            return asked.declined(asked.base().isEmpty() ? asked.whyNot() : "the cluster has no run " + asked.base());
        }
        RunRecord run = base.get();
        Reuse granted = asked.granted(run.id(), sourcesOf(run));
        return objection(origin, run).map(granted::declined).orElse(granted);
    }

    /** Finds the latest of a run's sources that has left a record of its objects. */
    public static Optional<RunRecord> latestWhole(Reuse granted, Origin origin, Ledger ledger) {
        return granted.sources().stream()
                .flatMap(source -> ledger.runWithIdentity(source).stream())
                .filter(run -> run.state().skipping().profiles() != null
                        && objection(origin, run).isEmpty())
                .findFirst();
    }

    /** Returns a submission's first state, with its whole plan if the base has been deleted or disputed since the leader made a smaller. */
    static RunState firstState(RunState sent, Reuse granted) {
        return sent.skipping().isSmaller() && !granted.isGranted() ? sent.withWholePlan(granted.whyNot()) : sent;
    }

    /**
     * A run that has disagreed with itself may have taken a wrong reply from any of its sources, or have given one to others. So those
     * are marked, with all the runs that could take from them. A mark outlives the run that caused it.
     */
    static RunTable spreadingDisputes(RunTable runs) {
        Map<String, Long> disputerBySuspect = new HashMap<>();
        runs.ofKind(RunTable.Kind.DISAGREED)
                .forEach(run -> suspectsOf(run).forEach(suspect -> disputerBySuspect.put(suspect, run.id())));
        return disputerBySuspect.isEmpty() ? runs : runs.changed(run -> marked(run, disputerBySuspect));
    }

    /** Lifts the marks that version 0.3.0 gave to the sources of a run which had disagreed with its own earlier build. */
    static RunTable withoutDisputesBetweenBuilds(RunTable runs) {
        return runs.ofKind(RunTable.Kind.DISAGREED).stream().noneMatch(Bases::hasChangedBuilds)
                ? runs
                : spreadingDisputes(runs.changed(run -> runs.numbered(run.disputer())
                        .filter(disputer -> hasChangedBuilds(disputer)
                                && selfAndSources(run).noneMatch(disputer.identity()::equals))
                        .map(_ -> run.disputedBy(0))
                        .orElse(run)));
    }

    /** A run that has started again on another build takes nothing more from its sources, and that build may well give other bytes. */
    private static Stream<String> suspectsOf(RunRecord disagreed) {
        return hasChangedBuilds(disagreed) ? Stream.of(disagreed.identity()) : selfAndSources(disagreed);
    }

    private static boolean hasChangedBuilds(RunRecord run) {
        return !run.origin().earlierBuilds().isEmpty();
    }

    private static RunRecord marked(RunRecord run, Map<String, Long> disputerBySuspect) {
        return selfAndSources(run)
                .map(disputerBySuspect::get)
                .filter(Objects::nonNull)
                .filter(_ -> !isDisputed(run))
                .findFirst()
                .map(run::disputedBy)
                .orElse(run);
    }

    private static Optional<String> objection(Origin origin, RunRecord base) {
        String run = "run " + base.id();
        if (origin.checks().confirm() || origin.checks().isTwin()) {
            return Optional.of("a confirmed run computes everything itself");
        } else if (origin.checks().audit()) {
            return Optional.of("a run with --audit computes everything itself");
        } else if (!base.origin().submitter().equals(origin.submitter())) {
            return Optional.of(run + " is another submitter's");
        } else if (isDisputed(base)) {
            return Optional.of("the results of " + run + " are disputed");
        } else if (base.state().phase() != Phase.FINISHED) {
            return Optional.of(run + (base.isRunning() ? " has not finished" : " failed or was cancelled"));
        } else if (!base.origin().build().equals(origin.build())) {
            return Optional.of(run + " ran on another build");
        } else if (sourcesOf(base).isEmpty()) {
            return Optional.of(run + " did not remember its tasks");
        }
        return Optional.empty();
    }

    private static List<String> sourcesOf(RunRecord base) {
        Reuse its = base.origin().booking().reuse();
        List<String> all = its.remembers() ? selfAndSources(base).toList() : its.sources();
        return all.size() <= MOST_SOURCES
                ? all
                : Stream.concat(all.stream().limit(MOST_SOURCES - 1), Stream.of(all.getLast()))
                        .toList();
    }

    private static Stream<String> selfAndSources(RunRecord run) {
        return Stream.concat(Stream.of(run.identity()), run.origin().booking().reuse().sources().stream());
    }

    private static boolean isDisputed(RunRecord run) {
        return run.disputer() != 0 || hasDisagreed(run);
    }

    private static boolean hasDisagreed(RunRecord run) {
        return RunState.disputesResults(run.state().error());
    }
}
