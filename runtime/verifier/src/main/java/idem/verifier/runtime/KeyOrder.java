package idem.verifier.runtime;

import idem.api.spi.Misuse;
import idem.verifier.heap.Layout;
import idem.verifier.heap.RawFields;
import java.lang.reflect.Array;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How a set or a map finds its keys, and where it puts new ones, which its elements alone don't say. An order is described
 * by a list of values, such as {@code ["sorted", "reversed", "ignoring case"]}, so that it can travel with them. The
 * table in {@code docs/receipt.md} lists the descriptions. A hash table in insertion order needs none.
 */
@SuppressWarnings("NullAway") // A key or a value may be null, whatever its type.
public final class KeyOrder {
    private static final String SORTED = "sorted";
    private static final String ORDINAL = "ordinal";
    private static final String ACCESS = "access";
    private static final String REVERSED = "reversed";
    private static final String NATURAL = "natural";
    private static final String IGNORING_CASE = "ignoring case";
    private static final String NULLS_FIRST = "nulls first";
    private static final String NULLS_LAST = "nulls last";

    // A restored comparator may be another object, so these are known by their classes.
    private static final Class<?> NATURAL_ORDER = Comparator.naturalOrder().getClass();
    private static final Class<?> REVERSE_ORDER = Comparator.reverseOrder().getClass();
    private static final Class<?> CASE_INSENSITIVE_ORDER = String.CASE_INSENSITIVE_ORDER.getClass();
    private static final Class<?> REVERSE_OF =
            String.CASE_INSENSITIVE_ORDER.reversed().getClass();
    private static final Class<?> WITH_NULLS = Comparator.nullsFirst(null).getClass();

    private static final String OUTER = "this$0";

    /** The JDK's views that leave their lookups to another set or map. */
    private static final List<View> VIEWS = List.of(
            // What unmodifiableSequencedSet makes is of no subclass of what unmodifiableSet makes.
            View.like(Collections.unmodifiableCollection(Set.of()), "c", false),
            View.like(Collections.unmodifiableMap(Map.of()), "m", false),
            View.like(Collections.newSetFromMap(new TreeMap<>()), "m", true),
            View.like(new TreeMap<>().sequencedKeySet(), OUTER, false),
            View.like(new EnumMap<>(Thread.State.class).keySet(), OUTER, false),
            View.like(
                    Collections.unmodifiableSortedMap(new TreeMap<>())
                            .reversed()
                            .keySet(),
                    OUTER,
                    false),
            View.like(keysOfAnAbstractMap(), OUTER, false));

    private static final ClassValue<Optional<View>> VIEW_OF_CLASS = new ClassValue<>() {
        @Override
        protected Optional<View> computeValue(Class<?> type) {
            return VIEWS.stream()
                    .filter(view -> view.type.isAssignableFrom(type))
                    .findAny();
        }
    };

    private static final Set<String> LOOKUPS = Set.of("get", "getOrDefault", "containsKey", "contains", "containsAll");

    private static final ClassValue<Boolean> HAS_OWN_LOOKUPS = new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
            return Stream.of(type.getMethods())
                    .anyMatch(method -> LOOKUPS.contains(method.getName())
                            && type.getClassLoader()
                                    .equals(method.getDeclaringClass().getClassLoader()));
        }
    };

    /** A class of views, and where they hold what they show. */
    private record View(Class<?> type, long offset, boolean takesKeys) {
        static View like(Object example, String field, boolean takesKeys) {
            return new View(example.getClass(), Layout.of(example.getClass()).offsetOf(field), takesKeys);
        }
    }

    /** A stand-in for a set or a map, which has only its elements and says what its order was. */
    public interface Described {
        List<?> keyOrder();
    }

    private KeyOrder() {}

    /**
     * Describes the order of a set or a map, or of the one that it is a view of.
     *
     * @return an empty list for a hash table in insertion order
     * @throws IllegalArgumentException if no copy could find and place keys as it does
     */
    public static List<?> of(Object table) {
        return of(table, true);
    }

    /** Says whether a class of the JDK's is asked for its order, rather than taken for a hash table in insertion order. */
    static boolean knows(Class<?> type) {
        return VIEW_OF_CLASS.get(type).isPresent()
                || Stream.of(SortedMap.class, SortedSet.class, EnumMap.class, EnumSet.class)
                        .anyMatch(kind -> kind.isAssignableFrom(type));
    }

    /** {@code takesKeys} says whether a key can be added through the views that have led here. */
    private static List<?> of(Object table, boolean takesKeys) {
        if (table instanceof Identified && (takesKeys || HAS_OWN_LOOKUPS.get(table.getClass()))) {
            throw Misuse.ownTable();
        }
        return switch (table) {
            case StableMap<?, ?> map -> map.isInAccessOrder() ? List.of(ACCESS) : List.of();
            case StableSet<?> _ -> List.of();
            case Described standIn -> standIn.keyOrder();
            case MapView<?, ?, ?> keys -> {
                // Looking for a key does not move it, and none can be added.
                var _ = of(keys.map, false);
                yield List.of();
            }
            case ReversedMap<?, ?> view -> with(REVERSED, of(view.reversed(), takesKeys));
            case StableSet<?>.Reversed view -> with(REVERSED, of(view.reversed(), takesKeys));
            case TreeKeys<?> keys -> of(keys.map(), false);
            case TreeRange<?, ?> range -> {
                var _ = of(range.tree(), takesKeys);
                yield sorted(range.comparator());
            }
            case EnumMap<?, ?> map -> ordinal(field(map, EnumMap.class, "keyType"));
            case EnumSet<?> set -> ordinal(field(set, EnumSet.class, "elementType"));
            case Object _
            when VIEW_OF_CLASS.get(table.getClass()).isPresent() -> {
                View view = VIEW_OF_CLASS.get(table.getClass()).orElseThrow();
                yield of(RawFields.getReference(table, view.offset()), takesKeys && view.takesKeys());
            }
            case SortedMap<?, ?> map -> sorted(map.comparator());
            case SortedSet<?> set -> sorted(set.comparator());
            // KeyOrderTest lists the classes of the JDK that get here.
            default -> List.of();
        };
    }

    /** {@return whether a described order is a tree's} */
    public static boolean isSorted(List<?> order) {
        return !order.isEmpty() && order.getFirst().equals(SORTED);
    }

    /** Makes a map of a described order from its entries, as they iterate. A sorted one compares none of them. */
    public static Map<Object, Object> newMap(List<?> order, List<? extends Map.Entry<?, ?>> entries) {
        if (isSorted(order)) {
            return StableTreeMap.ofSorted(comparator(rest(order)), entries);
        } else if (order.getFirst().equals(REVERSED)) {
            var map = new StableMap<>(Buckets.lengthFor(entries.size()), 1, order.contains(ACCESS));
            return fill(map, entries.reversed()).reversed();
        }
        return fill(
                order.getFirst().equals(ACCESS)
                        ? new StableMap<>(Buckets.lengthFor(entries.size()), 1, true)
                        : newEnumMap(order),
                entries);
    }

    /** Does the same for a set. */
    public static Set<Object> newSet(List<?> order, List<?> elements) {
        if (isSorted(order)) {
            return StableTreeSet.ofSorted(comparator(rest(order)), elements);
        }
        Set<Object> set;
        if (order.contains(ACCESS)) {
            var map = new StableMap<Object, Boolean>(Buckets.lengthFor(elements.size()), 1, true);
            set = Collections.newSequencedSetFromMap(order.getFirst().equals(REVERSED) ? map.reversed() : map);
        } else {
            set = order.getFirst().equals(REVERSED) ? new StableSet<>().reversed() : newEnumSet(order);
        }
        set.addAll(order.getFirst().equals(REVERSED) ? elements.reversed() : elements);
        return set;
    }

    private static List<?> sorted(@Nullable Object comparator) {
        return with(SORTED, describe(comparator));
    }

    private static List<?> describe(@Nullable Object comparator) {
        if (comparator == null) {
            return List.of();
        }
        Class<?> type = comparator.getClass();
        if (comparator instanceof Identified && (comparator instanceof Record || comparator instanceof Enum)) {
            return List.of(comparator);
        } else if (type == NATURAL_ORDER) {
            return List.of(NATURAL);
        } else if (type == CASE_INSENSITIVE_ORDER) {
            return List.of(IGNORING_CASE);
        } else if (type == REVERSE_ORDER) {
            return List.of(REVERSED);
        } else if (type == REVERSE_OF) {
            return with(REVERSED, describe(field(comparator, type, "cmp")));
        } else if (type == WITH_NULLS) {
            boolean first = RawFields.getByte(comparator, Layout.of(type).offsetOf("nullFirst")) != 0;
            return with(first ? NULLS_FIRST : NULLS_LAST, describe(field(comparator, type, "real")));
        }
        throw Misuse.comparatorIsNoValue();
    }

    @SuppressWarnings("unchecked")
    private static @Nullable Comparator<Object> comparator(List<?> steps) {
        if (steps.isEmpty()) {
            return null;
        } else if (!(steps.getFirst() instanceof String step)) {
            return (Comparator<Object>) steps.getFirst();
        } else {
            Comparator<Object> inner = comparator(rest(steps));
            Comparator<?> whole = switch (step) {
                case NATURAL -> Comparator.<String>naturalOrder();
                case IGNORING_CASE -> String.CASE_INSENSITIVE_ORDER;
                case REVERSED -> Collections.reverseOrder(inner);
                case NULLS_FIRST -> Comparator.nullsFirst(inner);
                case NULLS_LAST -> Comparator.nullsLast(inner);
                default -> throw new IllegalStateException("no comparator is described as " + step);
            };
            return (Comparator<Object>) whole;
        }
    }

    /** A class is not a value, but an empty array names one. */
    private static List<?> ordinal(Object enumClass) {
        return List.of(ORDINAL, Array.newInstance((Class<?>) enumClass, 0));
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    private static Map<Object, Object> newEnumMap(List<?> order) {
        return new EnumMap(order.getLast().getClass().componentType());
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    private static Set<Object> newEnumSet(List<?> order) {
        return EnumSet.noneOf((Class) order.getLast().getClass().componentType());
    }

    private static <M extends Map<Object, Object>> M fill(M map, List<? extends Map.Entry<?, ?>> entries) {
        entries.forEach(entry -> map.put(entry.getKey(), entry.getValue()));
        return map;
    }

    private static List<?> with(String first, List<?> rest) {
        List<Object> steps = new ArrayList<>(rest);
        steps.addFirst(first);
        return steps;
    }

    private static List<?> rest(List<?> steps) {
        return steps.subList(1, steps.size());
    }

    private static Object field(Object object, Class<?> type, String name) {
        return RawFields.getReference(object, Layout.of(type).offsetOf(name));
    }

    private static Set<?> keysOfAnAbstractMap() {
        return new AbstractMap<>() {
            @Override
            public Set<Entry<Object, Object>> entrySet() {
                return Set.of();
            }
        }.keySet();
    }
}
