package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.corpus.Scenario;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Plain Java 25 gets these wrong once they are hot, so each repeats its work until it is. */
class MiscompiledTest {
    public static final class Hot extends Scenario {
        @Override
        public Object compute() {
            long[] block = new Random(1).longs(1000).toArray();
            long[] first = {rotated(block), shifted(block), compressed(block)};
            boolean[] same = {true, true, true};
            for (int round = 0; round < 20_000; round++) {
                same[0] &= rotated(block) == first[0];
                same[1] &= shifted(block) == first[1];
                same[2] &= round > 2_000 || compressed(block) == first[2];
            }
            return "rotated " + same[0] + ", shifted " + same[1] + ", compressed " + same[2];
        }

        private static long rotated(long[] block) {
            long sum = 0;
            for (int i = 0; i < block.length; i++) {
                sum ^= Long.rotateLeft(block[i], i);
            }
            return sum;
        }

        private static long shifted(long[] block) {
            long sum = 0;
            for (int i = 0; i < block.length; i++) {
                sum ^= (block[i] << i) | (block[i] >>> (64 - i));
            }
            return sum;
        }

        private static long compressed(long[] masks) {
            long sum = 0;
            for (long mask : masks) {
                sum += Long.compress(Long.MIN_VALUE, mask);
            }
            return sum;
        }
    }

    /** No amount is outside the widest bounds, whichever way round the tests are written. */
    public static final class HotBounds extends Scenario {
        @Override
        public Object compute() {
            int[] outside = new int[5];
            for (int i = 0; i < 400_000; i++) {
                int amount = i * 0x9E3779B9 >> 20;
                boolean open = i % 2 == 0;
                outside[0] += belowOrAbove(amount, open) && open ? 1 : 0;
                outside[1] += aboveOrBelow(amount, open) && open ? 1 : 0;
                outside[2] += !within(amount, open) && open ? 1 : 0;
                outside[3] += mirrored(amount, open) && open ? 1 : 0;
                outside[4] += nearlyOpen(amount, open) && open ? 1 : 0;
            }
            return Arrays.toString(outside);
        }

        private static boolean belowOrAbove(int amount, boolean open) {
            int low = open ? Integer.MIN_VALUE : 0;
            int high = open ? Integer.MAX_VALUE : 1000;
            return amount < low || amount > high;
        }

        private static boolean aboveOrBelow(int amount, boolean open) {
            int low = open ? Integer.MIN_VALUE : 0;
            int high = open ? Integer.MAX_VALUE : 1000;
            return amount > high || amount < low;
        }

        private static boolean within(int amount, boolean open) {
            int low = open ? Integer.MIN_VALUE : 0;
            int high = open ? Integer.MAX_VALUE : 1000;
            return amount >= low && amount <= high;
        }

        private static boolean mirrored(int amount, boolean open) {
            int low = open ? Integer.MIN_VALUE : 0;
            int high = open ? Integer.MAX_VALUE : 1000;
            return low > amount || high < amount;
        }

        private static boolean nearlyOpen(int amount, boolean open) {
            int low = open ? Integer.MIN_VALUE : Integer.MIN_VALUE + 1;
            int high = open ? Integer.MAX_VALUE : 1000;
            int wide = open || amount % 3 != 0 ? amount : Integer.MIN_VALUE;
            return wide < low || wide > high;
        }
    }

    public static final class HotText extends Scenario {
        @Override
        public Object compute() {
            int wrong = 0;
            for (int i = 0; i < 200_000; i++) {
                boolean brief = i % 2 == 0;
                wrong += label("north", brief).equals(brief ? "north-known." : "north-knownnorth-") ? 0 : 1;
            }
            return wrong + " wrong";
        }

        private static String label(String region, boolean brief) {
            String prefix = new StringBuilder(region).append("-").toString();
            return new StringBuilder()
                    .append(prefix)
                    .append(prefix == null ? "none" : "known")
                    .append(brief ? "." : prefix)
                    .toString();
        }
    }

    /** The volatile write and the scratch array keep the compiler from learning the clone's class until late. */
    public static final class HotClones extends Scenario {
        private static class Cover implements Cloneable {
            Cover copy() {
                try {
                    return (Cover) super.clone();
                } catch (CloneNotSupportedException e) {
                    throw new IllegalStateException(e);
                }
            }
        }

        private static final class Layer extends Cover {
            int share = 42;
            int limit = 42;
            int excess = 42;
        }

        private Cover current = new Cover();
        private volatile int noted;

        @Override
        public Object compute() {
            Cover plain = current;
            int wrong = 0;
            for (int i = 0; i < 400_000; i++) {
                Layer copy = (Layer) renew(-1);
                wrong += copy.share == 42 && copy.limit == 42 && copy.excess == 42 ? 0 : 1;
                note(42);
                current = plain;
                copyOfCurrent();
            }
            return wrong + " wrong";
        }

        private Cover renew(int warnings) {
            int[] scratch = new int[1];
            current = new Layer();
            if (warnings > 0) {
                throw new IllegalStateException();
            }
            note(warnings);
            scratch[0] = 42;
            return copyOfCurrent();
        }

        private void note(int warnings) {
            if (warnings > 0) {
                noted = 42;
            }
        }

        private Cover copyOfCurrent() {
            return current.copy();
        }
    }

    /** Each of these reads an array through an intrinsic, and then changes it. */
    public static final class HotReads extends Scenario {
        @Override
        public Object compute() {
            int[] wrong = new int[3];
            for (int i = 0; i < 300_000; i++) {
                wrong[0] += hash(new int[] {i, 0}) == 31 * (31 + i) ? 0 : 1;
                wrong[1] += matches(new char[] {'a', 'b'}, new char[] {'a', 'b'}) ? 0 : 1;
                wrong[2] += first(new StringBuilder("abc"), new char[3]) == 'a' ? 0 : 1;
            }
            return Arrays.toString(wrong);
        }

        private static int hash(int[] state) {
            int hash = Arrays.hashCode(state);
            state[0]++;
            return hash;
        }

        private static boolean matches(char[] code, char[] wanted) {
            boolean same = Arrays.equals(code, wanted);
            code[0] = '-';
            return same;
        }

        private static char first(StringBuilder text, char[] copy) {
            text.getChars(0, copy.length, copy, 0);
            text.setCharAt(0, '-');
            return copy[0];
        }
    }

    @Test
    void hotCodeGivesWhatColdCodeDoesInAJvmWithTheUsualSettings() throws Exception {
        assertAnswer(Hot.class, "rotated true, shifted true, compressed true");
    }

    @Test
    void twoTestsOfOneIntAreNotFoldedIntoAWrongOne() throws Exception {
        assertAnswer(HotBounds.class, "[0, 0, 0, 0, 0]");
    }

    @Test
    void chainsOfAppendsKeepTheirText() throws Exception {
        assertAnswer(HotText.class, "0 wrong");
    }

    @Test
    void aCloneHasTheFieldsOfItsOriginal() throws Exception {
        assertAnswer(HotClones.class, "0 wrong");
    }

    @Test
    void aReadOfAnArraySeesNoLaterStore() throws Exception {
        assertAnswer(HotReads.class, "[0, 0, 0]");
    }

    private static void assertAnswer(Class<? extends Scenario> program, String answer) throws Exception {
        Process jvm = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx128m",
                        "--sun-misc-unsafe-memory-access=allow",
                        "-XX:CompileCommand=quiet",
                        "-XX:CompileCommand=BackgroundCompilation,*Hot*::*,false",
                        "-cp",
                        System.getProperty("java.class.path"),
                        MiscompiledTest.class.getName(),
                        program.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        assertThat(new String(jvm.getInputStream().readAllBytes(), UTF_8)).isEqualTo(answer);
        assertThat(jvm.waitFor()).isZero();
    }

    public static void main(String[] arguments) throws ClassNotFoundException {
        Reference.run(
                Verifier.check(
                        ProgramSource.ofClass(Class.forName(arguments[0]).asSubclass(Scenario.class)),
                        MemoryInput.EMPTY),
                (_, content) -> System.out.print(new String(content, UTF_8)));
    }
}
