package idem.api.spi;

import idem.api.Future;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the <em>parts</em> of a value: the arrays, lists, sets, maps and bit sets in it, which are all that can change. Only {@link
 * idem.api.data} may call it. Whatever it returns follows from what {@code ==} tells a program, so a checkpoint makes no difference.
 */
public final class Parts {
    /** What a walk does with the instances of a class. */
    enum Kind {
        /** It can't change, or is no value and so can't travel. */
        WHOLE,
        /** One of the program's that has only primitives, strings and the like. */
        FLAT_RECORD,
        RECORD,
        OPTIONAL,
        READY,
        /** It stands for a value that is yet to come, and so counts as a part. */
        FUTURE,
        PRIMITIVES,
        BITS,
        OBJECTS,
        COLLECTION,
        MAP
    }

    private static final String PROGRAMS_MARKER = "idem.verifier.runtime.Identified";

    /** A value with more members than this takes longer to search than a small one takes to copy. */
    private static final int FEW_MEMBERS = 64;

    /** An array of primitives takes about as long to copy as a collection with this many times fewer members. */
    private static final int PRIMITIVES_PER_MEMBER = 16;

    private static final ClassValue<Kind> KINDS = new ClassValue<>() {
        @Override
        protected Kind computeValue(Class<?> type) {
            return classify(type);
        }
    };

    private static final ClassValue<Boolean> IS_UNMODIFIABLE =
            named("java\\.util\\.(ImmutableCollections\\$|Collections\\$(Unmodifiable|Empty|Singleton|Copies)).*");

    private static final ClassValue<Boolean> IS_A_VIEW =
            named("java\\.util\\.(.*SubList|ReverseOrder.*View|Arrays\\$ArrayList"
                    + "|Collections\\$(Unmodifiable|Synchronized|Checked|.*SetFromMap)).*"
                    + "|idem\\.verifier\\.runtime\\.(MapView|Reversed|TreeRange|TreeKeys|StableSet\\$Reversed).*");

    private Parts() {}

    /** {@return whether a value has no part, as far as its class tells} */
    public static boolean haveNone(@Nullable Object value) {
        Kind kind = kindOf(value);
        return kind == Kind.WHOLE || kind == Kind.FLAT_RECORD;
    }

    /** {@return whether any part of a value is an array} */
    public static boolean includeAnArray(@Nullable Object value) {
        return anyIs(value, part -> part.getClass().isArray());
    }

    /** {@return whether a value has a part that is not unmodifiable} */
    public static boolean canAnyChange(@Nullable Object value) {
        return anyIs(value, Parts::canChange);
    }

    private static boolean anyIs(@Nullable Object value, Predicate<Object> test) {
        boolean[] found = {false};
        visit(value, part -> {
            found[0] |= test.test(part);
            return !found[0];
        });
        return found[0];
    }

    /** {@return the parts of some values that lie in no other part, each once} */
    public static List<Object> outermost(List<?> values) {
        List<Object> parts = new ArrayList<>();
        Set<Object> seen = newSet();
        for (Object value : values) {
            visit(value, part -> {
                if (seen.add(part)) {
                    parts.add(part);
                }
                return false;
            });
        }
        return parts;
    }

    /** {@return all the parts in some values that can change, each once} */
    public static List<Object> changeableIn(List<?> values) {
        List<Object> parts = new ArrayList<>();
        Set<Object> seen = newSet();
        for (Object value : values) {
            visit(value, part -> seen.add(part) && (!canChange(part) || parts.add(part)));
        }
        return parts;
    }

    /** {@return whether a value has a part that takes long to copy} */
    public static boolean isAnyLarge(@Nullable Object value) {
        boolean[] found = {false};
        visit(value, part -> {
            found[0] = found[0] || isLarge(part);
            return false;
        });
        return found[0];
    }

    /** Says whether a part is a list or an array of few members, however large those are. */
    static boolean isAShortRow(Object part) {
        return (part instanceof List<?> || part instanceof Object[]) && sizeOf(part) < FEW_MEMBERS;
    }

    /** Says whether a part takes long to copy. */
    static boolean isLarge(Object part) {
        return kindOf(part) == Kind.PRIMITIVES
                ? Array.getLength(part) >= FEW_MEMBERS * PRIMITIVES_PER_MEMBER
                : !areFew(part);
    }

    /** {@return whether {@link #overlap} would soon be done with a value} */
    public static boolean areFew(@Nullable Object value) {
        if (kindOf(value) == Kind.PRIMITIVES) {
            return true;
        } else if (sizeOf(value) >= FEW_MEMBERS) {
            return false;
        }
        int[] members = {0};
        visit(value, part -> {
            members[0] = Math.min(members[0] + Math.min(FEW_MEMBERS, sizeOf(part)), FEW_MEMBERS);
            return members[0] < FEW_MEMBERS;
        });
        return members[0] < FEW_MEMBERS;
    }

    @SuppressWarnings("NullAway") // Null is of none of these kinds.
    private static int sizeOf(@Nullable Object part) {
        return switch (kindOf(part)) {
            case OBJECTS -> Array.getLength(part);
            case COLLECTION -> ((Collection<?>) part).size();
            case MAP -> ((Map<?, ?>) part).size();
            default -> 1;
        };
    }

    /** {@return whether two values have a part in common} */
    @SuppressWarnings("ReferenceEquality")
    public static boolean overlap(@Nullable Object one, @Nullable Object other) {
        if (kindOf(one) == Kind.PRIMITIVES && kindOf(other) == Kind.PRIMITIVES) {
            return one == other;
        }
        List<Object> parts = new ArrayList<>();
        visit(one, part -> !canChange(part) || parts.add(part));
        Predicate<Object> isAmong = parts.size() <= FEW_MEMBERS ? part -> holds(parts, part) : setOf(parts)::contains;
        return anyIs(other, isAmong);
    }

    /** Shows {@code enters} each part, in an order that a copy has too, and goes into those that it accepts. */
    static void visit(@Nullable Object value, Predicate<Object> enters) {
        visit(value, enters, 0);
    }

    /**
     * Says whether it matters who else holds a part. The JDK shares its empty and unmodifiable collections as it likes, and a restore
     * may share them otherwise.
     */
    static boolean canChange(Object part) {
        return part.getClass().isArray()
                ? Array.getLength(part) > 0
                : part.getClass() == ArrayList.class || !IS_UNMODIFIABLE.get(part.getClass());
    }

    /** Returns the part itself, or for a view the collection or array that has its members. */
    @SuppressWarnings("ReferenceEquality")
    static Object rootOf(Object part) {
        Class<?> type = part.getClass();
        if (type.isArray() || type == ArrayList.class || !IS_A_VIEW.get(type)) {
            return part;
        }
        Object behind = Views.get().behind(part);
        return behind == part ? part : rootOf(behind);
    }

    private static ClassValue<Boolean> named(String pattern) {
        return new ClassValue<>() {
            @Override
            protected Boolean computeValue(Class<?> type) {
                return type.getName().matches(pattern);
            }
        };
    }

    /** A reducer's every step asks this several times, so the commonest classes are spared the look-up. */
    static Kind kindOf(@Nullable Object value) {
        if (value == null || isAScalar(value)) {
            return Kind.WHOLE;
        } else if (value instanceof double[] || value instanceof long[] || value instanceof int[]) {
            return Kind.PRIMITIVES;
        }
        return value.getClass() == ArrayList.class ? Kind.COLLECTION : KINDS.get(value.getClass());
    }

    /** Says whether a value is of one of the commonest classes that can't change. */
    static boolean isAScalar(@Nullable Object value) {
        return value instanceof Long || value instanceof Double || value instanceof String || value instanceof Integer;
    }

    static Set<Object> newSet() {
        return Collections.newSetFromMap(new IdentityHashMap<>(1));
    }

    private static void visit(@Nullable Object value, Predicate<Object> enters, int depth) {
        Kind kind = kindOf(value);
        if (value == null || kind == Kind.WHOLE || kind == Kind.FLAT_RECORD) {
            return;
        } else if (depth > Misuse.MAX_VALUE_DEPTH) {
            throw Misuse.nestedTooDeep();
        }
        if (kind == Kind.RECORD) {
            RecordLayout layout = Objects.requireNonNull(RecordLayout.of(value.getClass()));
            for (int component : layout.withParts) {
                visit(layout.get(value, component), enters, depth + 1);
            }
        } else if (value instanceof ArrayList<?> list && kind == Kind.COLLECTION) {
            for (int at = enters.test(value) ? 0 : list.size(); at < list.size(); at++) {
                visit(list.get(at), enters, depth + 1);
            }
        } else if (kind == Kind.MAP) {
            if (enters.test(value)) {
                ((Map<?, ?>) value).forEach((key, member) -> {
                    visit(key, enters, depth + 1);
                    visit(member, enters, depth + 1);
                });
            }
        } else if (kind == Kind.OPTIONAL || kind == Kind.READY || enters.test(value)) {
            for (Object member : membersOf(value, kind)) {
                visit(member, enters, depth + 1);
            }
        }
    }

    /** Returns what is directly in a value that is no map. */
    static Iterable<?> membersOf(Object value, Kind kind) {
        return switch (kind) {
            case RECORD, FLAT_RECORD -> Arrays.asList(Columns.components((Record) value));
            case OPTIONAL -> Collections.singletonList(((Optional<?>) value).orElse(null));
            case READY -> Collections.singletonList(((Ready<?>) value).value());
            case OBJECTS -> Arrays.asList((Object[]) value);
            case COLLECTION -> (Collection<?>) value;
            case WHOLE, FUTURE, PRIMITIVES, BITS -> List.of();
            case MAP -> throw new IllegalArgumentException("a map is gone through in place");
        };
    }

    @SuppressWarnings("ReferenceEquality")
    static boolean holds(List<Object> parts, Object wanted) {
        for (Object part : parts) {
            if (part == wanted) {
                return true;
            }
        }
        return false;
    }

    static Set<Object> setOf(List<Object> parts) {
        Set<Object> set = newSet();
        set.addAll(parts);
        return set;
    }

    private static Kind classify(Class<?> type) {
        RecordLayout layout = RecordLayout.of(type);
        if (layout != null) {
            return layout.withParts.length == 0 ? Kind.FLAT_RECORD : Kind.RECORD;
        } else if (type.isArray()) {
            return type.componentType().isPrimitive() ? Kind.PRIMITIVES : Kind.OBJECTS;
        } else if (isTheProgramsOwn(type)) {
            return Kind.WHOLE;
        } else if (List.class.isAssignableFrom(type) || Set.class.isAssignableFrom(type)) {
            return Kind.COLLECTION;
        } else if (Map.class.isAssignableFrom(type)) {
            return Kind.MAP;
        } else if (Future.class.isAssignableFrom(type)) {
            return type == Ready.class ? Kind.READY : Kind.FUTURE;
        }
        return type == BitSet.class ? Kind.BITS : type == Optional.class ? Kind.OPTIONAL : Kind.WHOLE;
    }

    private static boolean isTheProgramsOwn(@Nullable Class<?> type) {
        return type != null
                && (Arrays.stream(type.getInterfaces())
                                .anyMatch(each -> each.getName().equals(PROGRAMS_MARKER))
                        || isTheProgramsOwn(type.getSuperclass()));
    }
}
