package idem.engine.calls;

import idem.api.spi.NamedFuture;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The decoded parts of one run's large values, for all the objects on a node that only read them. A part is shared unless it
 * holds a future, which belongs to one shard, or a set or map, whose filling runs the reader's own code. The node has one
 * object for each {@link Source} at most, whether it came from the value's words or from an image.
 *
 * <p>An object is a part from before any program sees it until it is garbage, and no other ever becomes one. Parts are held
 * weakly, since the words outlive the reading by far. It is thread-safe.
 */
public final class SharedParts {
    /** A smaller part is as quickly decoded as looked up. */
    private static final int LEAST_WORDS = 64;
    /** From this size, which is 4 KiB, an image may borrow a part, and stores it apart from any that is around it. */
    private static final int LARGE_WORDS = 1024;

    private final Map<Source, Part> bySource = new ConcurrentHashMap<>();
    private final Map<Object, Part> byValue = new ConcurrentHashMap<>();
    private final ValueHashes hashes = new ValueHashes();
    private final ReferenceQueue<Object> collected = new ReferenceQueue<>();

    /** A future's name, and a place in the words of its value. */
    public record Source(long caller, long number, int start) {
        public static Source read(ImageReader in) {
            return new Source(in.readLong(), in.readLong(), in.readInt());
        }

        public void write(ImageWriter out) {
            out.writeLong(caller);
            out.writeLong(number);
            out.writeInt(start);
        }

        Source at(int place) {
            return new Source(caller, number, place);
        }
    }

    /** What is known of one shared object. */
    public static final class Part extends WeakReference<Object> {
        private final Source source;
        private final int hash;
        /** Zero while the object is blank. */
        private volatile int words;

        private volatile @Nullable Outline outline;

        private Part(Object value, Source source, int words, ReferenceQueue<Object> collected) {
            super(value, collected);
            this.source = source;
            this.words = words;
            hash = System.identityHashCode(value);
        }

        public Source source() {
            return source;
        }

        public int words() {
            return words;
        }

        public boolean isLarge() {
            return words >= LARGE_WORDS;
        }

        @Override
        @SuppressWarnings("ReferenceEquality") // It is a key for its object's identity.
        public boolean equals(Object other) {
            return other == this || (other instanceof Probe probe && refersTo(probe.value));
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** Finds an object's {@link Part} without asking the object anything. */
    private record Probe(Object value) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Part part && part.refersTo(value);
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(value);
        }
    }

    public ValueHashes hashes() {
        return hashes;
    }

    /** Reads a future's value that nobody will change, and shares its parts with all others who so read it. */
    public @Nullable Object read(Values values, NamedFuture<?> future, WordReader in) {
        return read(values, new Source(future.caller(), future.number(), in.at), in);
    }

    /** {@return null unless objects may share this one} */
    public @Nullable Part partOf(Object value) {
        boolean possible = value instanceof Record
                || value instanceof String
                || value instanceof ArrayList<?>
                || value.getClass().isArray();
        return possible && !byValue.isEmpty() ? byValue.get(new Probe(value)) : null;
    }

    /** {@return the node's object for a source, or null if it has none or only a blank} */
    public @Nullable Object find(Source source) {
        Part part = bySource.get(source);
        return part == null || part.words == 0 ? null : part.get();
    }

    /** Returns the node's object for a source, or makes a blank one. Nobody may read either before {@link #fill}. */
    public synchronized Object findOrBlank(Source source, Supplier<Object> blank) {
        Part part = bySource.get(source);
        Object known = part == null ? null : part.get();
        return known != null ? known : add(blank.get(), source, 0);
    }

    /** Gives a blank its content, unless it has that by now, from all the {@code words} of its value. */
    public void fill(Values values, Source source, int[] words) {
        var _ = read(values, source, new PlainReader(words, source.start()));
    }

    /**
     * Offers a new object that holds what the {@code words} at a source say, and whose own parts have been offered. Returns
     * the node's object for that source, which is not blank.
     */
    public synchronized Object share(Source source, int words, Object decoded) {
        Part part = bySource.get(source);
        Object known = part == null ? null : part.get();
        if (part == null || known == null) {
            return add(decoded, source, words);
        }
        if (part.words == 0) {
            copy(decoded, known);
            part.words = words;
        }
        return known;
    }

    /** Returns the form in which images store a part that is not blank. It is made once. */
    public Outline outlineOf(Values values, Part part, Object value) {
        synchronized (part) {
            Outline known = part.outline;
            if (known == null) {
                known = Outline.of(values, this, value, part.words);
                part.outline = known;
            }
            return known;
        }
    }

    /** Lets go of what it knew of the parts that have become garbage. */
    public void prune() {
        for (Reference<?> next; (next = collected.poll()) != null; ) {
            var part = (Part) next;
            byValue.remove(part);
            bySource.remove(part.source, part);
        }
    }

    /** Says whether a value with that tag and length is a part, provided that there is nothing private in it. */
    static boolean isPart(int tag, int words) {
        return words >= LEAST_WORDS && mayBePart(tag);
    }

    private static boolean mayBePart(int tag) {
        return tag == Values.RECORD
                || tag == Values.ARRAY
                || tag == Values.LIST
                || tag == Values.STRING
                || Values.isPrimitiveArray(tag);
    }

    private @Nullable Object read(Values values, Source whole, WordReader in) {
        in.parts = new Reading(whole);
        return values.read(in);
    }

    private Object add(Object value, Source source, int words) {
        prune();
        var part = new Part(value, source, words, collected);
        byValue.put(part, part);
        bySource.put(source, part);
        return value;
    }

    /** Copies a list by its fields too, since an iterator that an image holds expects its count of changes. */
    private static void copy(Object from, Object blank) {
        if (from.getClass() != blank.getClass()) {
            throw new IllegalStateException("a value has another type than the image that borrowed it says");
        } else if (from.getClass().isArray()) {
            System.arraycopy(from, 0, blank, 0, Array.getLength(blank));
            return;
        }
        Layout layout = Layout.of(from.getClass());
        layout.copyPrimitives(from, blank);
        for (Layout.Slot slot : layout.references()) {
            RawFields.putReference(blank, slot.offset(), RawFields.getReference(from, slot.offset()));
        }
    }

    /** One reading of a value's own words. */
    private final class Reading implements PartReader {
        private final Source whole;
        /** Counts the parts read so far that can't be shared. */
        private int privateParts;

        Reading(Source whole) {
            this.whole = whole;
        }

        @Override
        public @Nullable Object read(Values values, WordReader in) {
            int tag = in.peek();
            if (Values.isPrimitiveArray(tag)) {
                // Workers tend to come for the same array at once, and this runs none of the program's code.
                synchronized (in.array()) {
                    return findOrDecode(values, in);
                }
            } else if (mayBePart(tag)) {
                return findOrDecode(values, in);
            } else if (Values.isSetOrMap(tag) || tag == Values.READY_FUTURE || Values.isNamedFuture(tag)) {
                privateParts++;
            }
            return values.decode(in);
        }

        private @Nullable Object findOrDecode(Values values, WordReader in) {
            Source source = whole.at(in.at);
            Part part = bySource.get(source);
            Object known = part == null || part.words == 0 ? null : part.get();
            if (part != null && known != null) {
                in.at += part.words;
                return known;
            }
            int tag = in.peek();
            int privateBefore = privateParts;
            Object value = values.decode(in);
            int words = in.at - source.start();
            return value != null && privateParts == privateBefore && isPart(tag, words)
                    ? share(source, words, value)
                    : value;
        }
    }
}
