package idem.api.spi;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Remembers which {@link Parts} of some rows were shared before the rows were copied, since a copy shares nothing. Only {@link
 * idem.api.data} may call it.
 *
 * <p>A row's <em>marks</em> have a bit for each of its parts, in the order of a walk that does not enter the shared ones. They are a
 * {@code Long}, whose last bit stands for all further parts, or else a {@link BitSet}. Those of several rows are one of {@link Columns},
 * which is an empty array if no row has a mark. A view shares its members with the collection behind it.
 */
public final class Aliases {
    private static final int LAST_BIT = Long.SIZE - 1;

    private Aliases() {}

    /** {@return whether any value in one of {@link Columns} may have a part} */
    public static boolean hasParts(Object column) {
        return !listsIn(List.of(column)).isEmpty();
    }

    /** {@return whether no row has a mark} */
    public static boolean areNone(Object marks) {
        return marks instanceof long[] narrow && narrow.length == 0;
    }

    /** {@return the marks for the parts that are twice in some {@link Columns}, or also in what is {@code heldElsewhere}} */
    public static Object find(List<Object> columns, List<?> heldElsewhere) {
        List<List<?>> lists = listsIn(columns);
        Map<Object, Boolean> isShared = lists.isEmpty() ? Map.of() : sharingOf(lists, heldElsewhere);
        return isShared.containsValue(true) ? marksOf(lists, part -> isIn(isShared, part)) : new long[0];
    }

    /** {@return the same for one value with any number of parts, as {@link Holdings#numbered} takes them} */
    public static BitSet numbersOfShared(Object value, List<?> heldElsewhere) {
        Map<Object, Boolean> isShared = sharingOf(List.of(Collections.singletonList(value)), heldElsewhere);
        var numbers = new BitSet();
        int[] next = {0};
        if (isShared.containsValue(true)) {
            Parts.visit(value, part -> {
                numbers.set(next[0]++, isIn(isShared, part));
                return true;
            });
        }
        return numbers;
    }

    /** {@return the parts that were shared, in a copy of the columns for which {@link #find} gave the marks} */
    public static List<Object> marked(List<Object> columns, Object marks) {
        List<Object> parts = new ArrayList<>();
        List<List<?>> lists = areNone(marks) ? List.of() : listsIn(columns);
        for (int row = 0; !lists.isEmpty() && row < lists.getFirst().size(); row++) {
            Object ofRow = marks instanceof long[] narrow ? narrow[row] : ((List<?>) marks).get(row);
            if (ofRow instanceof BitSet wide) {
                walk(lists, row, (part, number) -> wide.get(number) && parts.add(part));
            } else if (ofRow instanceof Long bits && bits != 0) {
                walk(lists, row, (part, number) -> (bits >>> Math.min(number, LAST_BIT) & 1) != 0 && parts.add(part));
            }
        }
        return parts;
    }

    /** Notes as shared those of some roots that lie in what is held elsewhere. */
    static void noteHeld(IdentityHashMap<Object, Boolean> isShared, List<?> heldElsewhere) {
        heldElsewhere.forEach(value -> Parts.visit(value, part -> {
            isShared.replace(Parts.rootOf(part), true);
            return true;
        }));
    }

    /** Says for the root of each part whether it is shared. */
    private static Map<Object, Boolean> sharingOf(List<List<?>> lists, List<?> heldElsewhere) {
        IdentityHashMap<Object, Boolean> isShared =
                new IdentityHashMap<>(lists.getFirst().size());
        Predicate<Object> enters = part -> {
            Object root = Parts.rootOf(part);
            if (!Parts.canChange(root) || isShared.putIfAbsent(root, false) == null) {
                return true;
            }
            isShared.put(root, true);
            // No mark covers what lies in an unmodifiable view, so that needs its own.
            return !Parts.canChange(part);
        };
        lists.forEach(list -> list.forEach(value -> Parts.visit(value, enters)));
        noteHeld(isShared, heldElsewhere);
        return isShared;
    }

    private static boolean isIn(Map<Object, Boolean> isShared, Object part) {
        return Parts.canChange(part) && isShared.getOrDefault(Parts.rootOf(part), false);
    }

    private static Object marksOf(List<List<?>> lists, Predicate<Object> isShared) {
        Object[] marks = new Object[lists.getFirst().size()];
        var bits = new BitSet();
        boolean hasAny = false;
        for (int row = 0; row < marks.length; row++) {
            bits.clear();
            walk(lists, row, (part, number) -> {
                bits.set(number, isShared.test(part));
                return bits.get(number);
            });
            hasAny |= !bits.isEmpty();
            marks[row] =
                    bits.length() > LAST_BIT ? bits.clone() : (Object) (bits.isEmpty() ? 0L : bits.toLongArray()[0]);
        }
        return hasAny ? Columns.of(marks) : new long[0];
    }

    private interface SharedTest {
        boolean isShared(Object part, int number);
    }

    private static void walk(List<List<?>> lists, int row, SharedTest test) {
        int[] next = {0};
        for (List<?> list : lists) {
            Parts.visit(list.get(row), part -> !test.isShared(part, next[0]++));
        }
    }

    /** Returns the columns and components that have parts, so rows of numbers and strings cost next to nothing. */
    private static List<List<?>> listsIn(List<Object> columns) {
        List<List<?>> lists = new ArrayList<>();
        for (Object column : columns) {
            if (column instanceof List<?> list && !list.stream().allMatch(Parts::haveNone)) {
                lists.add(list);
            } else if (column instanceof Object[] records) {
                lists.addAll(listsIn(List.of(records).subList(1, records.length)));
            }
        }
        return lists;
    }
}
