package idem.engine.snapshot;

import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.util.Objects;

/** Treats a primitive array of any type as its bytes in memory. Images are thus for machines of one byte order. */
public final class ArrayBytes {
    private static final MethodHandle COPY =
            RawFields.unsafe("copyMemory", void.class, Object.class, long.class, Object.class, long.class, long.class);
    private static final long NARROW_BASE = baseOffset(byte[].class);
    private static final long WIDE_BASE = baseOffset(long[].class);

    private ArrayBytes() {}

    private static int perElement(Object array) {
        if (array instanceof byte[] || array instanceof boolean[]) {
            return Byte.BYTES;
        } else if (array instanceof long[] || array instanceof double[]) {
            return Long.BYTES;
        }
        return array instanceof int[] || array instanceof float[] ? Integer.BYTES : Short.BYTES;
    }

    public static long size(Object array) {
        return (long) Array.getLength(array) * perElement(array);
    }

    public static void copy(Object from, long fromBytes, Object to, long toBytes, long length) {
        Objects.checkFromIndexSize(fromBytes, length, size(from));
        Objects.checkFromIndexSize(toBytes, length, size(to));
        try {
            COPY.invokeExact(from, base(from) + fromBytes, to, base(to) + toBytes, length);
        } catch (Throwable e) {
            throw JdkInternals.failed("an array's memory", e);
        }
    }

    /** With compact headers, only the elements of eight bytes are padded to a multiple of eight. */
    static long base(Object array) {
        return perElement(array) == Long.BYTES ? WIDE_BASE : NARROW_BASE;
    }

    private static long baseOffset(Class<?> arrayType) {
        try {
            return (long)
                    RawFields.unsafe("arrayBaseOffset", long.class, Class.class).invokeExact(arrayType);
        } catch (Throwable e) {
            throw JdkInternals.failed("an array's layout", e);
        }
    }
}
