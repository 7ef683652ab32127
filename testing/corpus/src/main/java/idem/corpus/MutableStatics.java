package idem.corpus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Ways for active objects in one process to share a change. */
final class MutableStatics {
    private MutableStatics() {}

    @Refused("static-state")
    public static final class Counter extends Scenario {
        static int count;

        @Override
        public Object compute() {
            return count++;
        }
    }

    @Refused("static-state")
    public static final class LazySingleton extends Scenario {
        static List<String> instance;

        @Override
        public Object compute() {
            if (instance == null) {
                instance = new ArrayList<>();
            }
            return instance;
        }
    }

    @Refused("static-state")
    public static final class ArrayElement extends Scenario {
        static final int[] COUNTS = new int[1];

        @Override
        public Object compute() {
            return COUNTS[0]++;
        }
    }

    @Refused("static-state")
    public static final class RowThroughAField extends Scenario {
        static final double[][] TABLE = new double[2][2];
        private double[] row;

        static void bump(double[] cells) {
            cells[0]++;
        }

        @Override
        public Object compute() {
            row = TABLE[1];
            bump(row);
            return row[0];
        }
    }

    @Refused("static-state")
    public static final class ArrayThroughAList extends Scenario {
        static final int[] COUNTS = new int[1];

        @Override
        public Object compute() {
            List<int[]> held = new ArrayList<>();
            held.add(COUNTS);
            held.forEach(counts -> counts[0]++);
            return COUNTS[0];
        }
    }

    @Refused("static-state")
    public static final class SortedInPlace extends Scenario {
        static final String[] NAMES = {"b", "a"};

        @Override
        public Object compute() {
            Arrays.asList(NAMES).sort(null);
            return NAMES[0];
        }
    }

    @Refused("static-state")
    public static final class CopiedInto extends Scenario {
        static final long[] SCRATCH = new long[1];

        @Override
        public Object compute() {
            System.arraycopy(new long[] {1}, 0, SCRATCH, 0, 1);
            return SCRATCH[0];
        }
    }

    @Refused("static-state")
    public static final class Cache extends Scenario {
        static final Map<Integer, Integer> CACHE = new HashMap<>();

        @Override
        public Object compute() {
            return CACHE.computeIfAbsent(1, key -> key);
        }
    }

    @Refused("static-state")
    public static final class EntryOfAMap extends Scenario {
        static final Map<String, Integer> LIMITS = new TreeMap<>(Map.of("a", 1));

        @Override
        public Object compute() {
            for (Map.Entry<String, Integer> limit : LIMITS.entrySet()) {
                limit.setValue(2);
            }
            return LIMITS;
        }
    }

    @Refused("static-state")
    public static final class InsideAnImmutableList extends Scenario {
        static final List<StringBuilder> LOGS = List.of(new StringBuilder());

        @Override
        public Object compute() {
            return LOGS.stream().map(log -> log.append('x')).toList();
        }
    }

    @Refused("static-state")
    public static final class ShallowCopy extends Scenario {
        static final int[][] GRID = new int[1][1];

        @Override
        public Object compute() {
            return GRID.clone()[0][0]++;
        }
    }

    @Refused("static-state")
    public static final class SharedRandom extends Scenario {
        static final Random RANDOM = new Random(1);

        @Override
        public Object compute() {
            return RANDOM.nextInt();
        }
    }

    @Refused("static-state")
    public static final class EnumField extends Scenario {
        enum Tally {
            ONLY;
            int count;
        }

        @Override
        public Object compute() {
            return Tally.ONLY.count++;
        }
    }

    @Refused("static-state")
    public static final class EnumCollection extends Scenario {
        enum Log {
            ONLY;
            final List<String> lines = new ArrayList<>();
        }

        @Override
        public Object compute() {
            return Log.ONLY.lines.add("line");
        }
    }

    @Refused("static-state")
    public static final class Singleton extends Scenario {
        static final class Registry {
            static final Registry ONLY = new Registry();
            private int next;

            int take() {
                return next++;
            }
        }

        @Override
        public Object compute() {
            return Registry.ONLY.take();
        }
    }

    @Refused("static-state")
    public static final class CapturedByALambda extends Scenario {
        static final Supplier<Integer> NEXT = counter();

        static Supplier<Integer> counter() {
            int[] count = {0};
            return () -> count[0]++;
        }

        @Override
        public Object compute() {
            return Stream.generate(NEXT).limit(2).toList();
        }
    }

    @Refused("static-state")
    public static final class HiddenInAComparator extends Scenario {
        static final Comparator<String> COUNTING = counting(new AtomicInteger());

        static Comparator<String> counting(AtomicInteger calls) {
            return Comparator.comparingInt(_ -> calls.incrementAndGet());
        }

        @Override
        public Object compute() {
            return COUNTING.compare("a", "b");
        }
    }

    @Refused("static-state")
    public static final class CollectedInto extends Scenario {
        static final List<Integer> ALL = new ArrayList<>();

        @Override
        public Object compute() {
            return Stream.of(1).collect(Collectors.toCollection(() -> ALL));
        }
    }

    @Refused("static-state")
    public static final class TypedAsObject extends Scenario {
        static final Object HIDDEN = new int[1];

        @Override
        public Object compute() {
            return ((int[]) HIDDEN)[0]++;
        }
    }

    @Refused("static-state")
    public static final class AccessOrder extends Scenario {
        static final Map<Integer, Integer> RECENT = new LinkedHashMap<>(4, 1, true);

        @Override
        public Object compute() {
            return RECENT.get(1);
        }
    }
}
