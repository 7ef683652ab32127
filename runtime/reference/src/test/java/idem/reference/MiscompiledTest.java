package idem.reference;

import static idem.reference.HotJvm.assertAnswer;

import idem.corpus.Scenario;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32;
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

    /** Each turn reads a fresh copy of zeros, and only then writes to it. */
    public static final class HotCopies extends Scenario {
        @Override
        public Object compute() {
            long[] total = new long[1];
            for (int i = 0; i < 400_000; i++) {
                add(total, i, i % 3 == 0);
            }
            return total[0];
        }

        private static void add(long[] total, int index, boolean skip) {
            int[] zeros = new int[4];
            int turn = 9;
            while (--turn > 0) {
                int[] copy = Arrays.copyOf(zeros, 5);
                if (skip) {
                    return;
                }
                total[0] += copy[index & 3];
                copy[1] = turn;
            }
        }
    }

    /** The copies are never made, until the last call takes a branch that was not compiled and needs them after all. */
    public static final class HotBackups extends Scenario {
        @Override
        public Object compute() {
            int[] rates = new int[12];
            int[] saved = new int[3];
            for (int left = 50_000; left >= 0; left--) {
                Arrays.fill(rates, 1);
                saved[0] = ofFew(rates, left);
                saved[1] = ofMany(rates, left);
                saved[2] = ofClone(rates, left);
            }
            return Arrays.toString(saved);
        }

        private static int ofFew(int[] rates, int left) {
            int[] backup = new int[4];
            System.arraycopy(rates, 0, backup, 0, 4);
            rates[1] = 9;
            if (left == 0) {
                backup[0] = 0;
            }
            return backup[1];
        }

        private static int ofMany(int[] rates, int left) {
            int[] backup = new int[12];
            System.arraycopy(rates, 0, backup, 0, 12);
            rates[2] = 9;
            if (left == 0) {
                backup[0] = 0;
            }
            return backup[2];
        }

        private static int ofClone(int[] rates, int left) {
            int[] some = {rates[3], rates[4], rates[5]};
            int[] backup = some.clone();
            some[1] = 9;
            if (left == 0) {
                backup[0] = 0;
            }
            return backup[1];
        }
    }

    /** The pairs that the loop chooses between are never used, but the store in front of it is. */
    public static final class HotMerges extends Scenario {
        private static final class Pair {
            int first;
            int second;

            Pair(int first, int second) {
                this.first = first;
                this.second = second;
            }
        }

        @Override
        public Object compute() {
            var kept = new Pair(4, 5);
            int wrong = 0;
            for (int i = 0; i < 400_000; i++) {
                kept.first = -1;
                int first = i & 63;
                int second = i & 7;
                int result = keep(kept, first, second);
                wrong += kept.first == first && result == (second == 4 ? first + 4 : first * 31) ? 0 : 1;
            }
            return wrong + " wrong";
        }

        private static int keep(Pair kept, int first, int second) {
            Integer boxed = first;
            var pair = new Pair(first, second);
            kept.first = boxed;
            for (int turn = 0; turn < 2; turn++) {
                pair = pair == null ? new Pair(kept.second, 1) : new Pair(2, kept.first);
                if (second == 4) {
                    return first + second;
                }
            }
            return first * 31;
        }
    }

    /** Neither branch is taken until the last call. The idle loops keep the two tests apart until late. */
    public static final class HotGrades extends Scenario {
        @Override
        public Object compute() {
            for (int i = 0; i < 50_000; i++) {
                grade(12);
                reaches(16, 0);
            }
            return grade(0);
        }

        private static String grade(int mark) {
            if (reaches(mark, 16)) {
                return "high " + mark;
            }
            if (mark < 8) {
                return "low " + mark;
            }
            for (int row = 0; row < 10; row++) {
                for (int column = 0; column < 10; column++) {}
            }
            return "middling";
        }

        private static boolean reaches(int mark, int limit) {
            if (mark >= limit) {
                for (int turn = 0; turn < 100; turn++) {}
                return true;
            }
            return false;
        }
    }

    /** Each round marks the spare array, and then two new ones. */
    public static final class HotStores extends Scenario {
        private int mark = 7;

        @Override
        public Object compute() {
            int wrong = 0;
            for (int i = 0; i < 50_000; i++) {
                int rounds = i & 31;
                boolean once = i % 7 == 0;
                char[] first = {0, 1, 0, 0};
                int expected = rounds < 2 ? 1 : once ? 0 : rounds == 2 ? 1 : mark;
                wrong += fill(first, rounds, once) == expected && first[1] == (rounds < 2 ? 1 : mark) ? 0 : 1;
            }
            return wrong + " wrong";
        }

        private int fill(char[] cells, int rounds, boolean once) {
            char[] spare = cells.clone();
            while (--rounds > 0) {
                int turn = 0;
                while (turn++ < 3) {
                    cells[1] = (char) mark;
                    cells = new char[4];
                }
                if (once) {
                    break;
                }
                cells = spare;
            }
            return cells[1];
        }
    }

    /** Each loop stores to one object, and makes another of the same type that it never reads. */
    public static final class HotScratch extends Scenario {
        private static final class Cell {
            int value;
        }

        private static final class Buffer {
            final int[] slots = new int[400];
        }

        private final Cell cell = new Cell();

        @Override
        public Object compute() {
            int[] wrong = new int[6];
            for (int i = 0; i < 20_000; i++) {
                wrong[0] += besideALargeArray(20) == 1 ? 0 : 1;
                wrong[1] += besideASmallArray(20) == 1 ? 0 : 1;
                wrong[2] += besideAnInitializedArray(20) == 1 ? 0 : 1;
                wrong[3] += besideAReflectedArray(20) == 1 ? 0 : 1;
                wrong[4] += besideABuffer(20) == 1 ? 0 : 1;
                cell.value = 0;
                besideACell(cell, 20);
                wrong[5] += cell.value == 19 ? 0 : 1;
            }
            return Arrays.toString(wrong);
        }

        private static int besideALargeArray(int count) {
            int[] marks = new int[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                var _ = new int[400];
            }
            return marks[0];
        }

        private static int besideASmallArray(int count) {
            int[] marks = new int[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                var _ = new int[4];
            }
            return marks[0];
        }

        private static int besideAnInitializedArray(int count) {
            int[] marks = new int[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                var _ = new int[] {0, 0};
            }
            return marks[0];
        }

        private static int besideAReflectedArray(int count) {
            int[] marks = new int[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                var _ = Array.newInstance(int.class, 4);
            }
            return marks[0];
        }

        private static int besideABuffer(int count) {
            int[] marks = new int[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                var _ = new Buffer().slots;
            }
            return marks[0];
        }

        private static void besideACell(Cell kept, int count) {
            for (int i = 0; i < count; i++) {
                kept.value = i;
                var _ = new Cell();
            }
        }
    }

    public static final class HotChecksums extends Scenario {
        @Override
        public Object compute() {
            var sum = new CRC32();
            add(sum, 20);
            long first = sum.getValue();
            int wrong = 0;
            for (int i = 0; i < 20_000; i++) {
                sum.reset();
                add(sum, 20);
                wrong += sum.getValue() == first ? 0 : 1;
            }
            return wrong + " wrong";
        }

        private static void add(CRC32 sum, int count) {
            for (int i = 0; i < count; i++) {
                sum.update(i);
                var _ = new CRC32();
            }
        }
    }

    /** In each loop the JDK makes an empty array of the same type as the marks, and nobody reads it. */
    public static final class HotEmpties extends Scenario {
        @Override
        public Object compute() {
            int[] wrong = new int[3];
            for (int i = 0; i < 20_000; i++) {
                wrong[0] += besideAnEmptyText(20) == 1 ? 0 : 1;
                wrong[1] += besideAnEmptyList(20) == null ? 1 : 0;
                wrong[2] += besideAddingNothing(20) == null ? 1 : 0;
            }
            return Arrays.toString(wrong);
        }

        private static int besideAnEmptyText(int count) {
            char[] marks = new char[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                for (char letter : "".toCharArray()) {
                    marks[i] += letter;
                }
            }
            return marks[0];
        }

        private static Object besideAnEmptyList(int count) {
            Object[] marks = new Object[20];
            for (int i = 0; i < count; i++) {
                marks[i] = "set";
                var _ = Collections.emptyList().toArray();
            }
            return marks[0];
        }

        private static Object besideAddingNothing(int count) {
            Object[] marks = new Object[20];
            List<Object> all = new ArrayList<>();
            for (int i = 0; i < count; i++) {
                marks[i] = "set";
                all.addAll(Collections.emptyList());
            }
            return marks[0];
        }
    }

    /** In each loop the JDK makes a scratch array of the same type as the marks, which it needs only for other arguments. */
    public static final class HotJdkScratch extends Scenario {
        private double sum;

        @Override
        public Object compute() {
            int[] wrong = new int[5];
            for (int i = 0; i < 20_000; i++) {
                wrong[0] += sines(20, 0.2) > 0 ? 0 : 1;
                wrong[1] += cosines(20, 0.2) > 0 ? 0 : 1;
                wrong[2] += tangents(20, 0.2) > 0 ? 0 : 1;
                wrong[3] += widths(20, 0.0) > 0 ? 0 : 1;
                wrong[4] += widths(20, 0f) > 0 ? 0 : 1;
            }
            return Arrays.toString(wrong) + " " + (sum > 0);
        }

        private double sines(int count, double angle) {
            double[] marks = new double[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                sum += Math.sin(angle);
            }
            return marks[0];
        }

        private double cosines(int count, double angle) {
            double[] marks = new double[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                sum += Math.cos(angle);
            }
            return marks[0];
        }

        private double tangents(int count, double angle) {
            double[] marks = new double[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                sum += Math.tan(angle);
            }
            return marks[0];
        }

        private int widths(int count, double amount) {
            byte[] marks = new byte[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                sum += String.valueOf(amount).length();
            }
            return marks[0];
        }

        private int widths(int count, float amount) {
            byte[] marks = new byte[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                sum += String.valueOf(amount).length();
            }
            return marks[0];
        }
    }

    /** The JDK makes an array for what it reads or formats, though there is nothing. */
    public static final class HotNothings extends Scenario {
        private static final byte[] NONE = {};

        private long sum;

        private static final class Ended extends Reader {
            @Override
            public int read(char[] buffer, int offset, int length) {
                return -1;
            }

            @Override
            public void close() {}
        }

        @Override
        public Object compute() {
            int[] wrong = new int[2];
            Reader ended = new Ended();
            for (int i = 0; i < 100_000; i++) {
                wrong[0] += reads(20, ended) > 0 ? 0 : 1;
                wrong[1] += formats(20) > 0 ? 0 : 1;
            }
            return Arrays.toString(wrong) + " " + (sum < 0);
        }

        private int reads(int count, Reader reader) {
            char[] marks = new char[20];
            try {
                for (int i = 0; i < count; i++) {
                    marks[i] = 1;
                    sum += reader.read();
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return marks[0];
        }

        private int formats(int count) {
            byte[] marks = new byte[20];
            for (int i = 0; i < count; i++) {
                marks[i] = 1;
                sum += HexFormat.of().formatHex(NONE).length();
            }
            return marks[0];
        }
    }

    /** Each of these reads bytes through an intrinsic, between two stores to them. */
    public static final class HotBytes extends Scenario {
        private final byte[] code = new byte[6];
        private final byte[] wanted = new byte[6];

        @Override
        public Object compute() {
            int[] wrong = new int[2];
            for (int i = 0; i < 50_000; i++) {
                wrong[0] += matches() ? 0 : 1;
                wrong[1] += find() == 1 ? 0 : 1;
            }
            return Arrays.toString(wrong);
        }

        private boolean matches() {
            code[1] = 0;
            boolean same = Arrays.equals(code, wanted);
            code[1] = 1;
            return same;
        }

        private static int find() {
            var text = new StringBuilder("a-cdef");
            text.setCharAt(1, 'b');
            int at = text.indexOf("bc");
            text.setCharAt(1, '-');
            return at;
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

    @Test
    void aReadOfAFreshCopySeesNoLaterStore() throws Exception {
        assertAnswer(HotCopies.class, "0");
    }

    @Test
    void aCopyKeepsItsValuesWhenARareBranchIsTaken() throws Exception {
        assertAnswer(HotBackups.class, "[1, 1, 1]");
    }

    @Test
    void aChoiceBetweenNewObjectsLosesNoStore() throws Exception {
        assertAnswer(HotMerges.class, "0 wrong", HotJvm.NOT_REWRITTEN);
    }

    @Test
    void theSecondOfTwoRareBranchesIsNotTakenForTheFirst() throws Exception {
        assertAnswer(HotGrades.class, "low 0");
    }

    @Test
    void aStoreInFrontOfANewArrayIsNotLost() throws Exception {
        assertAnswer(HotStores.class, "0 wrong", "-XX:+UseSerialGC");
    }

    @Test
    void anUnusedAllocationTakesNoStoreWithIt() throws Exception {
        assertAnswer(HotScratch.class, "[0, 0, 0, 0, 0, 0]", "-XX:+UseSerialGC");
    }

    @Test
    void anUnusedObjectOfTheJdksTakesNoStoreWithIt() throws Exception {
        assertAnswer(HotChecksums.class, "0 wrong", "-XX:+UseSerialGC");
    }

    @Test
    void norDoesAnEmptyArrayThatTheJdkMakes() throws Exception {
        assertAnswer(HotEmpties.class, "[0, 0, 0]", "-XX:+UseSerialGC");
    }

    /** The raised limit has each function inlined even if it has been compiled by itself first, which otherwise depends on timing. */
    @Test
    void norDoesAScratchArrayThatTheJdkLeavesUnused() throws Exception {
        assertAnswer(HotJdkScratch.class, "[0, 0, 0, 0, 0] true", "-XX:+UseSerialGC", "-XX:InlineSmallCode=20000");
    }

    @Test
    void norDoesOneForNothingToReadOrFormat() throws Exception {
        assertAnswer(HotNothings.class, "[0, 0] true", "-XX:+UseSerialGC", "-XX:InlineSmallCode=20000");
    }

    @Test
    void aReadOfBytesBetweenTwoStoresSeesOnlyTheFirst() throws Exception {
        assertAnswer(HotBytes.class, "[0, 0]", "-XX:+UseSerialGC");
    }
}
