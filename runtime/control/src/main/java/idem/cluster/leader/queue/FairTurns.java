package idem.cluster.leader.queue;

import idem.cluster.ledger.RunRecord;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Remembers what each submitter has lately had, and when the runs of each submitter and priority last had a turn. A new leader starts afresh. */
final class FairTurns {
    static final long STARVING_MS = 600_000;

    private static final double HALF_LIFE_MS = 300_000;

    /** The queue's order changes at most this often without a change of its runs. */
    private static final long TALLY_EVERY_MS = 1000;

    /** Runs that are peers wait in one line. */
    record Line(String submitter, int priority) {
        static Line of(RunRecord run) {
            return new Line(run.origin().submitter(), run.origin().booking().priority());
        }
    }

    private final Map<String, Double> usageMs = new HashMap<>();
    private final Map<String, Long> untalliedMs = new HashMap<>();
    private final Map<Line, Long> waitingSinceMs = new HashMap<>();
    private long talliedMs;

    void charge(String submitter, long workMs) {
        untalliedMs.merge(submitter, workMs, Long::sum);
    }

    /** Says whether the order may have changed. */
    boolean tally(long nowMs) {
        if (nowMs - talliedMs < TALLY_EVERY_MS) {
            return false;
        }
        double kept = Math.pow(0.5, (double) (nowMs - talliedMs) / HALF_LIFE_MS);
        talliedMs = nowMs;
        usageMs.replaceAll((_, millis) -> kept * millis);
        untalliedMs.forEach((submitter, millis) -> usageMs.merge(submitter, (double) millis, Double::sum));
        untalliedMs.clear();
        usageMs.values().removeIf(millis -> millis < 1);
        return true;
    }

    double usageOf(String submitter) {
        return usageMs.getOrDefault(submitter, 0.0);
    }

    void seeWaiting(Collection<RunRecord> waiting, long nowMs) {
        Set<Line> lines = waiting.stream().map(Line::of).collect(Collectors.toSet());
        waitingSinceMs.keySet().retainAll(lines);
        lines.forEach(line -> waitingSinceMs.putIfAbsent(line, nowMs));
    }

    void hadTurn(RunRecord run) {
        waitingSinceMs.remove(Line.of(run));
    }

    boolean isStarving(RunRecord run, long nowMs) {
        return nowMs - waitingSinceMs.getOrDefault(Line.of(run), nowMs) >= STARVING_MS;
    }
}
