package idem.testkit.cluster;

import idem.cluster.speed.FixedWork;
import idem.cluster.speed.Timing;
import idem.testkit.simulation.Timeline;
import java.util.concurrent.CompletableFuture;

/** A model of the work by which a node is rated. It has a thread of its own, and is taken to delay none of the node's others. */
record ModelWork(Core core) implements FixedWork {
    private static final long WHOLE_NS = 20 * Timeline.MS;

    @Override
    public CompletableFuture<Timing> time(int pieces) {
        long wholeNs = core.scaled(WHOLE_NS);
        long pieceNs = wholeNs / PIECES;
        var timed = new CompletableFuture<Timing>();
        core.after(
                Math.min(pieces * pieceNs, LONGEST.toNanos() + pieceNs),
                () -> timed.complete(new Timing(wholeNs, wholeNs)));
        return timed;
    }

    /** A simulated core is slow, but never withheld. */
    @Override
    public long cpuNs() {
        return core.nanoTime();
    }
}
