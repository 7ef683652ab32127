package idem.engine.coordinator;

import idem.engine.protocol.Report;
import idem.engine.run.RunCommand;
import idem.engine.trace.RunClock;
import idem.engine.trace.RunTrace;
import idem.engine.trace.Setback;
import idem.engine.trace.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/** Adds to a run's trace what only its coordinator sees: losses, slow nodes and withheld results. The coordinator calls it under its own lock. */
final class TraceKeeper {
    static final String WHAT = "the trace of a run";

    /** Results are withheld for a moment after every loss, which is not worth an entry in the ledger. */
    private static final long LEAST_WITHHELD_US = 200_000;

    /** A setback that lasts is noted again after this long, and then whenever it has lasted twice as long. */
    private static final long LEAST_REPEAT_US = 1_000_000;

    /** A large cluster always has slow nodes, and a note for each step of each would be most of its leader's entries. */
    private static final long LARGE_CLUSTERS_GAP_US = 2_000_000;

    private final Proposer proposer;
    private final RunClock clock;
    private final Map<Integer, Long> heardNsByNode = new HashMap<>();

    /** Those that have not ended, as they were last noted. That of the results is under {@link Span#NO_NODE}. */
    private final Map<Integer, Setback> lasting = new TreeMap<>();

    private final List<Setback> news = new ArrayList<>();
    private long nextNoteUs;

    TraceKeeper(Proposer proposer, LongSupplier nanoClock) {
        this.proposer = proposer;
        clock = new RunClock(nanoClock);
    }

    void hear(int node, Report report) {
        heardNsByNode.put(node, clock.localNs());
        if (report instanceof Report.Published published) {
            published.traces().forEach(trace -> clock.arrival(trace.offeredUs()));
        }
    }

    List<RunTrace.Loss> lossesBehind(List<RunCommand.Move> moves, EpochContext now) {
        long nowUs = nowUs(now);
        return moves.stream()
                .filter(move -> move.cause() == RunCommand.Cause.LOST_NODE)
                .map(move -> now.nodes()[move.shard()])
                .distinct()
                .map(node -> {
                    Long heardNs = heardNsByNode.remove(node);
                    return new RunTrace.Loss(node, nowUs, heardNs == null ? 0 : clock.toUs(heardNs));
                })
                .toList();
    }

    /** Notes the setbacks that have begun, have ended, or have lasted much longer. A note that is lost is not repeated. */
    void review(EpochContext now, NodePool pool, boolean isWithholding) {
        List<Integer> slow = pool.slow();
        if (lasting.isEmpty() && news.isEmpty() && slow.isEmpty() && !isWithholding) {
            return;
        }
        long nowUs = lasting.isEmpty() ? nowUs(now) : clock.nowUs();
        for (int node : slow) {
            if (!lasting.containsKey(node)) {
                int shards = (int)
                        IntStream.of(now.nodes()).filter(owner -> owner == node).count();
                news.add(new Setback(Setback.Kind.SLOW_NODE, node, shards, nowUs, nowUs));
                lasting.put(node, news.getLast());
            }
        }
        if (isWithholding) {
            lasting.putIfAbsent(Span.NO_NODE, new Setback(Setback.Kind.WITHHELD, Span.NO_NODE, 0, nowUs, nowUs));
        }
        for (Setback noted : List.copyOf(lasting.values())) {
            Setback soFar = noted.until(nowUs);
            if (noted.kind() == Setback.Kind.WITHHELD ? !isWithholding : !slow.contains(noted.node())) {
                lasting.remove(noted.node());
                if (noted.kind() != Setback.Kind.WITHHELD || soFar.lengthUs() >= LEAST_WITHHELD_US) {
                    add(soFar);
                }
            } else if (soFar.lengthUs() >= Math.max(LEAST_REPEAT_US, 2 * noted.lengthUs())) {
                lasting.put(noted.node(), soFar);
                add(soFar);
            }
        }
        if (!news.isEmpty() && nowUs >= nextNoteUs) {
            nextNoteUs = pool.isLarge() ? nowUs + LARGE_CLUSTERS_GAP_US : 0;
            var note = new RunCommand.Note(List.copyOf(news));
            news.clear();
            var _ = proposer.propose(note);
        }
    }

    private void add(Setback setback) {
        news.removeIf(setback::isSameAs);
        news.add(setback);
    }

    /** A new leader knows only that the run is no younger than its results and its commits. */
    private long nowUs(EpochContext now) {
        now.state().trace().results().forEach(result -> clock.arrival(result.offeredUs()));
        clock.arrival(TimeUnit.MILLISECONDS.toMicros(now.execution().ranMs()));
        return clock.nowUs();
    }
}
