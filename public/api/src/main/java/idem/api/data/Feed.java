package idem.api.data;

import idem.api.Idem;
import idem.api.Sender;
import java.util.List;

/** A stage as its receivers see it. They name its workers block by block, so rows arrive in order, and a worker that is ahead waits. */
final class Feed {
    final int blocks;

    private final List<Sender> workers;
    private int block;
    private long rowsBefore;

    Feed(List<Sender> workers, int blocks) {
        this.workers = workers;
        this.blocks = blocks;
    }

    /** Serves all the calls of {@link Inlet#take} for the blocks from {@code from} up to {@code to}. */
    void serve(int from, int to) {
        for (block = from; block < to; ) {
            Idem.serve(workers.get(block % workers.size()));
        }
    }

    /** Returns the block whose rows are being taken. */
    int block() {
        return block;
    }

    /** Returns how many of that block's rows this receiver has taken so far. */
    long rowsBefore() {
        return rowsBefore;
    }

    void took(Rows rows, boolean endsBlock) {
        rowsBefore = endsBlock ? 0 : rowsBefore + rows.count();
        block += endsBlock ? 1 : 0;
    }
}
