package idem.cluster.leader.runs;

import idem.engine.protocol.Report;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The hosts' reports that the coordinators have yet to hear. After a loss or a call for checkpoints every host reports at once,
 * and neither a result nor a change of the ledger should wait for all of that. So results go first, and the loop's other tasks
 * have their turn after each few reports. Any thread may add to it.
 *
 * <p>A status counts only in the epoch that it names. A leader that fell ever further behind would hear none in time, and so
 * could neither commit nor save. Once it is behind, a host's status therefore takes the place of its last. A shard's offer of
 * results always does, and so does any other report about results that is only a repeat.
 */
final class ReportQueue {
    /** These take about a millisecond. */
    static final int MOST_IN_A_TURN = 32;

    /** Statuses overtake each other, so the one that came last is not always the latest. None is dropped from a shorter queue. */
    static final int BEHIND_FROM = 4 * MOST_IN_A_TURN;

    /** Beyond this, reports about results are dropped. Their senders repeat them. */
    static final int MOST_RESULT_BYTES = 16 << 20;

    record Packet(long runTag, int fromNode, byte[] bytes) {}

    private record Host(long runTag, int node) {}

    /** What a report about results says: the shard that offers some, or else all its bytes. */
    private record Subject(
            Host host, OptionalInt shard, @Nullable ByteBuffer content) {
        static Subject of(Packet packet) {
            OptionalInt shard = Report.publisherOf(packet.bytes);
            return new Subject(
                    new Host(packet.runTag, packet.fromNode),
                    shard,
                    shard.isPresent() ? null : ByteBuffer.wrap(packet.bytes));
        }
    }

    private static final class Place {
        Packet packet;

        Place(Packet packet) {
            this.packet = packet;
        }
    }

    private final Executor loop;
    private final Consumer<Packet> coordinators;
    private final SequencedMap<Subject, Packet> results = new LinkedHashMap<>();
    private final Queue<Place> others = new ArrayDeque<>();
    private final Map<Host, Place> statuses = new HashMap<>();
    private final AtomicBoolean awaitsTurn = new AtomicBoolean();
    private long resultBytes;

    ReportQueue(Executor loop, Consumer<Packet> coordinators) {
        this.loop = loop;
        this.coordinators = coordinators;
    }

    void add(Packet packet) {
        put(packet);
        askForTurn();
    }

    synchronized boolean isBehind() {
        return others.size() >= BEHIND_FROM;
    }

    private synchronized void put(Packet packet) {
        if (Report.isOfResults(packet.bytes)) {
            if (resultBytes < MOST_RESULT_BYTES) {
                Packet earlier = results.put(Subject.of(packet), packet);
                resultBytes += packet.bytes.length - (earlier == null ? 0 : earlier.bytes.length);
            }
        } else if (!Report.isStatus(packet.bytes)) {
            others.add(new Place(packet));
        } else {
            var host = new Host(packet.runTag, packet.fromNode);
            Place earlier = isBehind() ? statuses.get(host) : null;
            if (earlier != null) {
                earlier.packet = packet;
            } else {
                var place = new Place(packet);
                statuses.put(host, place);
                others.add(place);
            }
        }
    }

    private synchronized @Nullable Packet take() {
        if (!results.isEmpty()) {
            Packet first = results.pollFirstEntry().getValue();
            resultBytes -= first.bytes.length;
            return first;
        }
        if (others.isEmpty()) {
            return null;
        }
        Place place = others.remove();
        statuses.remove(new Host(place.packet.runTag, place.packet.fromNode), place);
        return place.packet;
    }

    private void askForTurn() {
        if (awaitsTurn.compareAndSet(false, true)) {
            loop.execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        try {
            Packet next;
            for (int heard = 0; heard < MOST_IN_A_TURN && (next = take()) != null; heard++) {
                coordinators.accept(next);
            }
        } finally {
            awaitsTurn.set(false);
            if (!isEmpty()) {
                askForTurn();
            }
        }
    }

    private synchronized boolean isEmpty() {
        return results.isEmpty() && others.isEmpty();
    }
}
