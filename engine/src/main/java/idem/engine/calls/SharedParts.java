package idem.engine.calls;

import idem.api.spi.NamedFuture;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The decoded parts of one large value, for all the objects on a node that only read it. A part is shared unless it
 * holds a future, which belongs to one shard, or a set or map, whose filling runs the reader's own code. Parts are held
 * weakly, since the words outlive the reading by far. It is thread-safe.
 */
final class SharedParts {
    /** A smaller part is as quickly decoded as looked up. */
    private static final int LEAST_WORDS = 64;

    private final Map<Integer, Part> byStart = new ConcurrentHashMap<>();

    private final long caller;
    private final long number;
    private final Map<Object, Values.Source> sourcesByArray;

    private record Part(WeakReference<Object> value, int end) {}

    /** Keeps only the name of the future, since its words must not be reachable from here. */
    SharedParts(NamedFuture<?> future, Map<Object, Values.Source> sourcesByArray) {
        caller = future.caller();
        number = future.number();
        this.sourcesByArray = sourcesByArray;
    }

    /** Reads the value at the reader's place, which may be one that another has read. */
    @Nullable
    Object read(Values values, WordReader in) {
        int tag = in.peek();
        if (Values.isPrimitiveArray(tag)) {
            // Workers tend to come for the same array at once, and this runs none of the program's code.
            synchronized (this) {
                return findOrDecode(values, in);
            }
        } else if (tag == Values.RECORD || tag == Values.ARRAY || tag == Values.LIST || tag == Values.STRING) {
            return findOrDecode(values, in);
        } else if (tag == Values.SET || tag == Values.MAP || tag == Values.READY_FUTURE || Values.isNamedFuture(tag)) {
            in.privateParts++;
        }
        return values.decode(in);
    }

    private @Nullable Object findOrDecode(Values values, WordReader in) {
        int start = in.at;
        Part known = byStart.get(start);
        Object value = known == null ? null : known.value.get();
        if (known != null && value != null) {
            in.at = known.end;
            return value;
        }
        int privateBefore = in.privateParts;
        value = values.decode(in);
        if (value != null && in.privateParts == privateBefore && in.at - start >= LEAST_WORDS) {
            if (Values.isPrimitiveArray(in.words[start])) {
                sourcesByArray.put(value, new Values.Source(caller, number, start));
            }
            byStart.put(start, new Part(new WeakReference<>(value), in.at));
        }
        return value;
    }
}
