package idem.api.spi;

import java.util.ArrayList;
import java.util.IdentityHashMap;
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

    private Copies() {}

    /** {@return the large ones among a value's outermost parts that lie in what is {@code watched}} That list may only grow. */
    @SuppressWarnings("ReferenceEquality")
    public static List<Object> largeAndWatched(@Nullable Object value, List<?> watched) {
        List<Object> found = new ArrayList<>();
        Parts.visit(value, part -> {
            if (Parts.isLarge(part)) {
                Activity activity = Activity.current();
                Index index = activity.watchedParts;
                if (index == null || index.watched != watched) {
                    index = new Index(watched);
                    activity.watchedParts = index;
                }
                if (index.has(part)) {
                    found.add(part);
                }
            }
            return false;
        });
        return found;
    }

    /** Lets go of what {@link #largeAndWatched} has noted. */
    public static void forgetWatched() {
        Activity.current().watchedParts = null;
    }

    /** {@return a copy of a value that shares only some {@code spared} outermost parts with it} It adds to the {@code pairs}. */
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
        }
        return of(value, List.of(), pairs);
    }

    /** Adds a pair for each part of a value that can change. */
    public static void pair(@Nullable Object value, @Nullable Object copy, List<Object> pairs) {
        if (Parts.haveNone(value)) {
            return;
        }
        List<Object> parts = new ArrayList<>(1);
        Parts.visit(value, parts::add);
        int[] next = {0};
        Parts.visit(copy, its -> {
            Object part = parts.get(next[0]++);
            if (Parts.canChange(part)) {
                pairs.add(part);
                pairs.add(its);
            }
            return true;
        });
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
     */
    @SuppressWarnings("ReferenceEquality")
    public static void settle(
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
        return part != copy && Fingerprints.of(part) != Fingerprints.of(copy);
    }
}
