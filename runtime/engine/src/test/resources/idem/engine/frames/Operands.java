package programs;

import idem.engine.frames.Probe;
import java.util.AbstractMap.SimpleEntry;
import java.util.Arrays;
import java.util.List;
import programs.far.Far;

/** Awkward values in locals and on the stack at a suspension. */
class Operands {
    record Pair(Object left, long middle, Object right) {}

    static class Loud {
        static {
            Operands.initialized = true;
        }

        Loud(Object first, double second) {}
    }

    static boolean initialized;

    static <T> T get(Probe p, T value) {
        return p.later(value).get();
    }

    static long wide(Probe p, long x) { return get(p, x) + 1; }
    static double real(Probe p, double x) { return get(p, x); }
    static float single(Probe p, float x) { return get(p, x); }
    static boolean truth(Probe p) { return get(p, true); }
    static char letter(Probe p) { return get(p, '\uffee'); }
    static byte tiny(Probe p) { return get(p, (byte) -3); }
    static short little(Probe p) { return get(p, (short) -300); }
    static int[][] grid(Probe p) { return new int[get(p, 2)][get(p, 3)]; }

    static class EveryResultType implements Case {
        public Object run(Probe p) throws Exception {
            return List.of(wide(p, 1L << 50), real(p, -0.0), single(p, 1.5f), truth(p), letter(p), tiny(p), little(p),
                    Arrays.deepToString(grid(p)));
        }
    }

    static class WideOperands implements Case {
        public Object run(Probe p) throws Exception {
            long a = -5;
            double b = 0.1;
            float c = -2.5f;
            int d = -7;
            return a * (b + c * (d - wide(p, a) / real(p, b))) + (a + p.later(3L).get()) * c + d;
        }
    }

    static class NanPayloads implements Case {
        public Object run(Probe p) throws Exception {
            double d = Double.longBitsToDouble(0x7ff8000000abcdefL);
            float f = Float.intBitsToFloat(0xffc01234);
            get(p, 0);
            return Double.doubleToRawLongBits(real(p, d)) + " " + Float.floatToRawIntBits(f);
        }
    }

    static class CompoundAssignments implements Case {
        public Object run(Probe p) throws Exception {
            long[] cells = {1, 2};
            String[][] names = {{"a"}};
            cells[get(p, 1)] += cells[0]++ * wide(p, 4);
            names[0][get(p, 0)] += get(p, "b");
            return Arrays.toString(cells) + names[0][0];
        }
    }

    static class NestedNew implements Case {
        public Object run(Probe p) throws Exception {
            return new Pair(new Pair(get(p, "a"), wide(p, 2), new Object[] {get(p, 1)}.length), wide(p, 3),
                    new StringBuilder(p.later("x").get()).append(new Pair(null, 0, get(p, "y"))));
        }
    }

    static class NewAroundABranch implements Case {
        public Object run(Probe p) throws Exception {
            return new Pair(truth(p) ? new Pair(1, wide(p, 2), null) : null, truth(p) ? 1 : wide(p, 2), null);
        }
    }

    static class NewAroundATry implements Case {
        public Object run(Probe p) throws Exception {
            return new SimpleEntry<Object, Object>("left", switch (get(p, 1)) {
                case 1 -> {
                    try {
                        yield 1 / get(p, 0);
                    } catch (ArithmeticException e) {
                        yield get(p, "caught");
                    }
                }
                default -> "other";
            });
        }
    }

    static class NewAroundALoop implements Case {
        public Object run(Probe p) throws Exception {
            return new Pair(p.later(1).get(), 7, switch (1) {
                default -> {
                    long sum = 0;
                    for (long i = 0; i < 4; i++) {
                        sum += i;
                    }
                    yield sum;
                }
            });
        }
    }

    static class NewInitializesItsClassFirst implements Case {
        public Object run(Probe p) throws Exception {
            new Loud(get(p, 1), real(p, initialized ? 1 : 1 / 0));
            return "done";
        }
    }

    static class NullLocals implements Case {
        public Object run(Probe p) throws Exception {
            String never = null;
            int[] sometimes = null;
            get(p, 0);
            p.note(never);
            for (int i = 0; i < 2; i++) {
                p.note(sometimes == null ? get(p, -1) : sometimes.length);
                sometimes = new int[3];
            }
            return new Pair(null, wide(p, 1), never);
        }
    }

    static class ReusedSlots implements Case {
        public Object run(Probe p) throws Exception {
            {
                long first = wide(p, 1);
                p.note(first + wide(p, 2));
            }
            String second = get(p, "s");
            int late;
            get(p, 0);
            late = 4;
            return second + get(p, late) + late;
        }
    }

    static class HiddenProgramClass implements Case {
        public Object run(Probe p) throws Exception {
            var hidden = Far.make(p);
            var many = Far.many();
            get(p, 0);
            return Far.use(hidden, get(p, 1)) + Far.use(Far.make(p), get(p, 2)) + Far.count(many);
        }
    }

    static class HiddenJdkClass implements Case {
        public Object run(Probe p) throws Exception {
            var text = truth(p) ? new StringBuilder("a") : new StringBuffer("b");
            get(p, 0);
            p.note(String.valueOf(truth(p) ? new StringBuilder("c") : new StringBuffer("d")).concat(get(p, "e")));
            return new Pair(truth(p) ? new StringBuilder("f") : new StringBuffer("g"), wide(p, 1), text);
        }
    }

    static class MergedTypes implements Case {
        public Object run(Probe p) throws Exception {
            Comparable<?>[] items = truth(p) ? new String[] {"a"} : new Integer[] {1};
            Number number = truth(p) ? (Number) Long.valueOf(2) : (Number) Double.valueOf(3);
            CharSequence text = truth(p) ? "abc" : new StringBuilder();
            get(p, 0);
            return items[get(p, 0)] + " " + number.intValue() + text.charAt(get(p, 1));
        }
    }
}
