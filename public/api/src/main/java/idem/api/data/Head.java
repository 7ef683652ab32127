package idem.api.data;

import idem.api.spi.Columns;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** How a stage's tasks make elements out of the rows that they are given. */
enum Head {
    /** Records of a table. */
    TABLE,
    /** The wiring's own elements. */
    LIST,
    /** A {@link CoGroup} for each key. */
    GROUP,
    /** A {@link Keyed} for each key, with its total. */
    REDUCE,
    /** A {@link Keyed} of a left and a right element, for each pair with one key. */
    JOIN,
    /** The same with an {@link Optional} on the right, which is empty if nothing matches. */
    LEFT_JOIN,
    /** It has no tasks. Rows that are to be sorted are held here, block by block, until all their keys have been sampled. */
    SAMPLE,
    SORT,
    SORT_DESCENDING;

    /** Hears of a key's right elements in a join, and how many left ones they match, before any pair is made of them. */
    interface Matching {
        void begins(List<Object> matches, int lefts);
    }

    /** Rows become objects about so many at a time. Those die young, and are in no checkpoint. */
    private static final int WINDOW_ROWS = 1 << 10;

    boolean isJoin() {
        return this == JOIN || this == LEFT_JOIN;
    }

    boolean isSort() {
        return this == SORT || this == SORT_DESCENDING;
    }

    boolean isHashed() {
        return this == GROUP || this == REDUCE || isJoin();
    }

    /** Takes rows that are sorted by place, if they are hashed. Only two datasets that meet have any on the {@code right}. */
    void feed(Rows left, Rows right, Sink sink, @Nullable Matching matching) {
        for (int from = 0, rightFrom = 0; from < left.count() || rightFrom < right.count(); ) {
            int to = isSort() ? left.count() : Math.min(left.count(), from + WINDOW_ROWS);
            int rightTo = 0;
            if (isHashed()) {
                int last = Math.min(left.placeOrMost(from + WINDOW_ROWS), right.placeOrMost(rightFrom + WINDOW_ROWS));
                to = left.after(from, left.count(), last);
                rightTo = right.after(rightFrom, right.count(), last);
            }
            feedWindow(left.slice(from, to), right.slice(rightFrom, rightTo), sink, matching);
            from = to;
            rightFrom = rightTo;
        }
    }

    private void feedWindow(Rows left, Rows right, Sink sink, @Nullable Matching matching) {
        Object[] values = this == TABLE ? Columns.construct(left.values()) : Columns.values(left.values());
        Object[] keys = Columns.values(left.keys());
        if (this == GROUP || isJoin()) {
            feedGroups(new Side(left.places(), keys, values), Side.of(right), sink, matching);
        } else if (isSort()) {
            feedSorted(keys, values, sink);
        } else {
            for (int row = 0; row < values.length; row++) {
                sink.accept(keys.length == 0 ? values[row] : new Keyed<>(keys[row], values[row]));
            }
        }
    }

    private void feedSorted(Object[] keys, Object[] values, Sink sink) {
        Keyed<?, ?>[] rows = new Keyed<?, ?>[values.length];
        for (int row = 0; row < rows.length; row++) {
            rows[row] = new Keyed<>(keys[row], values[row]);
        }
        Arrays.sort(
                rows,
                (first, second) -> this == SORT
                        ? Keys.compare(first.key(), second.key())
                        : Keys.compare(second.key(), first.key()));
        for (Keyed<?, ?> row : rows) {
            sink.accept(row.value());
        }
    }

    /** Goes from hash to hash. Keys that share one come in the order of their first rows. */
    private void feedGroups(Side left, Side right, Sink sink, @Nullable Matching matching) {
        while (left.hasMore() || right.hasMore()) {
            int place = !right.hasMore()
                    ? left.place()
                    : !left.hasMore() ? right.place() : Math.min(left.place(), right.place());
            if (isJoin() && right.hasOneKeyAt(place)) {
                feedMatches(left, right, place, sink, matching);
                continue;
            }
            Map<Object, CoGroup<Object, Object, Object>> groups = new LinkedHashMap<>(2);
            int firstLeft = left.next;
            left.moveInto(groups, place, true);
            right.moveInto(groups, place, false);
            if (isJoin()) {
                if (matching != null) {
                    for (CoGroup<Object, Object, Object> group : groups.values()) {
                        matching.begins(group.right(), group.left().size());
                    }
                }
                for (int row = firstLeft; row < left.next; row++) {
                    feedPairs(
                            left.values[row],
                            Objects.requireNonNull(groups.get(left.keys[row])).right(),
                            sink);
                }
            } else {
                for (Object group : groups.values()) {
                    sink.accept(group);
                }
            }
        }
    }

    /** Nearly every hash has one key at most, and then needs no map. */
    private void feedMatches(Side left, Side right, int place, Sink sink, @Nullable Matching matching) {
        int first = right.next;
        right.skip(place);
        if (left.isAt(place)) {
            List<Object> matches = Arrays.asList(right.values).subList(first, right.next);
            if (matching != null && !matches.isEmpty()) {
                matching.begins(matches, left.countAt(place, right.keys[first]));
            }
            for (; left.isAt(place); left.next++) {
                boolean isMatch = !matches.isEmpty() && Objects.equals(left.keys[left.next], right.keys[first]);
                feedPairs(left.values[left.next], isMatch ? matches : List.of(), sink);
            }
        }
    }

    private void feedPairs(Object left, List<Object> matches, Sink sink) {
        if (matches.isEmpty() && this == LEFT_JOIN) {
            sink.accept(new Keyed<>(left, Optional.empty()));
        }
        for (int at = 0; at < matches.size(); at++) {
            Object match = matches.get(at);
            sink.accept(new Keyed<>(left, this == JOIN ? match : Optional.ofNullable(match)));
        }
    }

    private static final class Side {
        final int[] places;
        final Object[] keys;
        final Object[] values;
        int next;

        Side(int[] places, Object[] keys, Object[] values) {
            this.places = places;
            this.keys = keys;
            this.values = values;
        }

        static Side of(Rows rows) {
            return new Side(rows.places(), Columns.values(rows.keys()), Columns.values(rows.values()));
        }

        boolean hasMore() {
            return next < places.length;
        }

        int place() {
            return places[next];
        }

        boolean isAt(int place) {
            return hasMore() && place() == place;
        }

        void skip(int place) {
            while (isAt(place)) {
                next++;
            }
        }

        int countAt(int place, Object key) {
            int count = 0;
            for (int row = next; row < places.length && places[row] == place; row++) {
                count += Objects.equals(keys[row], key) ? 1 : 0;
            }
            return count;
        }

        /** Also holds if it has none. */
        boolean hasOneKeyAt(int place) {
            for (int row = next + 1; row < places.length && places[row] == place; row++) {
                if (!Objects.equals(keys[row], keys[next])) {
                    return false;
                }
            }
            return true;
        }

        void moveInto(Map<Object, CoGroup<Object, Object, Object>> groups, int place, boolean isLeft) {
            CoGroup<Object, Object, Object> group = null;
            for (; isAt(place); next++) {
                Object key = keys[next];
                if (group == null || !Objects.equals(group.key(), key)) {
                    group = groups.get(key);
                }
                if (group == null) {
                    group = new CoGroup<>(key, new ArrayList<>(), new ArrayList<>());
                    groups.put(key, group);
                }
                (isLeft ? group.left() : group.right()).add(values[next]);
            }
        }
    }
}
