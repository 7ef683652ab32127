package idem.engine.futures;

import idem.engine.wire.WordBuffer;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes what is known of some futures, and of all those nested in their values. {@link FutureTable#absorb} reads it.
 *
 * <pre>
 * count | count x (name, kind) | count x content
 *   VALUE     words, number of nested futures, the index of each
 *   ATTACHED  number of nested futures, the index of each; the words are a large value, which comes apart from these
 *   FORWARD   callee, method, the index of the future that it waits on
 *   UNRESOLVED callee, method
 *   AT_HOME   callee, method; it is filled, with a value that is too large to copy, or that leads to too much
 *   IN_VAIN   callee, method; the callee has halted, so it will never be filled
 * </pre>
 */
public final class CellWriter {
    static final int VALUE = 0;
    static final int ATTACHED = 1;
    static final int FORWARD = 2;
    static final int UNRESOLVED = 3;
    static final int AT_HOME = 4;
    static final int IN_VAIN = 5;

    private static final int FEW_CELLS = 8;
    private static final int PARCEL_SPARE_WORDS = 2048;

    private final ToIntFunction<Cell> kindIfLarge;
    /** Null for a checkpoint, which has every small value. */
    private final @Nullable ChainCuts cuts;

    private final List<Cell> cells = new ArrayList<>(2);

    /** Null while there are so few cells that looking through them is quicker. */
    private @Nullable IdentityHashMap<Cell, Integer> indexes;

    private final Set<FutureName> largeInUse = new LinkedHashSet<>(0);
    private final List<Cell.Producer> producers = new ArrayList<>(0);

    private CellWriter(ToIntFunction<Cell> kindIfLarge, @Nullable ChainCuts cuts) {
        this.kindIfLarge = kindIfLarge;
        this.cuts = cuts;
    }

    /** Makes a writer that names every large value, and copies none. */
    public static CellWriter forMessage() {
        return new CellWriter(_ -> AT_HOME, new ChainCuts(0));
    }

    /** Makes a writer for a value batch of small values. */
    static CellWriter forValueBatch() {
        return new CellWriter(_ -> AT_HOME, new ChainCuts(PARCEL_SPARE_WORDS));
    }

    /** Makes a writer for the value batch that carries one large value. */
    static CellWriter forValueBatchOf(FutureName carried) {
        return new CellWriter(
                cell -> cell.name().equals(carried) && cell.isResolved() ? ATTACHED : AT_HOME,
                new ChainCuts(PARCEL_SPARE_WORDS));
    }

    /** Makes a writer for a checkpoint, which holds a large value only at its home. */
    public static CellWriter forCheckpointOf(FutureTable table) {
        return new CellWriter(cell -> table.isHomeOf(cell) && cell.isResolved() ? ATTACHED : AT_HOME, null);
    }

    /** Includes a cell that an object's state refers to, unless it is left to its producer. */
    public void addHeld(Cell cell) {
        if (cell.isPrivate()) {
            producers.add(Objects.requireNonNull(cell.producer));
        } else {
            add(cell);
        }
    }

    /** Includes a producer that an object's state refers to, and that has no cell. */
    public void addHeld(Cell.Producer producer) {
        producers.add(producer);
    }

    /** Returns the producers that are to save their own values, as often as the image has named each. */
    public List<Cell.Producer> producers() {
        return producers;
    }

    /** Includes a cell that something refers to, and returns its index among those that will be read. */
    public int add(Cell cell) {
        if (cell.large) {
            largeInUse.add(cell.name());
        }
        return include(cell);
    }

    /** Includes a cell whose value the reader has asked for. */
    public void addWanted(Cell cell) {
        var _ = add(cell);
        if (cuts != null) {
            cuts.copy(cell.end());
        }
    }

    /** Includes a cell, whether or not anything refers to it. */
    @SuppressWarnings("ReferenceEquality") // Two cells may have one name.
    int include(Cell cell) {
        if (indexes == null && cells.size() > FEW_CELLS) {
            indexes = new IdentityHashMap<>();
            for (Cell known : cells) {
                indexes.put(known, indexes.size());
            }
        }
        if (indexes == null) {
            for (int i = 0; i < cells.size(); i++) {
                if (cells.get(i) == cell) {
                    return i;
                }
            }
        } else {
            Integer index = indexes.putIfAbsent(cell, cells.size());
            if (index != null) {
                return index;
            }
        }
        cells.add(cell);
        return cells.size() - 1;
    }

    /** Writes the cells, and returns the names of those whose values a reader will have to get from their homes. */
    public List<FutureName> writeTo(WordBuffer out) {
        addAllReferents();
        out.putInt(cells.size());
        List<FutureName> lacking = new ArrayList<>(0);
        for (Cell cell : cells) {
            int kind = kindOf(cell);
            cell.name().write(out);
            out.putInt(kind);
            if (kind == UNRESOLVED || kind == AT_HOME) {
                lacking.add(cell.name());
            }
        }
        cells.forEach(cell -> writeContent(cell, out));
        return lacking;
    }

    /** Lists the words of the attached values, in the order in which a reader needs them. */
    List<int[]> attached() {
        return cells.stream()
                .filter(cell -> kindOf(cell) == ATTACHED)
                .map(Cell::reply)
                .toList();
    }

    /** Names the large values that something refers to. It is complete once all referents have been added. */
    Set<FutureName> largeInUse() {
        return largeInUse;
    }

    /** Lists the links that may be named, among all that the cells so far lead to. */
    List<Cell> nameableLinks() {
        addAllReferents();
        return cells.stream().filter(Cell::mayBeNamed).toList();
    }

    void addAllReferents() {
        for (int i = 0; i < cells.size(); i++) {
            addReferents(cells.get(i));
        }
    }

    private void addReferents(Cell cell) {
        int kind = kindOf(cell);
        if (kind == FORWARD) {
            add(cell.end());
        } else if (kind != AT_HOME || cuts == null) {
            for (Cell nested : cell.end().nested) {
                add(nested);
            }
        }
    }

    private int kindOf(Cell cell) {
        Cell end = cell.end();
        if (end.words != null && !end.large) {
            // A checkpoint keeps a link apart from what is forwarded to it, so that it can still be named after a
            // restore.
            boolean apart = cuts == null ? cell.forward != null && end.mayBeNamed() : cuts.names(end);
            return !apart ? VALUE : cell.forward != null ? FORWARD : AT_HOME;
        }
        if (cell.forward != null) {
            return FORWARD;
        }
        return cell.large ? kindIfLarge.applyAsInt(cell) : cell.inVain ? IN_VAIN : UNRESOLVED;
    }

    private void writeContent(Cell cell, WordBuffer out) {
        int kind = kindOf(cell);
        Cell end = cell.end();
        if (kind == VALUE && end.words != null) {
            out.putWords(end.words, 0, end.words.length);
        }
        if (kind == VALUE || kind == ATTACHED) {
            out.putInt(end.nested.length);
            for (Cell nested : end.nested) {
                out.putInt(include(nested));
            }
            return;
        }
        out.putString(cell.callee).putString(cell.method);
        if (kind == FORWARD) {
            out.putInt(include(end));
        }
    }
}
