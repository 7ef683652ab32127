package idem.engine.futures;

import idem.engine.calls.SharedParts.Part;
import idem.engine.calls.SharedParts.Source;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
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

    /**
     * The blank parts of one value, and the ids of the objects that hold any of them. Another shard may fill them sooner, but
     * this one does not look, since what it does would then depend on the collector.
     */
    private record Blanks(Cell cell, Map<Source, Object> parts, Set<Long> holders) {}

    BorrowedParts(FutureTable table) {
        this.table = table;
    }

    /** Says whether an object may run. If not, it asks for the values, and runs {@code waiter} when one has come. */
    public boolean areFilled(long holder, Runnable waiter) {
        return blanks.isEmpty() || fill(holder, waiter);
    }

    /** Says whether an object has yet to be given the values that it had before a restore. */
    public boolean holdsBlanks(long holder) {
        return blanks.values().stream().anyMatch(ofValue -> ofValue.holders.contains(holder));
    }

    /** Returns the node's object for a borrowed part, which may be blank, and holds its holder back until the value has come. */
    Object blank(long holder, Source source, Supplier<Object> maker) {
        Blanks ofValue = blanks.computeIfAbsent(
                nameOf(source), name -> new Blanks(table.named(name), new HashMap<>(), new HashSet<>()));
        ofValue.holders.add(holder);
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
        Cell cell = part.isLarge() ? table.settled(name) : null;
        return cell != null && cell.words != null && cell.escaped && !cell.checkpointed ? cell : null;
    }

    /** An image may no longer name a blank part that its holder had dropped, but the holder still waits for that very cell. */
    void holdBlanks(CellWriter held) {
        blanks.values().forEach(ofValue -> held.add(ofValue.cell));
    }

    private boolean fill(long holder, Runnable waiter) {
        blanks.values().removeIf(this::tryToFill);
        for (Blanks ofValue : blanks.values()) {
            if (ofValue.holders.contains(holder)) {
                ofValue.cell.whenChanged(waiter);
                return false;
            }
        }
        return true;
    }

    private boolean tryToFill(Blanks ofValue) {
        if (!ofValue.cell.hasValue()) {
            table.fetch(ofValue.cell);
            return false;
        }
        for (Source source : ofValue.parts.keySet()) {
            table.sharedParts().fill(table.values(), source, ofValue.cell.reply());
        }
        return true;
    }

    private static FutureName nameOf(Source source) {
        return new FutureName(source.caller(), source.number());
    }
}
