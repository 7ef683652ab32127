package idem.cluster.ledger;

import idem.engine.ports.BlobRef;
import idem.engine.run.RunCommand;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Keeps a run and its twin together: they leave the queue, go back to it and stop as one. */
public final class Twins {
    private Twins() {}

    /** Finds a run's twin, or the run whose twin it is. */
    public static Optional<RunRecord> partnerOf(RunRecord run, List<RunRecord> runs) {
        if (!run.isTwin() && !run.origin().checks().confirm()) {
            return Optional.empty();
        }
        RunTable table = RunTable.of(runs);
        return Stream.concat(
                        table.twinsOf(run.identity()).stream(),
                        table.withIdentity(run.origin().checks().twinOf()).stream())
                .max(Comparator.comparingLong(RunRecord::id));
    }

    /** Says why a submission can't be the twin that it claims to be, if so. */
    public static Optional<String> objectionTo(Origin twin, Ledger ledger) {
        if (!twin.checks().isTwin()) {
            return Optional.empty();
        }
        RunRecord run = ledger.runWithIdentity(twin.checks().twinOf()).orElse(null);
        if (run == null || !run.origin().checks().confirm()) {
            return Optional.of("only a run that was submitted with --confirm can have a twin");
        }
        return run.origin().hasProgramOf(twin)
                        && run.origin().inputs().sha256().equals(twin.inputs().sha256())
                ? Optional.empty()
                : Optional.of("run " + run.id() + " has another program or input than this twin; give both the same");
    }

    /** Returns the record, if any, that must change since {@code run} has. */
    static Optional<RunRecord> consequenceOf(RunRecord run, List<RunRecord> runs) {
        return partnerOf(run, runs).flatMap(other -> run.isTwin() ? align(other, run) : align(run, other));
    }

    private static Optional<RunRecord> align(RunRecord run, RunRecord twin) {
        if (run.isRunning() && run.needsTwin() && !twin.isRunning()) {
            // The brackets keep a replay that the twin disagrees with from disputing what both runs computed.
            String how = twin.state().error().isEmpty()
                    ? "was stopped"
                    : "failed (" + twin.state().error() + ")";
            return Optional.of(run.after(new RunCommand.Fail("its twin, run " + twin.id() + ", " + how)));
        }
        if (!run.isRunning() && twin.isRunning()) {
            BlobRef outcome = run.state().outcome();
            return Optional.of(twin.after(outcome == null ? new RunCommand.Cancel() : new RunCommand.Finish(outcome)));
        }
        return twin.isRunning() && !twin.ticket().equals(run.ticket())
                ? Optional.of(twin.with(run.ticket()))
                : Optional.empty();
    }
}
