package idem.verifier.heap;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes any field of any object, final fields of records, lambdas and the JDK's classes included. It needs
 * no JVM flag and prints no warning. Offsets come from {@link Layout}; a wrong one corrupts the heap.
 *
 * <p>Primitives are moved by width: a {@code boolean} as a byte, a {@code char} as a short, a {@code float} as an int
 * and a {@code double} as a long.
 */
public final class RawFields {
    private static final Lookup TRUSTED = makeTrustedLookup();
    // Not final, so that C2 can't inline through it: see journal/jit-crash-on-allocation.md.
    private static MethodHandle allocator = unsafe("allocateInstance", Object.class, Class.class);
    private static final MethodHandle OFFSET = unsafe("objectFieldOffset", long.class, Field.class);
    private static final MethodHandle STATIC_OFFSET = unsafe("staticFieldOffset", long.class, Field.class);
    private static final MethodHandle STATIC_BASE = unsafe("staticFieldBase", Object.class, Field.class);
    private static final MethodHandle GET_REFERENCE = unsafe("getReference", Object.class, Object.class, long.class);
    private static final MethodHandle PUT_REFERENCE =
            unsafe("putReference", void.class, Object.class, long.class, Object.class);
    private static final MethodHandle GET_BYTE = unsafe("getByte", byte.class, Object.class, long.class);
    private static final MethodHandle PUT_BYTE = unsafe("putByte", void.class, Object.class, long.class, byte.class);
    private static final MethodHandle GET_SHORT = unsafe("getShort", short.class, Object.class, long.class);
    private static final MethodHandle PUT_SHORT = unsafe("putShort", void.class, Object.class, long.class, short.class);
    private static final MethodHandle GET_INT = unsafe("getInt", int.class, Object.class, long.class);
    private static final MethodHandle PUT_INT = unsafe("putInt", void.class, Object.class, long.class, int.class);
    private static final MethodHandle GET_LONG = unsafe("getLong", long.class, Object.class, long.class);
    private static final MethodHandle PUT_LONG = unsafe("putLong", void.class, Object.class, long.class, long.class);

    private RawFields() {}

    /** Returns a lookup that has access to every member of every class. */
    public static Lookup trustedLookup() {
        return TRUSTED;
    }

    /** Makes an instance whose fields are all zero, without running a constructor. */
    public static Object allocate(Class<?> type) {
        try {
            return (Object) allocator.invokeExact(type);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    public static @Nullable Object getReference(Object object, long offset) {
        try {
            return (Object) GET_REFERENCE.invokeExact(object, offset);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    public static void putReference(Object object, long offset, @Nullable Object value) {
        try {
            PUT_REFERENCE.invokeExact(object, offset, value);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    public static byte getByte(Object object, long offset) {
        try {
            return (byte) GET_BYTE.invokeExact(object, offset);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    public static void putByte(Object object, long offset, byte value) {
        try {
            PUT_BYTE.invokeExact(object, offset, value);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    public static short getShort(Object object, long offset) {
        try {
            return (short) GET_SHORT.invokeExact(object, offset);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    public static void putShort(Object object, long offset, short value) {
        try {
            PUT_SHORT.invokeExact(object, offset, value);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    public static int getInt(Object object, long offset) {
        try {
            return (int) GET_INT.invokeExact(object, offset);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    public static void putInt(Object object, long offset, int value) {
        try {
            PUT_INT.invokeExact(object, offset, value);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    public static long getLong(Object object, long offset) {
        try {
            return (long) GET_LONG.invokeExact(object, offset);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    public static void putLong(Object object, long offset, long value) {
        try {
            PUT_LONG.invokeExact(object, offset, value);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    /** Reads a static field of reference type, without initializing its class. */
    public static @Nullable Object getStatic(Field field) {
        try {
            return getReference((Object) STATIC_BASE.invokeExact(field), (long) STATIC_OFFSET.invokeExact(field));
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    static long offsetOf(Field field) {
        try {
            return (long) OFFSET.invokeExact(field);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }

    private static RuntimeException unchecked(Throwable thrown) {
        if (thrown instanceof Error error) {
            throw error;
        }
        return thrown instanceof RuntimeException exception ? exception : new IllegalStateException(thrown);
    }

    /** The JDK's exported factory can call any constructor, and that of Lookup takes its access rights as given. */
    private static Lookup makeTrustedLookup() {
        int allRights = -1;
        try {
            Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
            Constructor<?> hidden = Lookup.class.getDeclaredConstructor(Class.class, Class.class, int.class);
            Constructor<?> open =
                    (Constructor<?>) factory.getMethod("newConstructorForSerialization", Class.class, Constructor.class)
                            .invoke(factory.getMethod("getReflectionFactory").invoke(null), Lookup.class, hidden);
            return (Lookup) open.newInstance(Object.class, null, allRights);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Idem needs a JDK 25 with the module jdk.unsupported", e);
        }
    }

    /** Returns a method of the JDK's internal {@code Unsafe}, bound to its instance. */
    public static MethodHandle unsafe(String name, Class<?> result, Class<?>... parameters) {
        try {
            Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
            Object instance = TRUSTED.findStatic(unsafe, "getUnsafe", MethodType.methodType(unsafe))
                    .invoke();
            return TRUSTED.findVirtual(unsafe, name, MethodType.methodType(result, parameters))
                    .bindTo(instance);
        } catch (Throwable e) {
            throw unchecked(e);
        }
    }
}
