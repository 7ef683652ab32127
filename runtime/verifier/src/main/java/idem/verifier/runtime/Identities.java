package idem.verifier.runtime;

import idem.api.Future;
import idem.api.Sender;
import idem.api.spi.NamedFuture;
import idem.api.spi.Ready;
import idem.verifier.heap.SentinelHolders;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What {@code ==} and {@code getClass} mean in a program. Caches, interning and snapshots all split and merge immutable
 * objects of the JDK, so those are compared by value.
 */
public final class Identities {
    private static final Set<String> VALUE_PACKAGES =
            Set.of("java.math", "java.time", "java.time.chrono", "java.time.temporal");
    private static final Set<String> VALUE_CLASSES = Set.of(
            "java.lang.String",
            "java.lang.Boolean",
            "java.lang.Character",
            "java.lang.Byte",
            "java.lang.Short",
            "java.lang.Integer",
            "java.lang.Long",
            "java.lang.Float",
            "java.lang.Double",
            "java.time.format.DecimalStyle",
            "java.util.Locale",
            "java.util.OptionalInt",
            "java.util.OptionalLong",
            "java.util.OptionalDouble",
            "java.util.UUID");

    private static final ClassValue<Boolean> IS_PLAIN_VALUE = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return VALUE_CLASSES.contains(type.getName())
                    || (!type.isArray() && VALUE_PACKAGES.contains(type.getPackageName()) && hashesItsContent(type))
                    || Charset.class.isAssignableFrom(type)
                    || Sender.class.isAssignableFrom(type);
        }
    };

    private Identities() {}

    /** Replaces {@code ==} on references. */
    @SuppressWarnings("ReferenceEquality")
    public static boolean same(@Nullable Object left, @Nullable Object right) {
        return left == right || (left != null && right != null && !(left instanceof Identified) && alike(left, right));
    }

    /** Replaces {@code getClass}, hiding the classes that an executor or the JDK makes up. */
    public static Class<?> classOf(Object object) {
        Class<?> type = object.getClass();
        if (object instanceof Throwable
                && (type == BadPatternException.class || type.getNestHost() == OwnExceptions.class)) {
            return type.getSuperclass();
        } else if (object instanceof Identified
                || object instanceof Throwable
                || object instanceof Sender
                || type.isArray()) {
            return type;
        } else if (object instanceof Future) {
            return Future.class;
        } else if (object instanceof StableMap) {
            return LinkedHashMap.class;
        } else if (object instanceof StableSet) {
            return LinkedHashSet.class;
        } else if (object instanceof StableTreeMap) {
            return TreeMap.class;
        } else if (object instanceof StableTreeSet) {
            return TreeSet.class;
        } else if (object instanceof StableQueue) {
            return PriorityQueue.class;
        }
        return isOfTheJdk(type) && !type.isHidden() ? type : Object.class;
    }

    /** {@return whether the object is an immutable one of the JDK's that holds nothing of the program's} */
    static boolean isPlainValue(Object object) {
        return holdsPlainValues(object.getClass());
    }

    static boolean holdsPlainValues(Class<?> type) {
        return IS_PLAIN_VALUE.get(type);
    }

    /** The packages of values also hold exceptions, queries and lambdas, which hash and print their addresses. */
    private static boolean hashesItsContent(Class<?> type) {
        return Arrays.stream(type.getMethods())
                .anyMatch(method -> method.getName().equals("hashCode") && method.getDeclaringClass() != Object.class);
    }

    static boolean isOfTheJdk(Class<?> type) {
        return !type.isArray() && type.getName().startsWith("java.");
    }

    private static boolean alike(Object left, Object right) {
        if (right instanceof Identified || left instanceof Enum || left instanceof Class) {
            return false;
        } else if (left instanceof Ready<?> ready) {
            return right instanceof Ready<?> other && same(ready.value(), other.value());
        } else if (left instanceof Optional<?> optional) {
            return right instanceof Optional<?> other && same(optional.orElse(null), other.orElse(null));
        } else if (left instanceof Collection || left instanceof Map || left instanceof Map.Entry) {
            return left instanceof MapView<?, ?, ?> view ? view.isSameAs(right) : areOneSingleton(left, right);
        } else if (left instanceof NamedFuture || isPlainValue(left) || !isOfTheJdk(left.getClass())) {
            // The last case is an array, or an executor's reference or publisher, which is equal to its copies.
            return left.equals(right);
        } else if (isStatelessLambda(left) && isStatelessLambda(right)) {
            // A restored lambda is of a new class, so all that can be compared is what made it, and as what.
            return left.getClass().getNestHost() == right.getClass().getNestHost()
                    && Arrays.equals(
                            left.getClass().getInterfaces(), right.getClass().getInterfaces());
        }
        return areOneSingleton(left, right);
    }

    private static boolean areOneSingleton(Object left, Object right) {
        return left.getClass() == right.getClass() && isSingleton(left) && isSingleton(right);
    }

    private static boolean isSingleton(Object object) {
        String name = object.getClass().getName();
        if (name.startsWith("java.util.ImmutableCollections$")) {
            return (object instanceof Collection<?> collection && collection.isEmpty())
                    || (object instanceof Map<?, ?> map && map.isEmpty());
        }
        return name.startsWith("java.util.Collections$Empty") || name.equals("java.util.Collections$ReverseComparator");
    }

    /** Those that keep their identity in a copy need no guess. */
    private static boolean isStatelessLambda(Object object) {
        return object.getClass().isHidden()
                && object.getClass().getDeclaredFields().length == 0
                && !SentinelHolders.isUnnamed(object);
    }
}
