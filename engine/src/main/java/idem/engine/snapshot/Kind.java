package idem.engine.snapshot;

import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Proxy;
import java.nio.Buffer;
import java.nio.charset.Charset;
import java.util.Hashtable;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;

/** How the instances of a class are copied. */
enum Kind {
    /** Field by field. */
    FIELDS,
    REFERENCE_ARRAY,
    PRIMITIVE_ARRAY,
    /** By value and without identity, which the check hides from programs. */
    BOX,
    STRING,
    ENUM,
    CLASS,
    /** By name, since locales compare their parts as interned strings. */
    LOCALE,
    CHARSET,
    /** Not at all, since they hold on to this JVM, or have a layout that depends on it. No checked program has one. */
    BOUND_TO_JVM;

    private static final List<Class<?>> BOXES = List.of(
            Integer.class,
            Long.class,
            Double.class,
            Boolean.class,
            Character.class,
            Byte.class,
            Short.class,
            Float.class);
    private static final List<Class<?>> BOUND = List.of(
            Thread.class,
            ThreadLocal.class,
            ClassLoader.class,
            Module.class,
            Reference.class,
            MethodHandle.class,
            AccessibleObject.class,
            Proxy.class,
            IdentityHashMap.class,
            Hashtable.class);

    static Kind of(Class<?> type) {
        if (type.isArray()) {
            return type.componentType().isPrimitive() ? PRIMITIVE_ARRAY : REFERENCE_ARRAY;
        } else if (BOXES.contains(type)) {
            return BOX;
        } else if (type == String.class) {
            return STRING;
        } else if (Enum.class.isAssignableFrom(type)) {
            return ENUM;
        } else if (type == Class.class) {
            return CLASS;
        } else if (type == Locale.class) {
            return LOCALE;
        } else if (Charset.class.isAssignableFrom(type)) {
            return CHARSET;
        }
        for (Class<?> bound : BOUND) {
            if (bound.isAssignableFrom(type)) {
                return BOUND_TO_JVM;
            }
        }
        boolean offHeap = Buffer.class.isAssignableFrom(type) && type.getName().startsWith("java.nio.Direct");
        return offHeap ? BOUND_TO_JVM : FIELDS;
    }
}
