package idem.api.spi;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes the copies that a reducer gets, and follows their {@link Parts} into its totals. Only {@link idem.api.data} may call it.
 *
 * <p><em>Pairs</em> are a list with a part, its copy, another part, and so on. A part that is kept itself is paired with itself.
 */
public final class Copies {
    /** The large parts within the first so many of some watched ones. No checkpoint has it, so it is made again when it is missed. */
    static final class Index {
        private final List<?> watched;
        private final Set<Object> large = Parts.newSet();
        private int count;

        private Index(List<?> watched) {
            this.watched = watched;
        }

        private boolean has(Object part) {
            for (; count < watched.size(); count++) {
                Parts.visit(watched.get(count), each -> !Parts.isLarge(each) || large.add(each));
            }
            return large.contains(part);
        }
    }

    private static final int SHORT_ROW_BYTES = 256;

    /** A part whose copies have taken less is not worth keeping for the rest of a task. */
    private static final long LEAST_COMMON_BYTES = 64 << 10;

    private Copies() {}

    /** {@return a value's large parts that lie in what is {@code watched}, but for those in a map, a set or a long list} That list may only grow. */
    public static List<Object> largeAndWatched(@Nullable Object value, List<?> watched) {
        List<Object> found = new ArrayList<>();
        Parts.visit(value, part -> {
            if (Parts.isLarge(part)) {
                if (indexOf(watched).has(part)) {
                    found.add(part);
                    return false;
                }
                return Parts.isAShortRow(part);
            }
            return false;
        });
        return found;
    }

    @SuppressWarnings("ReferenceEquality")
    private static Index indexOf(List<?> watched) {
        Activity activity = Activity.current();
        Index index = activity.watchedParts;
        if (index == null || index.watched != watched) {
            index = new Index(watched);
            activity.watchedParts = index;
        }
        return index;
    }

    /** Lets go of what {@link #largeAndWatched} has noted. */
    public static void forgetWatched() {
        Activity.current().watchedParts = null;
    }

    /** {@return a copy of a value that shares only some {@code spared} parts with it} It adds to the {@code pairs}. */
    @SuppressWarnings("NullAway") // An element may be null, whatever its type.
    public static Object of(Object value, List<Object> spared, List<Object> pairs) {
        if (spared.isEmpty()) {
            Object copy = Columns.copy(value);
            pair(value, copy, pairs);
            return copy;
        } else if (Parts.haveNone(value) || Parts.holds(spared, value)) {
            return value;
        } else if (value instanceof Optional<?> optional) {
            return optional.map(content -> of(content, spared, pairs));
        } else if (value instanceof Record record) {
            Object[] components = Columns.components(record);
            for (int at = 0; at < components.length; at++) {
                components[at] = of(components[at], spared, pairs);
            }
            return Columns.withComponents(record, components);
        } else if (Parts.isAShortRow(value) && Parts.isLarge(value)) {
            return ofRow(value, spared, pairs);
        }
        return of(value, List.of(), pairs);
    }

    /** A copy of any list is an {@code ArrayList}. */
    private static Object ofRow(Object row, List<Object> spared, List<Object> pairs) {
        Object[] members = row instanceof Object[] array ? array.clone() : ((List<?>) row).toArray();
        for (int at = 0; at < members.length; at++) {
            members[at] = of(members[at], spared, pairs);
        }
        Object copy = row instanceof Object[] ? members : new ArrayList<>(Arrays.asList(members));
        if (Parts.canChange(row)) {
            pairs.add(row);
            pairs.add(copy);
        }
        return copy;
    }

    /** Adds a pair for each part of a value that is large, or whose members can change. */
    public static void pair(@Nullable Object value, @Nullable Object copy, List<Object> pairs) {
        if (Parts.haveNone(value)) {
            return;
        }
        List<Object> parts = new ArrayList<>(1);
        Parts.visit(value, parts::add);
        int[] next = {0};
        Parts.visit(copy, its -> {
            Object part = parts.get(next[0]++);
            if (Parts.canChange(Parts.rootOf(part)) || Parts.isLarge(part)) {
                pairs.add(part);
                pairs.add(its);
            }
            return true;
        });
    }

    /** {@return about how many bytes the copies take, among the pairs from an index on} The members of a short row have their own pairs. */
    public static long weight(List<Object> pairs, int from) {
        long bytes = 0;
        for (int at = from; at < pairs.size(); at += 2) {
            bytes += Parts.isAShortRow(pairs.get(at)) ? SHORT_ROW_BYTES : Columns.weight(pairs.get(at));
        }
        return bytes;
    }

    /** Adds to {@code changed} the parts that differ from their copies, among the pairs from an index on. */
    public static void findChanged(List<Object> pairs, int from, List<Object> changed) {
        for (int at = from; at < pairs.size(); at += 2) {
            if (differ(pairs.get(at), pairs.get(at + 1))) {
                changed.add(pairs.get(at));
            }
        }
    }

    /**
     * Leaves only the pairs whose copies are unchanged and among the {@code totals}, and pairs a copy of a copy with the first original.
     *
     * @param shared the originals that were copied twice or lie in what is {@code watched}. It is brought up to date.
     * @param changed originals of which a copy has been changed. Only the shared ones are left.
     * @return the large originals that have often been copied, that nothing has changed, and that are not yet watched
     */
    @SuppressWarnings("ReferenceEquality")
    public static List<Object> settle(
            List<Object> pairs, List<Object> shared, List<Object> changed, List<?> totals, List<?> watched) {
        var isShared = new IdentityHashMap<Object, Boolean>(pairs.size() / 2);
        shared.forEach(original -> isShared.put(Parts.rootOf(original), true));
        var originals = new IdentityHashMap<Object, Object>(pairs.size() / 2);
        Set<Object> copiedAgain = Parts.newSet();
        for (int at = 0; at < pairs.size(); at += 2) {
            Object part = pairs.get(at);
            Object original = originals.getOrDefault(part, part);
            if (original == part || !copiedAgain.add(part)) {
                isShared.merge(Parts.rootOf(original), false, (_, _) -> true);
            }
            pairs.set(at, original);
            originals.put(pairs.get(at + 1), original);
        }
        List<Object> common = commonAndLarge(pairs, isShared, watched);
        Aliases.noteHeld(isShared, watched);
        changed.removeIf(original -> !isShared.getOrDefault(Parts.rootOf(original), false));
        Set<Object> live = Parts.newSet();
        totals.forEach(total -> Parts.visit(total, live::add));
        shared.clear();
        int kept = 0;
        for (int at = 0; at < pairs.size(); at += 2) {
            Object original = pairs.get(at);
            Object copy = pairs.get(at + 1);
            if (live.contains(copy) && !differ(original, copy)) {
                pairs.set(kept++, original);
                pairs.set(kept++, copy);
                if (isShared.getOrDefault(Parts.rootOf(original), false)) {
                    shared.add(original);
                }
            }
        }
        pairs.subList(kept, pairs.size()).clear();
        return common;
    }

    private static List<Object> commonAndLarge(
            List<Object> pairs, IdentityHashMap<Object, Boolean> isShared, List<?> watched) {
        List<Object> common = new ArrayList<>();
        var counts = new IdentityHashMap<Object, Integer>();
        for (int at = 0; at < pairs.size(); at += 2) {
            Object original = pairs.get(at);
            if (isShared.getOrDefault(Parts.rootOf(original), false)
                    && Parts.isLarge(original)
                    && !indexOf(watched).has(original)
                    && counts.merge(original, 1, Integer::sum) == 1) {
                common.add(original);
            }
        }
        common.removeIf(part -> counts.getOrDefault(part, 0) * Columns.weight(part) < LEAST_COMMON_BYTES);
        Set<Object> unchanged = Parts.setOf(common);
        for (int at = 0; at < pairs.size() && !unchanged.isEmpty(); at += 2) {
            if (unchanged.contains(pairs.get(at)) && differ(pairs.get(at), pairs.get(at + 1))) {
                unchanged.remove(pairs.get(at));
            }
        }
        common.removeIf(part -> !unchanged.contains(part));
        return common;
    }

    /** {@return the copies of some originals, or of all if those are null} */
    public static List<Object> in(List<Object> pairs, @Nullable List<Object> originals) {
        Set<Object> wanted = originals == null ? null : Parts.setOf(originals);
        List<Object> copies = new ArrayList<>();
        for (int at = 0; at < pairs.size(); at += 2) {
            if (wanted == null || wanted.contains(pairs.get(at))) {
                copies.add(pairs.get(at + 1));
            }
        }
        return copies;
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean differ(Object part, Object copy) {
        if (part == copy) {
            return false;
        } else if (!Parts.isAShortRow(part) || !Parts.isAShortRow(copy) || !Parts.isLarge(part)) {
            return Fingerprints.of(part) != Fingerprints.of(copy);
        }
        return membersDiffer(part, copy);
    }

    /** Goes into no member that the two have in common. */
    @SuppressWarnings("ReferenceEquality")
    private static boolean membersDiffer(@Nullable Object one, @Nullable Object other) {
        if (one == other) {
            return false;
        } else if (one == null || other == null || !isTakenApart(one) || !isTakenApart(other)) {
            return Fingerprints.of(one) != Fingerprints.of(other);
        }
        Iterator<?> mine = Parts.membersOf(one, Parts.kindOf(one)).iterator();
        Iterator<?> its = Parts.membersOf(other, Parts.kindOf(other)).iterator();
        while (mine.hasNext() && its.hasNext()) {
            if (membersDiffer(mine.next(), its.next())) {
                return true;
            }
        }
        return mine.hasNext() || its.hasNext();
    }

    private static boolean isTakenApart(Object value) {
        Parts.Kind kind = Parts.kindOf(value);
        return kind == Parts.Kind.RECORD || kind == Parts.Kind.OPTIONAL || Parts.isAShortRow(value);
    }
}
