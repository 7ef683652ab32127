package idem.engine.snapshot;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Some thousands of a {@link PagedGraph}'s objects, all of one class. A <i>cell</i> is one of their fields or elements, and
 * its <i>twin</i> is the value that it had at the last image. What is stored is a series of blocks, each of which has the
 * objects that are new and the cells that have changed since the one before.
 *
 * <pre>
 * block = slots of the new objects | their heads | cells, as the subclass lays them out
 * </pre>
 *
 * References are written and traced from their twins. The JDK shares some objects between threads and fills in their caches
 * at any time, so a second look at a cell might find an object that has no number.
 */
abstract class Page {
    static final int SLOT_BITS = 14;

    private static final int SLOTS = 1 << SLOT_BITS;

    /** Keeps blocks to about a megabyte, and gives the cores enough pages to share. */
    private static final int FULL_CELLS = 128 << 10;

    /** A page is written anew at between this many blocks and twice as many, so that pages take turns. */
    private static final int LEAST_LIMIT_OF_BLOCKS = 16;

    private static final int USUAL_BYTES_PER_CELL = 4;

    final ObjectTable table;
    final int index;
    final Shape shape;
    final List<Sealed> blocks = new ArrayList<>();

    @Nullable
    Object[] objects = {};

    private int population;
    private long cells;
    private int firstFree;

    /** The slots that have been filled since the last block. */
    private IntList born = new IntList();

    /** How many cells have changed since the last block. */
    private long changedCells;

    /** How many of the cells in the blocks a later block replaces. */
    private long replacedCells;

    private boolean bereaved;

    /** A block whose objects have been made, and whose cells are still to be read. */
    private record Unread(IntList born, ValueReader in) {}

    private final List<Unread> unread = new ArrayList<>(0);

    Page(ObjectTable table, int index, Shape shape) {
        this.table = table;
        this.index = index;
        this.shape = shape;
    }

    static int slotOf(int number) {
        return number & (SLOTS - 1);
    }

    /** Returns how many cells an object counts for. */
    abstract int cellsOf(Object object);

    /** Makes room for the twins of so many slots. */
    void resize(int slots) {}

    /** Brings the twins up to date, notes and counts the cells that had changed, and passes on their referents. */
    long compareWithTwins(Frontier.Feed found) {
        return 0;
    }

    /** Gives a new object its twins, and passes on its referents. */
    void makeTwins(int slot, Frontier.Feed found) {}

    void dropTwins(int slot) {}

    void forgetChanges() {}

    /** Visits what an object referred to when its twins were last brought up to date. */
    void forEachReferent(int slot, Consumer<@Nullable Object> visitor) {}

    /** Writes what it takes to make the object. */
    void writeHead(Object object, ValueWriter out) {}

    abstract Object readHead(ValueReader in);

    /** Writes all the cells of the objects that were {@code born}, and those of the others that have changed. */
    void writeCells(IntList born, ValueWriter out) {}

    /** Reads into objects and twins alike, and returns how many of the cells were changes. */
    long readCells(IntList born, ValueReader in) {
        return 0;
    }

    /** Hears that every block has been read. */
    void finishReading() {}

    final int numberOf(int slot) {
        return index << SLOT_BITS | slot;
    }

    final @Nullable Object find(int slot) {
        @Nullable Object[] all = objects;
        return slot < all.length ? all[slot] : null;
    }

    final Object get(int slot) {
        return Objects.requireNonNull(objects[slot]);
    }

    final int population() {
        return population;
    }

    final long cells() {
        return cells;
    }

    boolean hasRoom() {
        return population < SLOTS && cells < FULL_CELLS;
    }

    /** Returns the number of the first free slot. */
    final int nextNumber() {
        while (find(firstFree) != null) {
            firstFree++;
        }
        return numberOf(firstFree);
    }

    /** Puts an object into that slot, and passes on its referents. */
    final void add(Object object, Frontier.Feed found) {
        int slot = slotOf(nextNumber());
        put(slot, object);
        born.add(slot);
        makeTwins(slot, found);
    }

    final void put(int slot, Object object) {
        if (slot >= objects.length) {
            reserve(Math.min(SLOTS, 4 * Integer.highestOneBit(slot | 1)));
        }
        objects[slot] = object;
        population++;
        cells += cellsOf(object);
    }

    final void remove(int slot) {
        cells -= cellsOf(get(slot));
        population--;
        objects[slot] = null;
        dropTwins(slot);
        firstFree = Math.min(firstFree, slot);
        bereaved = true;
    }

    /** Finds the cells that have changed, and adds their referents to the frontier. */
    final void compare(Frontier frontier) {
        Frontier.Feed found = frontier.new Feed();
        changedCells = compareWithTwins(found);
        found.flush();
    }

    /** Adds a block if anything has happened, or replaces them all if they have come to hold too much that is out of date. */
    void record() {
        if (born.size() == 0 && changedCells == 0 && !bereaved) {
            return;
        }
        replacedCells += changedCells;
        if (bereaved
                || 2 * replacedCells > cells
                || blocks.size() >= LEAST_LIMIT_OF_BLOCKS + index % LEAST_LIMIT_OF_BLOCKS) {
            startAfresh();
        }
        long written = changedCells + born.size() * (cells / population + 1);
        var out = new ValueWriter((int) Math.min(written, FULL_CELLS) * USUAL_BYTES_PER_CELL);
        born.writeAscending(out);
        for (int i = 0; i < born.size(); i++) {
            writeHead(get(born.get(i)), out);
        }
        writeCells(born, out);
        blocks.add(out.seal());
        forgetChanges();
        forgetBirths();
    }

    final void forgetBirths() {
        born.release();
    }

    /** Makes the objects that the blocks hold. Their cells must wait until every page has done so. */
    final void readObjects() {
        for (Sealed block : blocks) {
            var in = new ValueReader(block.bytes());
            IntList slots = IntList.readAscending(in);
            if (slots.size() > 0 && slots.get(slots.size() - 1) >= objects.length) {
                reserve(slots.get(slots.size() - 1) + 1);
            }
            for (int i = 0; i < slots.size(); i++) {
                restore(slots.get(i), in);
            }
            unread.add(new Unread(slots, in));
        }
    }

    void restore(int slot, ValueReader in) {
        Object object = readHead(in);
        put(slot, object);
        table.register(object, numberOf(slot));
    }

    void readCells() {
        for (Unread block : unread) {
            replacedCells += readCells(block.born, block.in);
        }
        unread.clear();
        finishReading();
    }

    private void reserve(int slots) {
        objects = Arrays.copyOf(objects, slots);
        resize(slots);
    }

    private void startAfresh() {
        blocks.clear();
        forgetChanges();
        replacedCells = 0;
        bereaved = false;
        born = new IntList();
        for (int slot = 0; slot < objects.length; slot++) {
            if (objects[slot] != null) {
                born.add(slot);
            }
        }
    }
}
