package idem.corpus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.regex.Pattern;

/** Static state that never changes after initialization. */
final class LookupTables {
    private LookupTables() {}

    public static final class ComputedArray extends Scenario {
        static final int[][] PASCAL = new int[6][6];

        static {
            for (int n = 0; n < 6; n++) {
                PASCAL[n][0] = 1;
                for (int k = 1; k <= n; k++) {
                    PASCAL[n][k] = PASCAL[n - 1][k - 1] + PASCAL[n - 1][k];
                }
            }
        }

        static int sum(int[] row) {
            return Arrays.stream(row).sum();
        }

        @Override
        public Object compute() {
            int[] row = PASCAL[5];
            int[][] scratch = new int[1][1];
            scratch[0][0] = pause(sum(row));
            return scratch[0][0] + row[2];
        }
    }

    public static final class CopiedBeforeChange extends Scenario {
        static final double[] WEIGHTS = {3, 1, 2};
        static final List<String> NAMES = Arrays.asList("b", "a");

        @Override
        public Object compute() {
            double[] sorted = WEIGHTS.clone();
            Arrays.sort(sorted);
            sorted[0] = pause(0);
            List<String> names = new ArrayList<>(NAMES);
            names.sort(null);
            return Arrays.toString(sorted) + Arrays.toString(WEIGHTS) + names;
        }
    }

    public static final class EnumWithLookup extends Scenario {
        enum Peril {
            WIND("w", 1, 2),
            FLOOD("f", 3);
            private static final Map<String, Peril> BY_CODE = new HashMap<>();

            static {
                Arrays.stream(values()).forEach(peril -> BY_CODE.put(peril.code, peril));
            }

            final String code;
            final int[] zones;

            Peril(String code, int... zones) {
                this.code = code;
                this.zones = zones;
            }
        }

        @Override
        public Object compute() {
            Peril peril = Peril.BY_CODE.get("f");
            Peril[] all = Peril.values();
            all[0] = peril;
            return switch (peril) {
                        case WIND -> 0;
                        case FLOOD -> pause(peril.zones[0]);
                    }
                    + Arrays.toString(all)
                    + Peril.valueOf("WIND");
        }
    }

    public static final class EnumWithBehaviour extends Scenario {
        enum Step {
            DOUBLE(n -> n * 2),
            NEGATE(n -> -n) {
                @Override
                public String toString() {
                    return "minus";
                }
            };
            final IntUnaryOperator operator;

            Step(IntUnaryOperator operator) {
                this.operator = operator;
            }
        }

        @Override
        public Object compute() {
            return Step.NEGATE.operator.applyAsInt(pause(Step.DOUBLE.operator.applyAsInt(4))) + " " + Step.NEGATE;
        }
    }

    public static final class NestedCollections extends Scenario {
        static final Map<String, List<Integer>> ZONES =
                new TreeMap<>(Map.of("north", List.of(1, 2), "south", List.of(3)));

        @Override
        public Object compute() {
            Map<String, List<Integer>> mine = new TreeMap<>();
            for (Map.Entry<String, List<Integer>> zone : ZONES.entrySet()) {
                for (int cell : zone.getValue()) {
                    mine.computeIfAbsent(zone.getKey(), _ -> new ArrayList<>()).add(pause(cell));
                }
            }
            return mine;
        }
    }

    public static final class SharedComparator extends Scenario {
        static final class Order {
            int amount;

            Order(int amount) {
                this.amount = amount;
            }
        }

        static final Comparator<Order> LARGEST_FIRST =
                Comparator.<Order>comparingInt(order -> order.amount).reversed();
        static final Pattern COMMA = Pattern.compile(",");

        @Override
        public Object compute() {
            List<Order> orders = new ArrayList<>(COMMA.splitAsStream("1,3,2")
                    .map(text -> new Order(Integer.parseInt(text)))
                    .toList());
            orders.sort(LARGEST_FIRST);
            orders.getFirst().amount += pause(10);
            return orders.getFirst().amount;
        }
    }

    public static final class Sentinels extends Scenario {
        record Point(int x, int y) {}

        static final Object NONE = new Object();
        static final Point ORIGIN = new Point(0, 0);

        @Override
        public Object compute() {
            List<Object> held = new ArrayList<>(List.of(NONE, ORIGIN, new int[1]));
            ((int[]) held.get(2))[0] = pause(1);
            return (held.get(0) == NONE) + " " + (held.get(1) == ORIGIN);
        }
    }

    public static final class UnusedLibraryCode extends Scenario {
        static final class Library {
            static int calls;

            static int square(int n) {
                return n * n;
            }

            static void main() {
                System.out.println(System.nanoTime() + calls++);
            }
        }

        @Override
        public Object compute() {
            return Library.square(pause(3));
        }
    }
}
