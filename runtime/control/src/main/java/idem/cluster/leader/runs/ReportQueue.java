package idem.cluster.leader.runs;

import idem.engine.protocol.Report;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The hosts' reports that the coordinators have yet to hear. After a loss or a call for checkpoints every host reports at once,
 * and neither a result nor a change of the ledger should wait for all of that. So results go first, and the loop's other tasks
 * have their turn after each few reports. Any thread may add to it.
 */
final class ReportQueue {
    /** These take about a millisecond. */
    static final int MOST_IN_A_TURN = 32;

    record Packet(long runTag, int fromNode, byte[] bytes) {}

    private final Executor loop;
    private final Consumer<Packet> coordinators;
    private final Queue<Packet> results = new ConcurrentLinkedQueue<>();
    private final Queue<Packet> others = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean awaitsTurn = new AtomicBoolean();

    ReportQueue(Executor loop, Consumer<Packet> coordinators) {
        this.loop = loop;
        this.coordinators = coordinators;
    }

    void add(Packet packet) {
        (Report.isOfResults(packet.bytes) ? results : others).add(packet);
        askForTurn();
    }

    private void askForTurn() {
        if (awaitsTurn.compareAndSet(false, true)) {
            loop.execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        try {
            for (int heard = 0; heard < MOST_IN_A_TURN && !isEmpty(); heard++) {
                coordinators.accept((results.isEmpty() ? others : results).remove());
            }
        } finally {
            awaitsTurn.set(false);
            if (!isEmpty()) {
                askForTurn();
            }
        }
    }

    private boolean isEmpty() {
        return results.isEmpty() && others.isEmpty();
    }
}
