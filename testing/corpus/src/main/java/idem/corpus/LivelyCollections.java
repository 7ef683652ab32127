package idem.corpus;

import idem.api.Future;
import idem.api.Merged;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Collections that run the program's code while they are being sent, as a view of a tree does its comparator. */
final class LivelyCollections {
    private LivelyCollections() {}

    interface Desk extends Merged {
        Future<String> set(int key, Set<Integer> numbers, String after);

        Future<String> maps(int key, Map<Integer, Integer>[] numbers);
    }

    static final class Clerk implements Desk {
        @Override
        public Future<String> set(int key, Set<Integer> numbers, String after) {
            return Future.of(numbers + after);
        }

        @Override
        public Future<String> maps(int key, Map<Integer, Integer>[] numbers) {
            return Future.of(List.of(numbers).toString());
        }
    }

    /**
     * {@return a view of the keys below 6 in a tree whose comparator runs {@code onCompare} once the view is made} Such a
     * comparator can't travel, so the view shows only the entries.
     */
    static Map<Integer, Integer> head(Supplier<Boolean> onCompare) {
        boolean[] armed = {false};
        var tree = new TreeMap<Integer, Integer>((a, b) -> armed[0] && onCompare.get() ? b - a : a - b);
        IntStream.range(0, 10).forEach(i -> tree.put(i, i));
        SortedMap<Integer, Integer> head = tree.headMap(6);
        armed[0] = true;
        return Collections.unmodifiableMap(new AbstractMap<>() {
            @Override
            public Set<Entry<Integer, Integer>> entrySet() {
                return head.entrySet();
            }
        });
    }

    static Set<Integer> claiming(int size) {
        return Collections.unmodifiableSet(new AbstractSet<>() {
            @Override
            public int size() {
                return size;
            }

            @Override
            public Iterator<Integer> iterator() {
                return List.of(1, 2, 3).iterator();
            }
        });
    }

    @SuppressWarnings({"unchecked", "rawtypes"})
    static Map<Integer, Integer>[] only(Map<Integer, Integer> map) {
        return new Map[] {map};
    }

    /** Notes how each call ends, and publishes the notes. */
    abstract static class Errands implements Program {
        private final List<Object> notes = new ArrayList<>();

        void inTheWiring(Desk desk) {}

        void inTheObject(Desk desk, Desk other) {}

        final void note(Supplier<Object> call) {
            try {
                notes.add(call.get());
            } catch (RuntimeException e) {
                notes.add(e.getMessage());
            }
        }

        @Override
        public final void wire(Wiring wiring) {
            Desk desk = wiring.create("desk", Desk.class, new Clerk());
            Desk other = wiring.create("other", Desk.class, new Clerk());
            Publisher results = wiring.publisher("notes");
            inTheWiring(desk);
            wiring.create("runner", Runnable.class, () -> {
                        inTheObject(desk, other);
                        desk.close();
                        other.close();
                        StringBuilder text = new StringBuilder();
                        for (Object note : notes) {
                            text.append(note instanceof Future<?> future ? future.get() : note)
                                    .append("; ");
                        }
                        results.publish("notes", text.toString());
                    })
                    .run();
        }

        final void sendMiscounted(Desk desk) {
            for (int size : new int[] {3, 2, 4, -1}) {
                note(() -> desk.set(0, claiming(size), "!"));
            }
            for (int honestCalls = 0; honestCalls < 20; honestCalls++) {
                int[] left = {honestCalls};
                note(() -> desk.maps(0, only(head(() -> left[0]-- <= 0))));
            }
        }
    }

    @Ends("[1, 2, 3]!; a collection's size() differs")
    public static final class Miscounted extends Errands {
        @Override
        void inTheObject(Desk desk, Desk other) {
            sendMiscounted(desk);
        }
    }

    @Ends("[1, 2, 3]!; a collection's size() differs")
    public static final class MiscountedInTheWiring extends Errands {
        @Override
        void inTheWiring(Desk desk) {
            sendMiscounted(desk);
        }
    }

    @Ends("notes = [0, 1, 2, 3, 4, 5]!; [{1=2}]; ")
    public static final class ComparatorNeedsTheWiring extends Errands {
        private static final class Token {}

        @Override
        @SuppressWarnings({"unchecked", "rawtypes"})
        void inTheWiring(Desk desk) {
            note(() -> desk.set(0, head(() -> new Token().hashCode() < 0).keySet(), "!"));
            note(() -> desk.maps(0, new HashMap[] {new HashMap<>(Map.of(1, 2))}));
            note(() -> new Token().hashCode());
        }
    }

    @Ends("[0, 1, 2, 3, 4, 5]outer")
    public static final class ComparatorCallsAnotherObject extends Errands {
        @Override
        void inTheObject(Desk desk, Desk other) {
            Supplier<Boolean> calling = () -> {
                note(() -> other.set(0, Set.of(), "inner"));
                return false;
            };
            note(() -> desk.set(0, head(calling).keySet(), "outer"));
            note(() -> desk.set(0, head(calling).keySet(), "named").toString());
        }
    }

    @Ends("only values can travel between active objects; [0, 1, 2, 3, 4, 5]outer; []next")
    public static final class ComparatorCallsTheReceiver extends Errands {
        @Override
        void inTheObject(Desk desk, Desk other) {
            Supplier<Boolean> calling = () -> {
                note(() -> desk.set(9, Set.of(), "inner"));
                note(() -> {
                    desk.mark(8);
                    return "marked";
                });
                note(() -> {
                    desk.close();
                    return "closed";
                });
                return false;
            };
            note(() -> desk.set(1, head(calling).keySet(), "outer"));
            note(() -> desk.set(2, Set.of(), "next"));
            note(() -> desk.set(1, Set.of(), "late"));
        }
    }
}
