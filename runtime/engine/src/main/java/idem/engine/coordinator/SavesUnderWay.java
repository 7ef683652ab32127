package idem.engine.coordinator;

import idem.engine.protocol.Report;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Bounds the results that await a commit. A shard has one proposal under way at most, and all shards together only so many. The
 * latest report of any other waits its turn, encoded. One that finds no room for that is dropped, and its shard will repeat it.
 */
final class SavesUnderWay {
    /** So many keep the log busy, and take a few megabytes. */
    static final int MOST_RESULTS = 8192;

    /** A proposal counts as so many results at least. */
    private static final int LEAST_WEIGHT = 8;

    private static final int MOST_WAITING_BYTES = 16 << 20;

    /** A report that has waited, and the node that it came from. */
    record Turn(int node, Report.Published published) {}

    private record Copy(int shard, int incarnation) {
        static Copy of(Report.Published published) {
            return new Copy(published.shard(), published.incarnation());
        }
    }

    private record Waiting(int node, byte[] packet) {}

    private final Map<Copy, Integer> weights = new HashMap<>();
    private final Map<Copy, Waiting> waiting = new LinkedHashMap<>();
    private int weight;
    private long waitingBytes;

    /** Says whether the results may be proposed now, in which case {@link #end} must follow. */
    boolean begin(int node, Report.Published published) {
        Copy copy = Copy.of(published);
        if (!weights.containsKey(copy) && weight < MOST_RESULTS) {
            int own = Math.max(LEAST_WEIGHT, published.results().size());
            weights.put(copy, own);
            weight += own;
            return true;
        }
        if (waitingBytes < MOST_WAITING_BYTES) {
            var latest = new Waiting(node, published.toPacket());
            Waiting earlier = waiting.put(copy, latest);
            waitingBytes += latest.packet.length - (earlier == null ? 0 : earlier.packet.length);
        }
        return false;
    }

    /** After a failure, what the shard has reported meanwhile would fail alike, and is dropped. */
    void end(Report.Published published, boolean hasFailed) {
        Copy copy = Copy.of(published);
        weight -= weights.getOrDefault(copy, 0);
        weights.remove(copy);
        Waiting repeat = hasFailed ? waiting.remove(copy) : null;
        waitingBytes -= repeat == null ? 0 : repeat.packet.length;
    }

    /** Takes the report that has waited longest, of those for which there is now room. */
    Optional<Turn> next() {
        for (Iterator<Map.Entry<Copy, Waiting>> all = waiting.entrySet().iterator();
                weight < MOST_RESULTS && all.hasNext(); ) {
            Map.Entry<Copy, Waiting> first = all.next();
            if (!weights.containsKey(first.getKey())) {
                Waiting report = first.getValue();
                all.remove();
                waitingBytes -= report.packet.length;
                return Optional.of(new Turn(report.node, (Report.Published) Report.CODEC.decode(report.packet)));
            }
        }
        return Optional.empty();
    }
}
