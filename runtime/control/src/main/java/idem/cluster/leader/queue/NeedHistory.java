package idem.cluster.leader.queue;

import idem.cluster.ledger.Need;
import idem.cluster.ledger.QueueTicket;
import idem.cluster.ledger.RunRecord;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What recent runs have needed, by program. A run is expected to need what the last like run before it did, of those that have shown
 * it. So a sweep takes after its own first run, whatever else of that program is submitted later.
 */
final class NeedHistory {
    private static final int MOST_PROGRAMS = 256;
    private static final int MOST_INHERITED = 4096;
    private static final int MOST_RUNS_PER_PROGRAM = 64;

    /** Runs are alike if they have the same code, and neither has more than twice the other's input and initial state. */
    record Likeness(String program, long bytes) {
        /** The ledger does not keep the size of a run that has stopped. */
        private static final long ANY_SIZE = -1;

        static Likeness of(RunRecord run) {
            RunState state = run.state();
            if (!run.isRunning()) {
                return new Likeness(run.origin().codeSha256(), ANY_SIZE);
            }
            return new Likeness(
                    run.origin().codeSha256(),
                    Stream.of(state.packs(), state.input(), state.wiringInput())
                            .flatMap(List::stream)
                            .mapToLong(BlobRef::size)
                            .sum());
        }

        boolean isNear(Likeness other) {
            return bytes == ANY_SIZE || (bytes <= 2 * other.bytes && other.bytes <= 2 * bytes);
        }
    }

    /** What the run with this number needed, and how many like runs in a row up to it were short. */
    record Forecast(long run, Need need, int shortInARow) {}

    private record Sample(Likeness likeness, Need need) {}

    private final LinkedHashMap<String, NavigableMap<Long, Sample>> byProgram = new LinkedHashMap<>(16, 0.75f, true);

    /** Starts from the tickets of an earlier leader. Of the runs that have stopped, only trials that ended in time tell anything. */
    void inherit(List<RunRecord> runs) {
        for (RunRecord run : runs.subList(Math.max(0, runs.size() - MOST_INHERITED), runs.size())) {
            Need need = run.ticket().need();
            boolean wasShort = need.isShort() && run.ticket().terms() == QueueTicket.Terms.TRIAL;
            if (run.isRunning() ? !need.equals(Need.UNKNOWN) : wasShort) {
                record(run.id(), Likeness.of(run), need);
            }
        }
    }

    void record(long run, Likeness likeness, Need need) {
        NavigableMap<Long, Sample> samples = byProgram.computeIfAbsent(likeness.program(), _ -> new TreeMap<>());
        samples.put(run, new Sample(likeness, need));
        if (samples.size() > MOST_RUNS_PER_PROGRAM) {
            samples.pollFirstEntry();
        }
        if (byProgram.size() > MOST_PROGRAMS) {
            byProgram.pollFirstEntry();
        }
    }

    /** One that is still running says less than a long one before it that has finished, so that one is preferred. */
    Optional<Forecast> forecast(long run, Likeness likeness) {
        List<Map.Entry<Long, Sample>> earlier = byProgram
                .getOrDefault(likeness.program(), new TreeMap<>())
                .headMap(run, false)
                .descendingMap()
                .entrySet()
                .stream()
                .filter(sample -> sample.getValue().likeness().isNear(likeness))
                .toList();
        if (earlier.isEmpty()) {
            return Optional.empty();
        }
        List<Need> needs =
                earlier.stream().map(sample -> sample.getValue().need()).toList();
        Need last = needs.getFirst();
        Need need = needs.stream()
                .filter(Need::isWhole)
                .findFirst()
                .filter(whole -> last.isWhole() || (!whole.isShort() && last.spanMs() <= 2 * whole.spanMs()))
                .orElse(last);
        return Optional.of(new Forecast(earlier.getFirst().getKey(), need, (int)
                needs.stream().takeWhile(Need::isShort).count()));
    }
}
