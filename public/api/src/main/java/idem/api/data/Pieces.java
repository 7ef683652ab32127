package idem.api.data;

import idem.api.spi.Aliases;
import idem.api.spi.Columns;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Collects a task's output, and hands it over in pieces of about so many bytes. Only a {@code flatMap} can make more than its cut allows for. */
final class Pieces implements Sink {
    /** Ends a task whose output is too large to return. None of the program's code is between its throw and its catch. */
    @SuppressWarnings("serial")
    static final class Overflow extends RuntimeException {}

    /** The first so many rows are weighed, and then one in so many. */
    private static final int ROWS_PER_WEIGHING = 64;

    private final Tail tail;
    private final Watch watch;
    private final long pieceBytes;

    /** With a type of the JDK's here, the check follows no path from a task to the worker's waits, which would cost stack walks. */
    private final @Nullable Consumer<Rows> taker;

    private Tail.Output output;
    private int weighedRows;
    private long bytes;

    /** Without a {@code taker}, it throws an {@link Overflow} once it has a piece. */
    Pieces(Tail tail, Watch watch, long pieceBytes, @Nullable Consumer<Rows> taker) {
        this.tail = tail;
        this.watch = watch;
        this.pieceBytes = pieceBytes;
        this.taker = taker;
        output = tail.open(watch);
        if (taker != null) {
            watch.noteOtherPieces();
        }
    }

    @Override
    public void accept(Object element) {
        output.accept(element);
        int added = output.count() - weighedRows;
        if (added >= (weighedRows < ROWS_PER_WEIGHING ? 1 : ROWS_PER_WEIGHING)) {
            weighedRows += added;
            bytes += added * Columns.weight(output.newest());
            if (bytes > pieceBytes) {
                if (taker == null) {
                    throw new Overflow();
                }
                taker.accept(finish());
            }
        }
    }

    /** Returns the rows so far. Nothing is kept of earlier pieces, so among several, whatever an element holds counts as shared. */
    Rows finish() {
        Rows rows = output.finish();
        output = tail.open(watch);
        weighedRows = 0;
        bytes = 0;
        if (taker == null || tail.reducer() != null || !Aliases.hasParts(rows.values())) {
            return rows;
        }
        rows = rows.allMarked();
        watch.replaceSent(rows);
        return rows;
    }
}
