package idem.engine.links;

import idem.engine.futures.FutureName;
import idem.engine.links.Log.Logged;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** Where the batches of one log are. It is all that a spilled batch leaves in the heap, so it keeps no object for each. */
final class BatchIndex extends AbstractList<Logged> implements RandomAccess {
    /** With the arrays' usual spare room. */
    static final int BYTES_PER_BATCH = 20;

    private static final int[] NO_BOUNDS = {};
    private static final Object[] NO_REFERENCES = {};

    /** Each batch's start and length. */
    private int[] bounds = NO_BOUNDS;

    /** Each batch's extent and unsettled futures. */
    private Object[] references = NO_REFERENCES;

    private int size;

    @Override
    public int size() {
        return size;
    }

    @Override
    @SuppressWarnings("unchecked") // Only add stores anything.
    public Logged get(int index) {
        int at = 2 * Objects.checkIndex(index, size);
        return new Logged(
                (Log.Extent) references[at], bounds[at], bounds[at + 1], (List<FutureName>) references[at + 1]);
    }

    @Override
    public boolean add(Logged batch) {
        int at = 2 * size;
        if (at == bounds.length) {
            bounds = Arrays.copyOf(bounds, 2 * (size + size / 2 + 2));
            references = Arrays.copyOf(references, bounds.length);
        }
        bounds[at] = batch.start();
        bounds[at + 1] = batch.length();
        references[at] = batch.extent();
        references[at + 1] = batch.unsettled();
        size++;
        return true;
    }

    void dropFirst(int count) {
        bounds = Arrays.copyOfRange(bounds, 2 * count, 2 * size);
        references = Arrays.copyOfRange(references, 2 * count, 2 * size);
        size -= count;
    }
}
