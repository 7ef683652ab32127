package idem.engine.futures;

import idem.engine.calls.SharedParts.Part;
import idem.engine.calls.SharedParts.Source;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The large shared parts that a shard's image names instead of storing, since they can be decoded again from a value that its
 * home stores once for all. The shard pins that value, as if its objects still held the future. After a restore the parts
 * are blank, and their holders don't run until the values have come. The other objects must, since a home that has been
 * restored too may need them to make a value again.
 *
 * <p>A part is borrowed only until its value has been through one checkpoint here. One that is kept longer is stored,
 * so that it does not keep the whole value in memory too.
 */
public final class BorrowedParts {
    private final FutureTable table;
    private final Map<FutureName, Blanks> blanks = new LinkedHashMap<>();
    private final Map<Long, Awaited> byHolder = new HashMap<>();

    /**
     * The blank parts of one value. Another shard may fill them sooner, but
     * this one does not look, since what it does would then depend on the collector.
     */
    private record Blanks(Cell cell, Map<Source, Object> parts) {}

    /** The values of which one object holds blank parts. Another holder may have filled them since. */
    private static final class Awaited {
        final SequencedSet<FutureName> names = new LinkedHashSet<>();
        boolean asked;
    }

    BorrowedParts(FutureTable table) {
        this.table = table;
    }

    /** Says whether an object may run. If not, it asks for the values, and runs {@code waiter} when one has come. */
    public boolean areFilled(long holder, Runnable waiter) {
        return byHolder.isEmpty() || fill(holder, waiter);
    }

    /** Says whether an object has yet to be given the values that it had before a restore. */
    public boolean holdsBlanks(long holder) {
        Awaited awaited = byHolder.get(holder);
        return awaited != null && awaited.names.stream().anyMatch(blanks::containsKey);
    }

    /** Returns the node's object for a borrowed part, which may be blank, and holds its holder back until the value has come. */
    Object blank(long holder, Source source, Supplier<Object> maker) {
        Blanks ofValue = blanks.computeIfAbsent(nameOf(source), name -> new Blanks(table.named(name), new HashMap<>()));
        byHolder.computeIfAbsent(holder, _ -> new Awaited()).names.add(nameOf(source));
        return ofValue.parts.computeIfAbsent(source, _ -> table.sharedParts().findOrBlank(source, maker));
    }

    boolean isBlank(Part part) {
        Blanks ofValue = blanks.get(nameOf(part.source()));
        return ofValue != null && ofValue.parts.containsKey(part.source());
    }

    /** {@return the future from whose value an image may borrow a part, or null if it must store it} */
    @Nullable
    Cell lenderOf(Part part) {
        FutureName name = nameOf(part.source());
        Blanks ofValue = blanks.get(name);
        if (ofValue != null) {
            return isBlank(part) ? ofValue.cell : null;
        }
        Cell cell = part.isLarge() ? table.resolved(name) : null;
        return cell != null && cell.words != null && cell.escaped && !cell.checkpointed ? cell : null;
    }

    /** An image may no longer name a blank part that its holder had dropped, but the holder still waits for that very cell. */
    void holdBlanks(CellWriter held) {
        blanks.values().forEach(ofValue -> held.add(ofValue.cell));
    }

    /** Looks only at the holder's own values, and past the first that is missing only once. */
    private boolean fill(long holder, Runnable waiter) {
        Awaited awaited = byHolder.get(holder);
        if (awaited == null) {
            return true;
        }
        if (!awaited.asked) {
            awaited.asked = true;
            awaited.names.stream().map(blanks::get).filter(Objects::nonNull).forEach(each -> table.fetch(each.cell));
        }
        for (; !awaited.names.isEmpty(); awaited.names.removeFirst()) {
            Blanks ofValue = blanks.get(awaited.names.getFirst());
            if (ofValue != null) {
                if (!ofValue.cell.hasValue()) {
                    table.fetch(ofValue.cell);
                    ofValue.cell.whenChanged(waiter);
                    return false;
                }
                for (Source source : ofValue.parts.keySet()) {
                    table.sharedParts().fill(table.values(), source, ofValue.cell.reply());
                }
                blanks.remove(awaited.names.getFirst());
            }
        }
        byHolder.remove(holder);
        return true;
    }

    private static FutureName nameOf(Source source) {
        return new FutureName(source.caller(), source.number());
    }
}
