package idem.engine.futures;

import static java.util.Objects.requireNonNull;

import idem.engine.calls.Values;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.lang.reflect.Array;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The shared arrays that a shard's image names instead of storing, since they can be decoded again from a value that its
 * home stores once for all. The shard pins that value, as if its objects still held the future. After a restore the arrays
 * are blank, and no object runs until the values have come.
 *
 * <p>An array is borrowed only until its value has been through one checkpoint here. One that is kept longer is stored,
 * so that it does not keep the whole value in memory too.
 */
public final class BorrowedArrays {
    private final FutureTable table;
    private final Map<Values.Source, Blank> blanks = new LinkedHashMap<>();
    private final IdentityHashMap<Object, Values.Source> sourcesOfBlanks = new IdentityHashMap<>();

    private record Blank(Object array, Cell cell) {}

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
    public Object read(Class<?> elementType, int length, ImageReader in) {
        var source = new Values.Source(in.readLong(), in.readLong(), in.readInt());
        Blank blank = blanks.computeIfAbsent(
                source, _ -> new Blank(Array.newInstance(elementType, length), table.named(nameOf(source))));
        sourcesOfBlanks.put(blank.array, source);
        return blank.array;
    }

    /** Says whether objects may run. If not, it asks for the values, and runs {@code waiter} when one has come. */
    public boolean areFilled(Runnable waiter) {
        return blanks.isEmpty() || fill(waiter);
    }

    private boolean fill(Runnable waiter) {
        blanks.entrySet().removeIf(blank -> tryToFill(blank.getValue(), blank.getKey()));
        if (!blanks.isEmpty()) {
            blanks.values().iterator().next().cell.whenChanged(waiter);
        }
        return blanks.isEmpty();
    }

    private boolean tryToFill(Blank blank, Values.Source source) {
        if (!blank.cell.hasValue()) {
            table.fetch(blank.cell);
            return false;
        }
        table.values().refill(blank.array, blank.cell.reply(), source);
        sourcesOfBlanks.remove(blank.array);
        return true;
    }

    private Values.@Nullable Source sourceOf(Object array) {
        Values.Source ofBlank = sourcesOfBlanks.get(array);
        return ofBlank != null ? ofBlank : table.values().sourceOf(array);
    }

    private @Nullable Cell lender(Values.Source source) {
        Blank blank = blanks.get(source);
        if (blank != null) {
            return blank.cell;
        }
        Cell cell = table.settled(nameOf(source));
        return cell != null && cell.words != null && cell.escaped && !cell.checkpointed ? cell : null;
    }

    private static FutureName nameOf(Values.Source source) {
        return new FutureName(source.caller(), source.number());
    }
}
