package idem.engine.snapshot;

import java.lang.reflect.Field;
import java.nio.charset.CharsetDecoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lets a client's graph hold an array that all runs share only where the JDK puts it, which only reads it there and never hands it out. */
final class SharedArrays {
    private final Set<Object> tablesWithSharedRows = Collections.newSetFromMap(new IdentityHashMap<>());
    private final List<Object> tablesOutsideDecoders = new ArrayList<>();

    /** Judges one of the JDK's constants. The holder is null for a graph's root. */
    void checkConstant(@Nullable Object holder, Object constant) {
        if (holder instanceof char[][] && isUnmappableRow(constant)) {
            tablesWithSharedRows.add(holder);
        } else if (!(holder instanceof Base64.Encoder && constant instanceof byte[])) {
            ImageFilter.checkSentinel(constant);
        }
    }

    /** Takes note of any reference. The field is null for a root or an array's element. */
    void note(@Nullable Field field, @Nullable Object value) {
        if (value instanceof char[][] && (field == null || !isDecoder(field.getDeclaringClass()))) {
            tablesOutsideDecoders.add(value);
        }
    }

    /** Comes when a graph has been read, before any code can have used it. */
    void checkTables() {
        if (tablesOutsideDecoders.stream().anyMatch(tablesWithSharedRows::contains)) {
            throw new ImageFilter.Rejected("a char[] that all runs share");
        }
        tablesOutsideDecoders.clear();
    }

    private static boolean isDecoder(Class<?> type) {
        return CharsetDecoder.class.isAssignableFrom(type) && type.getModule().isNamed();
    }

    /** The decoders of Chinese, Japanese and Korean know this row of their tables by its identity. */
    private static boolean isUnmappableRow(Object array) {
        return array instanceof char[] row
                && row.length > 0
                && new String(row).chars().allMatch(character -> character == 0xFFFD);
    }
}
