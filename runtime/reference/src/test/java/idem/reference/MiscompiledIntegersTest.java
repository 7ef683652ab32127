package idem.reference;

import static idem.reference.HotJvm.assertAnswer;

import idem.corpus.Scenario;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntBinaryOperator;
import org.junit.jupiter.api.Test;

/** Comparisons and loop counters that C2 gets wrong. Each scenario names the forms whose answers change once they are hot. */
class MiscompiledIntegersTest {
    private abstract static class HotForms extends Scenario {
        /** {@return the forms that ever give another answer, for two of the values, than they first did} */
        static Set<String> changing(Map<String, IntBinaryOperator> forms, int... values) {
            Set<String> changed = new TreeSet<>();
            int[] first = new int[values.length * values.length];
            forms.forEach((name, form) -> {
                for (int call = 0; call < 40_000; call++) {
                    int pair = call % first.length;
                    int answer = answerOf(form, values[pair / values.length], values[pair % values.length]);
                    if (call < first.length) {
                        first[pair] = answer;
                    } else if (answer != first[pair]) {
                        changed.add(name);
                    }
                }
            });
            return changed;
        }

        private static int answerOf(IntBinaryOperator form, int a, int b) {
            try {
                return form.applyAsInt(a, b);
            } catch (ArithmeticException _) {
                return Integer.MIN_VALUE;
            }
        }
    }

    /** Each form tests one pair twice, once without sign and once with, in opposite orders. */
    public static final class HotComparisons extends HotForms {
        @Override
        public Object compute() {
            Map<String, IntBinaryOperator> forms = new LinkedHashMap<>();
            forms.put("inside or beyond", (a, b) -> insideOrBeyond(a, b & 7) ? 1 : 0);
            forms.put("at the end or inside", (a, b) -> atEndOrInside(a, b & 7) ? 1 : 0);
            forms.put("difference", (a, b) -> noDifferenceOrInside(a, b & 7) ? 1 : 0);
            forms.put("in helpers", (a, b) -> isInside(a, b & 7) || isBelow(b & 7, a) ? 1 : 0);
            forms.put("unsigned ints", (a, b) -> Integer.compareUnsigned(a, b) < 0 || a > b ? 1 : 0);
            forms.put("unsigned ints, swapped", (a, b) -> Integer.compareUnsigned(a, b) < 0 || b < a ? 1 : 0);
            forms.put(
                    "both the JDK's", (a, b) -> Integer.compareUnsigned(a, b) < 0 || Integer.compare(b, a) < 0 ? 1 : 0);
            forms.put("biased ints", (a, b) -> a + Integer.MIN_VALUE < b + Integer.MIN_VALUE || b < a ? 1 : 0);
            forms.put("unsigned longs", (a, b) -> belowUnsignedOrAbove(a * 5L, b * 5L) ? 1 : 0);
            forms.put("biased longs", (a, b) -> belowBiasedOrAbove(a * 5L, b * 5L) ? 1 : 0);
            forms.put("leaving a loop", (a, b) -> turnsInside(a, b & 7));
            return changing(forms, -7, -1, 0, 2, 4, 100);
        }

        private static boolean insideOrBeyond(int band, int count) {
            return (band >= 0 && band < count) || band > count;
        }

        private static boolean atEndOrInside(int band, int count) {
            return count == band || (band >= 0 && band < count);
        }

        private static boolean noDifferenceOrInside(int band, int count) {
            return count - band == 0 || (band >= 0 && band < count);
        }

        private static boolean isInside(int band, int count) {
            return band >= 0 && band < count;
        }

        private static boolean isBelow(int a, int b) {
            return a < b;
        }

        private static boolean belowUnsignedOrAbove(long a, long b) {
            return Long.compareUnsigned(a, b) < 0 || b < a;
        }

        private static boolean belowBiasedOrAbove(long a, long b) {
            return a + Long.MIN_VALUE < b + Long.MIN_VALUE || b < a;
        }

        private static int turnsInside(int from, int count) {
            int turns = 0;
            for (int i = from; count == i || (i >= 0 && i < count); i++) {
                if (++turns == 20) {
                    break;
                }
            }
            return turns;
        }
    }

    /** Each form's counter is cut to fewer bits than its first value may have. */
    public static final class HotCounters extends HotForms {
        @Override
        public Object compute() {
            Map<String, IntBinaryOperator> forms = new LinkedHashMap<>();
            forms.put("mask", (start, _) -> masked(start));
            forms.put("mask in front", (start, _) -> maskedInFront(start));
            forms.put("mask as an argument", (start, _) -> maskedBy(start, 0x7fff));
            forms.put("two masks", (start, _) -> maskedTwice(start));
            forms.put("shifts", (start, _) -> shifted(start));
            forms.put("a shift and a rotation", (start, _) -> rotated(start));
            forms.put("no bits flipped", (start, _) -> flipped(start, 0));
            forms.put("by way of a double", (start, _) -> byWayOfADouble(start));
            forms.put("after an unsigned test", (start, _) -> afterAnUnsignedTest(start));
            forms.put("three shifts", (start, _) -> shiftedInSteps(start));
            forms.put("unsigned quotient", (start, _) -> divided(start));
            forms.put("unsigned remainder", (start, _) -> reduced(start));
            forms.put("mask of a long", (start, _) -> maskedAsLong(start));
            forms.put("short", HotCounters::asShort);
            forms.put("short by shifts", HotCounters::signExtended);
            return changing(forms, 40_000, 9, 32_760, -5, -40_000, 70_000);
        }

        private static int masked(int start) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = (i - 1) & 0x7fff) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int maskedInFront(int start) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = 0x7fff & (i - 1)) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int maskedBy(int start, int mask) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = (i - 1) & mask) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int maskedTwice(int start) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = (char) ((i - 1) & ~0x8000)) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int shifted(int start) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = (i - 1) << 17 >>> 17) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int shiftedInSteps(int start) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = halved((i - 1) << 17 >>> 16)) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int halved(int value) {
            return value >>> 1;
        }

        private static int divided(int start) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = Integer.divideUnsigned((i - 1) << 17, 1 << 17)) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int reduced(int start) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = Integer.remainderUnsigned(i - 1, 32_768)) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int maskedAsLong(int start) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = (int) ((i - 1) & 0x7fffL)) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int rotated(int start) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = Integer.rotateRight((i - 1) << 17, 17)) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int flipped(int start, int bits) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = bits ^ ((i - 1) & 0x7fff)) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int byWayOfADouble(int start) {
            int sum = 0;
            for (int i = start & 0xffff, turns = 0; i > 0; i = (int) (double) ((i - 1) & 0x7fff)) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int afterAnUnsignedTest(int start) {
            int sum = 0;
            if (Integer.compareUnsigned(start, 5) >= 0) {
                for (int i = start; i < 12; i = (i + 1) & 0x7fff) {
                    sum += i;
                }
            }
            return sum;
        }

        private static int asShort(int start, int other) {
            int sum = 0;
            int from = other > 0 ? (short) start : start;
            for (int i = from, turns = 0; i < 32_767; i = (short) (i + 1)) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }

        private static int signExtended(int start, int other) {
            int sum = 0;
            int from = other > 0 ? (short) start : start;
            for (int i = from, turns = 0; i < 32_767; i = (i + 1) << 16 >> 16) {
                sum += i;
                if (++turns == 20) {
                    break;
                }
            }
            return sum;
        }
    }

    /** In each form an earlier test shows that the counter has passed the value at which its loop would end. */
    public static final class HotOvershoots extends HotForms {
        @Override
        public Object compute() {
            Map<String, IntBinaryOperator> forms = new LinkedHashMap<>();
            forms.put("dividing", (start, _) -> dividing(start));
            forms.put("returning", (start, _) -> returning(start));
            forms.put("dividing in the JDK", (start, _) -> dividingInTheJdk(start));
            return changing(forms, -9, -1, 2, 5, 100);
        }

        private static int dividing(int start) {
            int sum = 0;
            for (int i = start, turns = 0; i <= 1; i--) {
                sum += 1000 / i;
                if (++turns > 3) {
                    break;
                }
            }
            return sum;
        }

        private static int returning(int start) {
            int sum = 0;
            for (int i = start, turns = 0; i <= 1; i--) {
                if (i == 0) {
                    return 7777;
                }
                sum += i;
                if (++turns > 3) {
                    break;
                }
            }
            return sum;
        }

        private static int dividingInTheJdk(int start) {
            int sum = 0;
            for (int i = start, turns = 0; i >= -1; i++) {
                sum += Math.floorMod(1000, i);
                if (++turns > 20) {
                    break;
                }
            }
            return sum;
        }
    }

    /** The two parts of the index cancel out, which C2 sees only when it is about to divide by the index's step. */
    public static final class HotIndexes extends Scenario {
        @Override
        public Object compute() {
            var sums = new TreeSet<Long>();
            for (int call = 0; call < 20_000; call++) {
                sums.add(new Sum().total);
            }
            try {
                return Objects.checkIndex(7L, 7L);
            } catch (IndexOutOfBoundsException _) {
                return sums + ", and 7 is out of bounds";
            }
        }

        private static final class Sum {
            final long total;

            Sum() {
                long sum = 0;
                for (int i = 0; i < 100; i++) {
                    sum += i + Objects.checkIndex((long) (i << 10) - ((long) i << 10), 100);
                }
                total = sum;
            }
        }
    }

    @Test
    void anIndexThatDoesNotGrowDoesNotCrashTheCompiler() throws Exception {
        assertAnswer(HotIndexes.class, "[4950], and 7 is out of bounds");
    }

    @Test
    void aCounterThatStartsPastItsBoundRunsOn() throws Exception {
        assertAnswer(HotOvershoots.class, "[]");
    }

    @Test
    void aSignedComparisonIsNotMergedWithAnUnsignedOne() throws Exception {
        assertAnswer(HotComparisons.class, "[]");
    }

    @Test
    void aCounterThatIsCutToFewerBitsStillWraps() throws Exception {
        assertAnswer(HotCounters.class, "[]");
    }
}
