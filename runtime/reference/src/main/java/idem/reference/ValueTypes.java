package idem.reference;

import idem.api.Future;
import idem.api.Sender;
import idem.api.spi.TableValues;
import idem.verifier.ProgramLoader;
import idem.verifier.runtime.JdkValue;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/** The limits on values that their declared types don't show, and so can only be checked when one is sent. */
final class ValueTypes {
    /** An array of any other of the JDK's types, such as a {@code TreeMap[]}, could not hold its elements' copies. */
    private static final Set<Class<?>> ARRAY_ELEMENTS = Set.of(
            Object.class,
            Number.class,
            Comparable.class,
            CharSequence.class,
            Record.class,
            Enum.class,
            String.class,
            BigInteger.class,
            BigDecimal.class,
            LocalDate.class,
            Instant.class,
            UUID.class,
            Collection.class,
            List.class,
            ArrayList.class,
            Set.class,
            HashSet.class,
            LinkedHashSet.class,
            Map.class,
            HashMap.class,
            LinkedHashMap.class,
            EnumSet.class,
            EnumMap.class,
            Optional.class,
            Future.class,
            Sender.class);

    private ValueTypes() {}

    /** Of a program's own classes only records and enums travel: a copy of its subclass of a list would lose state. */
    static boolean admits(Object value) {
        return switch (value) {
            case Enum<?> _, Sender _ -> true;
            case Record _ -> isProgramClass(value.getClass()) || TableValues.contains(value.getClass());
            case Object[] _ -> canHoldCopies(value.getClass());
            default -> !isProgramClass(value.getClass());
        };
    }

    private static boolean canHoldCopies(Class<?> type) {
        if (type.isArray()) {
            return canHoldCopies(type.getComponentType());
        }
        return type.isPrimitive()
                || type.isEnum()
                || isProgramClass(type)
                || Tags.BOXES.contains(type)
                || ARRAY_ELEMENTS.contains(type)
                || JdkValue.covers(type)
                || TableValues.contains(type);
    }

    private static boolean isProgramClass(Class<?> type) {
        return type.getClassLoader() instanceof ProgramLoader;
    }
}
