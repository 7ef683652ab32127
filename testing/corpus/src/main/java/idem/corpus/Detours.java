package idem.corpus;

import java.io.Serializable;
import java.time.DateTimeException;
import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Changes to static state that go by way of the JDK's own code, or of its less obvious types. */
public final class Detours {
    private Detours() {}

    @Refused("static-state")
    public static final class KeyShownToAnOverride extends Scenario {
        static final int[] CALLS = {0};

        @Override
        public Object compute() {
            Map<Object, Object> map = new HashMap<>() {
                @Override
                public boolean containsKey(Object key) {
                    return ((int[]) key)[0]++ == 0;
                }
            };
            return map.keySet().contains(CALLS);
        }
    }

    @Refused("static-state")
    public static final class ListShownToAnOverride extends Scenario {
        static final List<Integer> LEFT = new ArrayList<>(List.of(1, 2));

        @Override
        public Object compute() {
            List<Integer> taker = new LinkedList<>() {
                @Override
                public boolean addAll(int index, Collection<? extends Integer> others) {
                    return others.remove(1);
                }
            };
            return taker.addAll(LEFT);
        }
    }

    @Refused("static-state")
    public static final class ArraySortedInPlace extends Scenario {
        static final Object[] ORDER = {2, 1};

        @Override
        public Object compute() {
            Object first = ORDER[0];
            List<Object> list = new AbstractList<>() {
                @Override
                public Object get(int index) {
                    return index;
                }

                @Override
                public Object set(int index, Object element) {
                    return index;
                }

                @Override
                public int size() {
                    return 2;
                }

                @Override
                public Object[] toArray() {
                    return ORDER;
                }
            };
            list.sort(null);
            return first;
        }
    }

    @Refused("static-state")
    public static final class EntryLentToAMap extends Scenario {
        static final Map.Entry<String, Integer> CALLS = new AbstractMap.SimpleEntry<>("calls", 0);

        @Override
        public Object compute() {
            Map<String, Integer> map = new AbstractMap<>() {
                @Override
                public Set<Map.Entry<String, Integer>> entrySet() {
                    return Set.of(CALLS);
                }
            };
            map.replaceAll((_, calls) -> calls + 1);
            return CALLS.getValue();
        }
    }

    @Refused("static-state")
    public static final class GeneratorBehindAMarker extends Scenario {
        static final Serializable DICE = new Random(1);

        @Override
        public Object compute() {
            return ((RandomGenerator) DICE).nextInt();
        }
    }

    @Refused("static-state")
    public static final class ExceptionAmongValues extends Scenario {
        @SuppressWarnings("StaticAssignmentOfThrowable")
        static final DateTimeException LATE = new DateTimeException("late");

        @Override
        public Object compute() {
            LATE.addSuppressed(new IllegalStateException());
            return LATE.getSuppressed().length;
        }
    }
}
