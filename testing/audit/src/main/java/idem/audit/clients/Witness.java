package idem.audit.clients;

import idem.audit.record.Logbook;
import idem.audit.record.Observation;
import idem.audit.record.Observation.Result;
import idem.audit.record.Promise;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.RunStatus;
import idem.engine.ports.BlobGoneException;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.engine.trace.CriticalPath;
import idem.engine.trace.RunTrace;
import idem.verifier.outcome.Outcome;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** A client whose every answer goes into the record. Silence is no answer, and throws {@link ClusterException}. */
record Witness(ClusterClient client, Logbook logbook) implements AutoCloseable {
    private static final int RESULTS_SURELY_TRACED = 512;
    /** A trace is shown to the millisecond. */
    private static final long ROUNDING_US = 1_000;

    private static final List<String> COUNTERS =
            List.of("tasks_borrowed", "moves_from_interims", "recoveries_from_interims");

    /** The record is of what the cluster itself says. */
    Witness {
        client.leaveDoubtsToCaller();
    }

    static String sha256(byte[] content) {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(content));
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    static Observation.End endOf(Outcome outcome) {
        return new Observation.End(outcome.receipt(), outcome.requestsByMethod(), outcome.report());
    }

    ClusterStatus roll() {
        long askedMs = logbook.nowMs();
        ClusterStatus status = client.status();
        logbook.add(new Observation.Roll(
                askedMs,
                status.runs().stream()
                        .collect(Collectors.toMap(
                                RunStatus::id, run -> run.origin().name()))));
        return status;
    }

    Reply.Watched list(long run) {
        long askedMs = logbook.nowMs();
        try {
            return heard(askedMs, client.watch(run, 0, Duration.ZERO));
        } catch (ClusterException e) {
            if (String.valueOf(e.getMessage()).startsWith("there is no run")) {
                forgotten(run);
            }
            throw e;
        }
    }

    void forgotten(long run) {
        logbook.breach(Promise.SAVED_STAYS, "run " + run + " was accepted, and later said not to exist");
    }

    Reply.Watched heard(long askedMs, Reply.Watched answer) {
        RunStatus status = answer.status();
        List<Result> results = answer.results().stream()
                .map(saved -> new Result(saved.name().intern(), saved.sha256().intern()))
                .toList();
        logbook.add(new Observation.Listed(
                askedMs, logbook.nowMs(), status.id(), status.phase(), status.error(), status.recoveries(), results));
        if (Observation.Gathered.is(status)) {
            logbook.add(new Observation.Gathered(askedMs, status.id()));
        }
        if (Observation.Spread.is(status)) {
            logbook.add(new Observation.Spread(askedMs, status.id()));
        }
        if (Observation.LinedUp.is(status)) {
            logbook.add(new Observation.LinedUp(askedMs, status.id()));
        }
        return answer;
    }

    void fetch(long run, SavedResult saved) {
        try {
            Result result = new Result(saved.name(), sha256(client.fetch(saved)));
            logbook.add(new Observation.Fetched(logbook.nowMs(), run, result));
        } catch (ClusterException e) {
            if (!(e.getCause() instanceof BlobGoneException)) {
                throw e;
            }
            logbook.add(new Observation.Withheld(logbook.nowMs(), run, saved.name(), String.valueOf(e.getMessage())));
        }
    }

    void fetchOutcome(RunStatus status) {
        if (status.phase() == Phase.FINISHED) {
            Observation.End end = endOf(client.outcome(status));
            logbook.add(new Observation.Ended(logbook.nowMs(), status.id(), end));
        }
    }

    /** Only the latest runs keep their traces, and only for their latest results. */
    void checkTrace(long run, List<SavedResult> saved) {
        RunTrace trace = client.trace(run);
        if (trace.results().isEmpty() || saved.size() > RESULTS_SURELY_TRACED) {
            return;
        }
        logbook.add(new Observation.Traced(logbook.nowMs(), run));
        saved.stream()
                .filter(result -> trace.pathOf(result.name()).isEmpty())
                .forEach(result -> logbook.breach(Promise.TRACED, "run " + run + " has no path for " + result.name()));
        CriticalPath path = trace.wholePath();
        long sumUs =
                path.usByKind().values().stream().mapToLong(Long::longValue).sum();
        if (Math.abs(sumUs - path.lengthUs()) > ROUNDING_US) {
            logbook.breach(
                    Promise.TRACED, "run " + run + " took " + path.lengthUs() + " us, but waited " + path.usByKind());
        }
    }

    void count(long run) {
        client.counters(run).forEach((node, counts) -> {
            for (String counter : COUNTERS) {
                long count = counts.getOrDefault(counter, 0L);
                if (count > 0) {
                    logbook.add(new Observation.Counted(run, node.node(), counter, count));
                }
            }
        });
    }

    void cancel(long run) {
        logbook.add(new Observation.CancelAsked(logbook.nowMs(), run));
        client.cancel(run);
        logbook.add(new Observation.Cancelled(logbook.nowMs(), run));
    }

    @Override
    public void close() {
        client.close();
    }
}
