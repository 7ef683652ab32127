package idem.engine.futures;

import idem.engine.wire.WordBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * Writes what is known of some futures, and of all those nested in their values. {@link FutureTable#absorb} reads it.
 *
 * <pre>
 * count | count x (name, kind) | count x content
 *   VALUE     words, number of nested futures, the index of each
 *   FORWARD   callee, method, the index of the future that it waits on
 *   UNSETTLED callee, method
 * </pre>
 */
public final class CellWriter {
    static final int VALUE = 0;
    static final int FORWARD = 1;
    static final int UNSETTLED = 2;

    private final List<Cell> cells = new ArrayList<>(2);
    private final IdentityHashMap<Cell, Integer> indexes = new IdentityHashMap<>(2);

    /** Includes a cell, and returns its index among those that will be read. */
    public int add(Cell cell) {
        Integer index = indexes.putIfAbsent(cell, cells.size());
        if (index != null) {
            return index;
        }
        cells.add(cell);
        return cells.size() - 1;
    }

    /** Writes the cells, and returns the names of those that it had to write unsettled. */
    public List<FutureName> writeTo(WordBuffer out) {
        for (int i = 0; i < cells.size(); i++) {
            Cell end = cells.get(i).end();
            if (end.words == null) {
                add(end);
            }
            for (Cell nested : end.nested) {
                add(nested);
            }
        }
        out.putInt(cells.size());
        List<FutureName> unsettled = new ArrayList<>(0);
        for (Cell cell : cells) {
            cell.name().write(out);
            out.putInt(cell.hasValue() ? VALUE : cell.isSettled() ? FORWARD : UNSETTLED);
            if (!cell.isSettled()) {
                unsettled.add(cell.name());
            }
        }
        cells.forEach(cell -> writeContent(cell, out));
        return unsettled;
    }

    private void writeContent(Cell cell, WordBuffer out) {
        Cell end = cell.end();
        if (end.words != null) {
            out.putWords(end.words, 0, end.words.length).putInt(end.nested.length);
            for (Cell nested : end.nested) {
                out.putInt(add(nested));
            }
            return;
        }
        out.putString(cell.callee).putString(cell.method);
        if (cell.isSettled()) {
            out.putInt(add(end));
        }
    }
}
