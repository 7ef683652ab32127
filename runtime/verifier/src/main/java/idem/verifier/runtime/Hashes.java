package idem.verifier.runtime;

import idem.api.Publisher;
import idem.api.spi.Activity;
import idem.api.spi.NamedFuture;
import idem.api.spi.Ready;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.Period;
import java.time.chrono.ChronoPeriod;
import java.time.chrono.Chronology;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The hash codes that a program sees. They follow the JDK's formulas, but never reach an address: an enum hashes by its
 * name, a program's object by a number from its active object, and an array or any other object to a constant. Its
 * tables use the same ones.
 */
public final class Hashes {
    private static final int OPAQUE = 1;

    private static final ClassValue<Boolean> HASHES_BY_ADDRESS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            try {
                return !Identified.class.isAssignableFrom(type)
                        && type.getMethod("hashCode").getDeclaringClass() == Object.class;
            } catch (NoSuchMethodException e) {
                throw new IllegalStateException(type + " has no hashCode", e);
            }
        }
    };

    private Hashes() {}

    /** Replaces {@code hashCode}. */
    public static int hashOf(Object object) {
        // Every lookup in a table comes here, so the commonest keys go first.
        if (object instanceof String
                || object instanceof Integer
                || object instanceof Long
                || object instanceof Double
                || object instanceof Character
                || object instanceof LocalDate) {
            return object.hashCode();
        } else if (object instanceof Enum<?> constant) {
            return constant.name().hashCode();
        }
        return object instanceof Identified ? object.hashCode() : byContent(object);
    }

    /** Replaces {@code Objects.hashCode}. */
    public static int of(@Nullable Object object) {
        return object == null ? 0 : hashOf(object);
    }

    /** Replaces {@code Objects.hash} and {@code Arrays.hashCode}. */
    public static int ofAll(@Nullable Object @Nullable [] objects) {
        return objects == null ? 0 : inOrder(Arrays.asList(objects));
    }

    /** Replaces {@code Arrays.deepHashCode}. */
    public static int deep(@Nullable Object @Nullable [] objects) {
        if (objects == null) {
            return 0;
        }
        int hash = 1;
        for (Object element : objects) {
            hash *= 31;
            if (element instanceof Object[] nested) {
                hash += deep(nested);
            } else if (element != null && element.getClass().isArray()) {
                hash += Arrays.deepHashCode(new Object[] {element}) - 31;
            } else {
                hash += of(element);
            }
        }
        return hash;
    }

    /** {@return an object's identity hash, given the one that it has so far, which is 0 if it has none} */
    public static int identity(int assigned) {
        return assigned != 0 ? assigned : Activity.current().nextIdentity();
    }

    /** Replaces a {@code hashCode} of the JDK's, also where a program's class inherits it. */
    public static int byContent(Object object) {
        return switch (object) {
            case List<?> list -> inOrder(list);
            case Set<?> set -> inAnyOrder(set);
            case Map<?, ?> map -> inAnyOrder(map.entrySet());
            case Map.Entry<?, ?> entry -> of(entry.getKey()) ^ of(entry.getValue());
            case Optional<?> optional -> of(optional.orElse(null));
            case Ready<?> ready -> of(ready.value());
            case NamedFuture<?> future -> future.hashCode();
            case ObjectReference _, Publisher _ -> object.hashCode();
            case MathContext context -> context.getPrecision();
            default -> isLeftToTheJdk(object.getClass()) ? object.hashCode() : OPAQUE;
        };
    }

    /** {@return whether the class's own {@code hashCode} is used, which it can't be if it mixes in an enum's or a class's} */
    public static boolean isLeftToTheJdk(Class<?> type) {
        return type == BitSet.class
                || ByteBuffer.class.isAssignableFrom(type)
                || (Identities.holdsPlainValues(type)
                        && type != MathContext.class
                        && !Enum.class.isAssignableFrom(type)
                        && !Chronology.class.isAssignableFrom(type)
                        && (type == Period.class || !ChronoPeriod.class.isAssignableFrom(type)));
    }

    /** {@return whether the JDK's own tables would hash the object by its address} */
    public static boolean isAnAddress(@Nullable Object object) {
        return object instanceof Enum || (object != null && HASHES_BY_ADDRESS.get(object.getClass()));
    }

    /** {@return whether an object that hashed to {@code hash} is, like an array, equal to nothing but itself} */
    static boolean isOpaque(int hash, @Nullable Object object) {
        return hash == OPAQUE && object != null && HASHES_BY_ADDRESS.get(object.getClass());
    }

    private static int inOrder(List<?> elements) {
        int hash = 1;
        for (Object element : elements) {
            hash = 31 * hash + of(element);
        }
        return hash;
    }

    private static int inAnyOrder(Set<?> elements) {
        int hash = 0;
        for (Object element : elements) {
            hash += of(element);
        }
        return hash;
    }
}
