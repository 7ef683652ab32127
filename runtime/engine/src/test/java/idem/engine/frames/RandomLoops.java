package idem.engine.frames;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes a program of random loops, from the grammar in {@code loops.txt}. Each is a method {@code loopN}. */
final class RandomLoops {
    static final String CLASS = "programs.Loops";

    /** Seeds from here on also draw from {@code guards.txt}. The lower ones keep the loops that tests were written for. */
    static final long FIRST_SEED_WITH_GUARDS = 1_000_000;

    /** These draw from {@code stores.txt} as well. */
    static final long FIRST_SEED_WITH_STORES = 2_000_000;

    /** And these from {@code waste.txt}. */
    static final long FIRST_SEED_WITH_WASTE = 3_000_000;

    /** These add only {@code objects.txt}. */
    static final long FIRST_SEED_WITH_OBJECTS = 4_000_000;

    /** The million seeds from here on draw from {@code elements.txt} alone, and later ones from all the other files. */
    static final long FIRST_SEED_OF_ELEMENTS = 5_000_000;

    private static final int DEPTH = 5;
    private static final Pattern RULE = Pattern.compile("<([a-z]+)>");
    private static final NavigableMap<Long, Map<String, List<String>>> BY_FIRST_SEED = new TreeMap<>(Map.of(
            Long.MIN_VALUE,
            readGrammar("loops.txt"),
            FIRST_SEED_WITH_GUARDS,
            readGrammar("loops.txt", "guards.txt"),
            FIRST_SEED_WITH_STORES,
            readGrammar("loops.txt", "guards.txt", "stores.txt"),
            FIRST_SEED_WITH_WASTE,
            readGrammar("loops.txt", "guards.txt", "stores.txt", "waste.txt"),
            FIRST_SEED_WITH_OBJECTS,
            readGrammar("loops.txt", "objects.txt"),
            FIRST_SEED_OF_ELEMENTS,
            readGrammar("elements.txt"),
            FIRST_SEED_OF_ELEMENTS + 1_000_000,
            readGrammar("loops.txt", "guards.txt", "stores.txt", "waste.txt", "objects.txt")));

    private static final String PROGRAM = """
            package programs;
            public class Loops implements idem.api.Program {
                static final double ROOT = Math.sqrt(2);
                static final double[] TABLE = {0.25, -1, 1e9, 3};
                float level;
                enum Side { BUY, SELL }
                Side[] sides = Side.values();
                java.util.DoubleSummaryStatistics statistics = new java.util.DoubleSummaryStatistics();
                record Point(double x) {}
                static final class Generator {
                    long state;
                    Generator(long seed) { state = seed | 1; }
                    double next() {
                        state ^= state << 13;
                        state ^= state >>> 7;
                        state ^= state << 17;
                        return (state >>> 11) * 0x1p-53;
                    }
                }
                static final class Cursor {
                    private final byte[] steps;
                    private int place;
                    int value;
                    Cursor(byte[] steps) { this.steps = steps; }
                    boolean next() {
                        if (place == steps.length) return false;
                        for (int shift = 0; shift < 32; shift += 7) {
                            byte step = steps[place++];
                            value += (step & 0x7F) << shift;
                            if (step >= 0) break;
                        }
                        return true;
                    }
                }
                static final class Cell { double value; float level; int hits; byte tag; boolean isOn; Cell other; }
                interface Shape { double at(double t); }
                record Decay(double rate) implements Shape {
                    public double at(double t) { return StrictMath.exp(-rate * StrictMath.abs(t)); }
                }
                record Steps(double[] levels) implements Shape {
                    public double at(double t) { return levels[(int) t & 7] + unit((long) t); }
                }
                static final class Counting implements Shape {
                    int calls;
                    public double at(double t) { return unit(++calls) * t; }
                }
                Shape[] shapes;
                Shape shape, otherShape;
                Cell[] cells;
                Cell cell;
                java.util.List<Cell> list;
                double scale = 0.375, total;
                double[] table = {0, 0.1, 0.2, 0.45, 0.5, 0.8, 0.95, 1};
                double[][] grid = {table, {1, 2, 3, 4}};
                Point[] points = {new Point(2), new Point(-0.5)};
                Point[] spots = {null, points[0], points[1], null};
                double[][] rows;
                Object[] things;
                java.util.SplittableRandom random = new java.util.SplittableRandom(1);
                java.util.Random classic = new java.util.Random(2);
                Generator own = new Generator(3), twin;
                java.util.function.DoubleUnaryOperator curve = t -> t / (scale + t);
                public void wire(idem.api.Wiring wiring) { %s }
                static long mix(long z) {
                    z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L;
                    return z ^ z >>> 31;
                }
                static double unit(long z) { return (mix(z) >>> 11) * 0x1p-53; }
                static boolean isOdd(int n) { return (n & 1) != 0; }
                static double layer(double loss, double low, double high) {
                    if (loss <= low) return 0;
                    double paid = loss - low;
                    if (paid > high) paid = high;
                    return paid;
                }
                static double search(double[] sorted, double key) {
                    int low = 0, high = sorted.length;
                    while (low < high) {
                        int middle = (low + high) >>> 1;
                        if (sorted[middle] == key) return -middle;
                        if (sorted[middle] < key) low = middle + 1; else high = middle;
                    }
                    return low;
                }
                static double ifPresent(double[] row, int index) { return row == null ? 1 : row[index]; }
                static double ifInside(double[] row, int index) {
                    return row != null && index >= 0 && index < row.length ? row[index] : 1;
                }
                static double ofAnyType(Object row, int index) {
                    return row instanceof double[] reals ? reals[index] : row instanceof int[] ints ? ints[index] : 1;
                }
                static double sumIfPresent(double[] row, double factor) {
                    double sum = 0;
                    if (row != null) for (int j = 0; j < 3; j++) sum = sum * factor + row[j];
                    return sum;
                }
                static int quotient(int dividend, int divisor) { return divisor == 0 ? 1 : dividend / divisor; }
                static long quotient(long dividend, int divisor) { return divisor == 0 ? 1 : dividend / divisor; }
                void begin(long a, double[] ds, int[] is) {
                    twin = a %% 5 == 0 ? own : new Generator(a);
                    rows = new double[][] {null, ds, table, {}};
                    things = new Object[] {is, ds, null, own};
                    shapes = new Shape[] {new Decay(0.5), new Steps(table), new Counting(), null};
                    shape = shapes[(int) (mix(a) & 15) %% 7 %% 4];
                    otherShape = shapes[(int) (mix(a) >>> 60) %% 3];
                    cells = new Cell[ds == null ? 0 : ds.length];
                    beginCells(a, ds);
                }
                void beginCells(long a, double[] ds) {
                    cell = new Cell();
                    for (int n = 0; n < cells.length; n++) {
                        int luck = (int) (mix(a + n) >>> 56);
                        if (luck < 32 && n > 0) cells[n] = cells[n - 1 - luck %% n];
                        else if (luck < 40) cells[n] = cell;
                        else if (luck > 40 || a %% 4 != 0) cells[n] = new Cell();
                        if (cells[n] != null) { cells[n].value = ds[n]; cells[n].other = cells[n - (n & luck & 1)]; }
                    }
                    list = new java.util.ArrayList<>(java.util.Arrays.asList(cells));
                    if (a %% 3 == 0) list = list.stream().toList();
                    else if (a %% 7 == 0) list = new java.util.LinkedList<>(list);
                }
                int hashOfObjects() {
                    int hash = ((Counting) shapes[2]).calls;
                    for (int n = -1; n < cells.length; n++) {
                        Cell each = n < 0 ? cell : cells[n];
                        if (each != null) hash = (int) mix(hash + Double.doubleToLongBits(each.value)
                            + mix(Float.floatToIntBits(each.level)) + each.hits * 257L + each.tag * 3 + (each.isOn ? 1 : 0));
                    }
                    return hash;
                }
                double[] end(double sum, double second, float single, int count, long state, int i, RuntimeException thrown) {
                    long drawn = state ^ random.nextLong() ^ classic.nextLong() ^ own.state ^ twin.state * 3;
                    int ending = thrown == null ? 0 : thrown.getClass().getName().length();
                    double field = total;
                    total = 0;
                    return new double[] {sum, second, single, field, count, i, ending, (int) drawn, drawn >> 32,
                        level, statistics.getMax(), hashOfObjects()};
                }
            %s}
            """;

    private static final String METHOD = """
                public double[] loop%d(double[] ds, double[] es, long[] ls, int[] is, float[] fs, byte[] bs, short[] ss,
                        char[] cs, boolean[] zs, int i, int to, double sum, double x, double y, long a, int k) {
                    double second = 0; float single = 0; int count = 0; long state = a; RuntimeException thrown = null;
                    begin(a, ds, is);
                    try {
                        %s
                    } catch (RuntimeException e) { thrown = e; }
                    return end(sum, second, single, count, state, i, thrown);
                }
            """;

    private final Random random;
    private final Map<String, List<String>> grammar;
    private int names;

    private RandomLoops(long seed) {
        random = new Random(new SplittableRandom(seed).nextLong());
        grammar = Objects.requireNonNull(BY_FIRST_SEED.floorEntry(seed)).getValue();
    }

    /** Only the check turns {@code Math} into {@code StrictMath}, so that is done here for plain Java too. */
    static String loop(long seed) {
        return new RandomLoops(seed).expand("loop", DEPTH).replace("Math.", "StrictMath.");
    }

    static String program(List<String> loops) {
        var calls = new StringBuilder();
        var methods = new StringBuilder();
        for (int number = 0; number < loops.size(); number++) {
            calls.append("loop" + number + "(" + "null, ".repeat(9) + "0, 0, 0, 0, 0, 0, 0);");
            methods.append(METHOD.formatted(number, loops.get(number)));
        }
        return PROGRAM.formatted(calls, methods);
    }

    private String expand(String rule, int depth) {
        List<String> forms = Objects.requireNonNull(grammar.get(rule), rule);
        List<String> leaves =
                forms.stream().filter(form -> form.startsWith(".")).toList();
        List<String> allowed = depth > 0 || leaves.isEmpty() ? forms : leaves;
        String form = allowed.get(random.nextInt(allowed.size())).replace("#", String.valueOf(names++));
        return RULE.matcher(form.startsWith(".") ? form.substring(1) : form)
                .replaceAll(part -> Matcher.quoteReplacement(expand(part.group(1), depth - 1)));
    }

    private static Map<String, List<String>> readGrammar(String... files) {
        Map<String, List<String>> grammar = new HashMap<>();
        for (String file : files) {
            try (var in = Objects.requireNonNull(RandomLoops.class.getResourceAsStream(file))) {
                for (String rule : new String(in.readAllBytes(), StandardCharsets.UTF_8).split("\n\n", -1)) {
                    List<String> lines = rule.lines().map(String::strip).toList();
                    grammar.computeIfAbsent(lines.getFirst(), _ -> new ArrayList<>())
                            .addAll(lines.subList(1, lines.size()));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return grammar;
    }
}
