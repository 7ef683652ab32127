package idem.engine.futures;

import static java.util.Objects.requireNonNull;

import idem.engine.calls.Values;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.lang.reflect.Array;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The shared arrays that a shard's image names instead of storing, since they can be decoded again from a value that its
 * home stores once for all. The shard pins that value, as if its objects still held the future. After a restore the arrays
 * are blank, and their holders don't run until the values have come. The other objects must, since a home that has been
 * restored too may need them to make a value again.
 *
 * <p>An array is borrowed only until its value has been through one checkpoint here. One that is kept longer is stored,
 * so that it does not keep the whole value in memory too.
 */
public final class BorrowedArrays {
    private final FutureTable table;
    private final Map<FutureName, Blanks> blanks = new LinkedHashMap<>();
    private final IdentityHashMap<Object, Values.Source> sourcesOfBlanks = new IdentityHashMap<>();

    /** The blank arrays that are parts of one value, and the ids of the objects that hold any of them. */
    private record Blanks(Cell cell, Map<Values.Source, Object> arrays, Set<Long> holders) {}

    BorrowedArrays(FutureTable table) {
        this.table = table;
    }

    public boolean contains(Object array) {
        Values.Source source = sourceOf(array);
        return source != null && lender(source) != null;
    }

    /** Writes where a borrowed array is from. */
    public void write(Object array, CellWriter held, ImageWriter out) {
        Values.Source source = requireNonNull(sourceOf(array));
        var _ = held.add(requireNonNull(lender(source)));
        out.writeLong(source.caller());
        out.writeLong(source.number());
        out.writeInt(source.start());
    }

    /** Reads where a borrowed array is from, and returns a blank one, which the shard's objects share. */
    public Object read(long holder, Class<?> elementType, int length, ImageReader in) {
        var source = new Values.Source(in.readLong(), in.readLong(), in.readInt());
        Blanks parts = blanks.computeIfAbsent(
                nameOf(source), name -> new Blanks(table.named(name), new HashMap<>(), new HashSet<>()));
        parts.holders.add(holder);
        Object array = parts.arrays.computeIfAbsent(source, _ -> Array.newInstance(elementType, length));
        sourcesOfBlanks.put(array, source);
        return array;
    }

    /** Says whether an object may run. If not, it asks for the values, and runs {@code waiter} when one has come. */
    public boolean areFilled(long holder, Runnable waiter) {
        return blanks.isEmpty() || fill(holder, waiter);
    }

    /** Says whether an object has yet to be given the values that it had before a restore. */
    public boolean holdsBlanks(long holder) {
        return blanks.values().stream().anyMatch(parts -> parts.holders.contains(holder));
    }

    /** An image may no longer name a blank array that its holder had dropped, but the holder still waits for that very cell. */
    void holdBlanks(CellWriter held) {
        blanks.values().forEach(parts -> held.add(parts.cell));
    }

    private boolean fill(long holder, Runnable waiter) {
        blanks.values().removeIf(this::tryToFill);
        for (Blanks parts : blanks.values()) {
            if (parts.holders.contains(holder)) {
                parts.cell.whenChanged(waiter);
                return false;
            }
        }
        return true;
    }

    private boolean tryToFill(Blanks parts) {
        if (!parts.cell.hasValue()) {
            table.fetch(parts.cell);
            return false;
        }
        parts.arrays.forEach((source, array) -> {
            table.values().refill(array, parts.cell.reply(), source);
            sourcesOfBlanks.remove(array);
        });
        return true;
    }

    private Values.@Nullable Source sourceOf(Object array) {
        Values.Source ofBlank = sourcesOfBlanks.get(array);
        return ofBlank != null ? ofBlank : table.values().sourceOf(array);
    }

    private @Nullable Cell lender(Values.Source source) {
        Blanks parts = blanks.get(nameOf(source));
        if (parts != null) {
            return parts.cell;
        }
        Cell cell = table.settled(nameOf(source));
        return cell != null && cell.words != null && cell.escaped && !cell.checkpointed ? cell : null;
    }

    private static FutureName nameOf(Values.Source source) {
        return new FutureName(source.caller(), source.number());
    }
}
