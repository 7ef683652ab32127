package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;

import idem.engine.frames.ProgramThread;
import idem.engine.run.Phase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Faults that fall between the cracks of {@link Faults}, whose events are each over before the next begins: single slow
 * wires, and whatever can befall a worker in the middle of a slice. They have dice of their own.
 */
final class Mishaps {
    private static final int MOST_LOOKS = 40;

    private final Cluster cluster;
    private final Dice dice;
    private boolean stalling;

    Mishaps(Cluster cluster, Dice dice) {
        this.cluster = cluster;
        this.dice = dice;
    }

    /** Slows the packets from one machine to some others, so that nodes hear of one event at different times. */
    void slowWires() {
        Leader leader = cluster.log.leader();
        Machine from = leader != null && dice.oneIn(2) ? leader.node.machine : dice.pick(cluster.machines);
        for (Machine to : cluster.machines) {
            if (!to.equals(from) && dice.oneIn(2)) {
                cluster.coverage.count("mishap: slow wire");
                cluster.wires.slowDown(from, to, dice.scale(100 * MS, 3 * SECOND));
                cluster.timeline.after(dice.scale(100 * MS, 2 * SECOND), () -> cluster.wires.slowDown(from, to, 0));
            }
        }
    }

    /** Soon stops a worker in the middle of a slice, while its node is suspected and so loses its shards. */
    void stallAWorker() {
        inSomeSlice(node -> {
            cluster.coverage.count("mishap: stalled worker");
            long endNs = cluster.timeline.nowNs() + dice.scale(10 * MS, 3 * SECOND);
            cluster.slandered.add(node);
            cluster.timeline.after(dice.scale(10 * MS, SECOND), () -> cluster.slandered.remove(node));
            stalling = true;
            // The stalled slice keeps this thread's stack and context, so the world goes on in another.
            CompletableFuture.runAsync(() -> runUntil(endNs), task -> new ProgramThread(task, "meanwhile").start())
                    .join();
            stalling = false;
        });
    }

    /** Soon has the heap or the stack end in the middle of a slice. That may fail the run, but must not change a result. */
    void throwAnError() {
        inSomeSlice(_ -> {
            cluster.coverage.count("mishap: error");
            throw dice.oneIn(2) ? new OutOfMemoryError("simulated") : new StackOverflowError("simulated");
        });
    }

    private void inSomeSlice(Consumer<Node> mishap) {
        int[] looksLeft = {dice.between(1, MOST_LOOKS)};
        cluster.midSlice = node -> {
            if (!stalling && isBetweenSteps() && --looksLeft[0] == 0) {
                cluster.midSlice = null;
                mishap.accept(node);
            }
        };
    }

    /** There a worker holds none of the engine's locks. In an initializer it holds one of the JVM's. */
    private static boolean isBetweenSteps() {
        List<String> methods = StackWalker.getInstance()
                .walk(frames ->
                        frames.map(StackWalker.StackFrame::getMethodName).toList());
        return methods.contains("isSliceOver") && !methods.contains("<clinit>");
    }

    private void runUntil(long endNs) {
        while (cluster.timeline.nowNs() < endNs && cluster.log.state().phase() == Phase.RUNNING) {
            cluster.timeline.step();
        }
    }
}
