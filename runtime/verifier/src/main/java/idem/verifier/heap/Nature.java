package idem.verifier.heap;

import idem.verifier.runtime.Forwarder;
import java.lang.ref.Reference;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.Buffer;
import java.nio.charset.Charset;
import java.time.ZoneId;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/** What a traversal of the heap may do with the instances of a class. */
public enum Nature {
    /** Never changes, and leads to nothing of the program's: a string, a number, a class. There is no need to enter. */
    ATOM,
    /** Is fully described by its fields or elements. */
    PLAIN,
    /** Belongs to the JVM, which keeps state for it outside its fields. It can't be copied, and must not be entered. */
    OPAQUE;

    /** The atoms that may also travel in a request. */
    public static final Set<Class<?>> SCALARS = Set.of(
            String.class,
            Boolean.class,
            Byte.class,
            Short.class,
            Character.class,
            Integer.class,
            Long.class,
            Float.class,
            Double.class,
            BigInteger.class,
            BigDecimal.class);

    private static final List<Class<?>> OPAQUE_FAMILIES =
            List.of(Thread.class, ThreadLocal.class, ClassLoader.class, Module.class, Reference.class);

    private static final ClassValue<Nature> NATURES = new ClassValue<>() {
        @Override
        protected Nature computeValue(Class<?> type) {
            if (type.isArray()) {
                return PLAIN;
            }
            boolean ofJdk = type.getClassLoader() == null;
            if (SCALARS.contains(type)
                    || type == Class.class
                    || type == Locale.class
                    || type == Currency.class
                    || Charset.class.isAssignableFrom(type)
                    || (ofJdk && (ZoneId.class.isAssignableFrom(type) || Enum.class.isAssignableFrom(type)))) {
                return ATOM;
            }
            boolean opaque = OPAQUE_FAMILIES.stream().anyMatch(family -> family.isAssignableFrom(type))
                    || (Buffer.class.isAssignableFrom(type)
                            && type.getSimpleName().startsWith("Direct"))
                    || type.getPackageName().equals("java.lang.invoke")
                    || type.getPackageName().equals("java.lang.reflect")
                    || Forwarder.class.isAssignableFrom(type);
            return opaque ? OPAQUE : PLAIN;
        }
    };

    public static Nature of(Class<?> type) {
        return NATURES.get(type);
    }
}
