package idem.engine.snapshot;

import idem.verifier.heap.Nature;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.Currency;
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
    /** By name, since its rules hold a cache that other threads may be filling. */
    ZONE,
    /** By code, since number formats compare theirs by identity. */
    CURRENCY,
    /** A soft or weak reference, as cleared. Only the JDK's caches have them, and those must expect that at any time. */
    CACHE,
    /** Not at all, since they hold on to this JVM, or have a layout that depends on it. No checked program has one. */
    BOUND_TO_JVM;

    static final List<Class<?>> BOXES = List.of(
            Integer.class,
            Long.class,
            Double.class,
            Boolean.class,
            Character.class,
            Byte.class,
            Short.class,
            Float.class);

    /** Says whether a reader makes a new object with an identity that matters, rather than find or recreate a value. */
    boolean isCopied() {
        return this == FIELDS || this == REFERENCE_ARRAY || this == PRIMITIVE_ARRAY || this == BOUND_TO_JVM;
    }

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
        } else if (ZoneId.class.isAssignableFrom(type)) {
            return ZONE;
        } else if (type == Currency.class) {
            return CURRENCY;
        } else if (type == SoftReference.class || type == WeakReference.class) {
            return CACHE;
        }
        boolean bound = Nature.of(type) == Nature.OPAQUE
                || IdentityHashMap.class.isAssignableFrom(type)
                || Hashtable.class.isAssignableFrom(type);
        return bound ? BOUND_TO_JVM : FIELDS;
    }
}
