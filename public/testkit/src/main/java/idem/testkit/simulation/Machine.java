package idem.testkit.simulation;

import org.jspecify.annotations.Nullable;

/** A place in the network, with a disk. It outlives the nodes that run on it. */
final class Machine {
    final int index;
    Disk disk;

    /** The process that runs here, unless the machine is down. */
    @Nullable
    Node node;

    Machine(int index, Disk disk) {
        this.index = index;
        this.disk = disk;
    }

    boolean isResponsive() {
        return node != null && !node.isPaused();
    }
}
