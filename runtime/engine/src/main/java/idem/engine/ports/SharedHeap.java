package idem.engine.ports;

import java.util.List;

/**
 * A node's heap, as one of the runs that share it sees it. A run <em>shelters</em> the shards that it has brought there while
 * other nodes were away. It may keep them only for as long as there is room.
 */
public interface SharedHeap {
    SharedHeap ENDLESS = () -> false;

    /** Says whether more is alive than the node can bear. It may collect garbage, so only a worker that holds no lock asks. */
    boolean isFull();

    /** Says at once whether the heap is so tight that it is worth asking {@link #lacksRoomFor}. */
    default boolean mayLackRoomFor(long bytes) {
        return false;
    }

    /** Says whether so many more live bytes would have the node stop a run. It may collect garbage, as {@link #isFull} does. */
    default boolean lacksRoomFor(long bytes) {
        return false;
    }

    /** Lists, for each other run that has work here, about how many bytes it shelters. It takes no lock. */
    default List<Long> neighbours() {
        return List.of();
    }
}
