package idem.fuzzer.edits;

import idem.testkit.simulation.Dice;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Writes the random part of a model's source. The seed decides its shape, and its {@link Genes} all that can be edited. Its functions
 * depend on other code in each way that the keys must allow for.
 */
final class ModelCode {
    static final int KINDS = 4;

    private static final int FUNCTIONS = 6;

    private final Dice dice;
    private final Genes genes;

    ModelCode(long seed, Genes genes) {
        dice = new Dice(seed);
        this.genes = genes;
    }

    String write() {
        return classes() + each(FUNCTIONS, this::function) + tasks() + objects();
    }

    /** These have initializers, overrides and supertypes that come and go. */
    private String classes() {
        return """
                enum Peril {
                    %s;
                    final long factor;
                    Peril(long factor) { this.factor = factor; }
                    long load(long x) { return x; }
                }
                interface Fee { default long fee(long x) { return x + %d; } }
                class Plain implements Fee {
                    long tax(long x) { return x * %d; }
                    public String toString() { return "plain%d"; }
                    public int hashCode() { return %d; }
                }
                class Special extends Plain { %s %s }
                class Marked %s {}
                class Lesser extends %sException { public String getMessage() { return "%d"; } }
                record Span(%s) {}
                record ByRest() implements Comparator<Long> {
                    public int compare(Long a, Long b) { long m = %d; return Long.compare(a %% m, b %% m); }
                }
                final class Tables {
                    static final long INLINED = %d;
                    static final long[] SCALE = {%d, 1};
                    static final List<String> ORDER = new ArrayList<>();
                    static final LongUnaryOperator LATER = x -> x ^ %d;
                }
                final class Meddler { static { Tables.SCALE[1] += %d; Tables.ORDER.add("m"); } static void touch() {} }
                class Zulu { static { Tables.ORDER.add("z"); } static void touch() {} }
                class Alpha %s { static void greet() {} }
                interface Zoned { boolean NOTED = Tables.ORDER.add("zoned"); %s }
                class Auto implements Zoned { static { Tables.ORDER.add("a"); } static void touch() { String.valueOf(NOTED); } }
                """.formatted(
                        perils(),
                        genes.number(),
                        genes.number(),
                        genes.number(),
                        genes.number(),
                        genes.maybe("long tax(long x) { return x - 5; }"),
                        genes.maybe("public long fee(long x) { return x ^ 9; }"),
                        genes.maybe("implements Fee"),
                        genes.oneIn(2) ? "Runtime" : "IllegalState",
                        genes.number(),
                        genes.oneIn(2) ? "long from, long to" : "long to, long from",
                        genes.number(),
                        genes.number(),
                        genes.number(),
                        genes.number(),
                        genes.number(),
                        genes.maybe("extends Zulu"),
                        genes.maybe("default void unused() {}"));
    }

    private String perils() {
        String wind = "WIND(" + genes.number() + ") { long load(long x) { return x + " + genes.number() + "; } }";
        return genes.oneIn(2) ? wind + ", FIRE(8)" : "FIRE(8), " + wind;
    }

    private String function(int number) {
        return "final class Lib%d { static long f(long x) { return %s; } }\n".formatted(number, expression(number, 2));
    }

    private String tasks() {
        return "final class Work {\n"
                + "static Future<Long> start(int kind, List<Object> parts) { return switch (kind) {\n"
                + each(KINDS, kind -> "case %d -> Idem.task(Work::task%d, parts);\n".formatted(kind, kind))
                + "default -> null; }; }\n"
                + each(KINDS, this::task)
                + """
                  static long caught(long x) {
                      try { throw new Lesser(); } catch (IllegalStateException e) { return x + 1; } catch (RuntimeException e) { return x; }
                  }
                  static long least(long x) { return Collections.min(List.of(x & 1023, x >>> 54, 77L), new ByRest()); }
                  }
                  """
                + each(
                        KINDS,
                        kind -> "record Shape%d() implements Shape { public long area(long x) { return %s; } }\n"
                                .formatted(kind, expression(FUNCTIONS, 1)));
    }

    /** Only its argument names the class of its shape. */
    private String task(int kind) {
        return """
                static Long task%d(List<Object> parts) {
                    Job job = (Job) parts.get(0);
                    long x = ((Shape) parts.get(1)).area(job.x()) + job.peril().load(job.peril().factor);
                    x += job.table()[(int) (%d * 13_001L %% job.table().length)];
                    if (job.file() != null) x += Main.read(job.file());
                    %s %s
                    return %s;
                }
                """.formatted(
                        kind,
                        kind,
                        genes.oneIn(8) ? "if ((x & 3) == 0) System.out.println(x);" : "",
                        genes.oneIn(12) ? "if ((x & 3) == 1) throw new IllegalArgumentException(\"\" + x);" : "",
                        expression(FUNCTIONS, 2));
    }

    private String objects() {
        String pipeline = """
                Pipeline data = Pipeline.of(wiring).withWorkers(2);
                Deferred<List<Long>> sums = data.read("rows.csv", Row.class).groupBy(Row::key).map(group -> {
                    long x = scale;
                    for (Row row : group.value()) x = Main.mix(x, row.size());
                    return %s;
                }).toList();
                data.publish(out -> out.publish("rows.txt", "" + sums.get()), "rows.txt");
                """.formatted(expression(FUNCTIONS, 1));
        return "final class Code {\n"
                + "static void wire(Wiring wiring, long scale) { Meddler.touch(); Zulu.touch(); Alpha.greet(); Auto.touch();\n"
                + (dice.oneIn(8) ? pipeline : "")
                + "}\nstatic Object shape(int kind) { return switch (kind) {\n"
                + each(KINDS, kind -> "case %d -> new Shape%d();\n".formatted(kind, kind))
                + "default -> kind; }; }\nstatic long step(int kind, long x) { return switch (kind) {\n"
                + each(KINDS, kind -> "case %d -> %s;\n".formatted(kind, expression(FUNCTIONS, 1)))
                + "default -> x; }; }\n"
                + List.of("source", "oracle", "index", "report").stream()
                        .map(name ->
                                "static long %s(long x) { return %s; }\n".formatted(name, expression(FUNCTIONS, 1)))
                        .collect(Collectors.joining())
                + "}\n";
    }

    /** Returns a function of {@code x}, which may call those below {@code callable}. */
    private String expression(int callable, int depth) {
        if (depth > 0 && !dice.oneIn(4)) {
            return "Main.mix(" + expression(callable, depth - 1) + ", " + expression(callable, depth - 1) + ")";
        } else if (callable > 0 && dice.oneIn(4)) {
            return "Lib" + dice.between(0, callable - 1) + ".f(x)";
        }
        return switch (dice.between(0, 19)) {
            case 0 -> "(x + Tables.INLINED)";
            case 1 -> "(x * Tables.SCALE[0] + Tables.SCALE[1])";
            case 2, 15, 16 -> "(x + Tables.ORDER.hashCode())";
            case 3 -> "Tables.LATER.applyAsLong(x)";
            case 4 -> "((Plain) new Special()).tax(x)";
            case 5 -> "((Fee) new Special()).fee(x)";
            case 6 -> "(x + List.of(new Plain()).toString().hashCode())";
            case 7 -> "(x + Objects.hash(new Plain()))";
            case 8 -> "((Object) new Marked() instanceof Fee ? x : ~x)";
            case 9 -> "Work.caught(x)";
            case 10 -> "(x + new Lesser().toString().hashCode())";
            case 11 -> "(x + new Span(1, 2).from())";
            case 12 -> "(x + Peril.class.getEnumConstants()[0].factor)";
            case 13 -> "(x + Work.least(x))";
            case 14 -> "((LongUnaryOperator) n -> n - " + genes.number() + ").applyAsLong(x)";
            default -> "(x " + (genes.oneIn(2) ? "*" : "+") + " " + genes.number() + ")";
        };
    }

    private static String each(int count, IntFunction<String> text) {
        return IntStream.range(0, count).mapToObj(text).collect(Collectors.joining());
    }
}
