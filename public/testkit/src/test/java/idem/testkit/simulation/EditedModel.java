package idem.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.testkit.libraries.Compiled;
import idem.verifier.MemoryInput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;

/** A program and its input as text, so that a test can edit either. Its tasks depend on a program's code in every way that is known. */
record EditedModel(String source, Map<String, String> input) {
    static final EditedModel BASE = new EditedModel(
            """
            package model;

            import idem.api.*;
            import idem.api.data.*;
            import java.util.*;
            import java.util.function.*;

            public class Main implements Program {
                static final int UNUSED = 1;

                public interface Start { void start(); }

                @Override
                public void wire(Wiring wiring) {
                    InputFile rates = wiring.input().file("rates.csv");
                    InputFile other = wiring.input().file("other.txt");
                    long seed = new String(wiring.input().bytes("seed.txt")).length();
                    Publisher results = wiring.publisher("*.txt");
                    wiring.create("desk", Start.class, new Desk(rates, other, seed, results)).start();
                    Pipeline data = Pipeline.of(wiring).withWorkers(1);
                    long captured = seed;
                    Model.forTheReport();
                    Deferred<List<Long>> rows = data.read("rows.csv", Row.class).map(row -> row.size() * captured).toList();
                    data.publish(out -> out.publish("rows.out", "" + rows.get()), "rows.out");
                }
            }

            record Row(long size) {
                Row { size = size + 1; }
            }

            record Desk(InputFile rates, InputFile other, long seed, Publisher results) implements Main.Start {
                @Override
                public void start() {
                    SortedMap<Long, Long> sorted = new TreeMap<>(new ByDigit());
                    sorted.put(15L, 1L);
                    List<Future<?>> all = List.of(
                            Idem.task(Model::price, new Deal(seed, Peril.WIND, new Span(1, 2))),
                            Idem.task(Model::twin, new Deal(seed, Peril.WIND, new Span(1, 2))),
                            Idem.task(Model::rate, rates),
                            Idem.task(Model::nested, Optional.of(Map.of(1L, List.of(rates.range(5, 1))))),
                            Idem.task(Model::area, List.<Object>of(new Square(3))),
                            Idem.task(Model::first, sorted),
                            Idem.task(Model::result, seed));
                    StringBuilder text = new StringBuilder(Report.heading() + other.read(0, 1)[0]);
                    for (Future<?> each : all) {
                        text.append(" ").append(each.get());
                    }
                    try {
                        text.append(Idem.task(Model::view, seed).get());
                    } catch (RequestFailedException e) {
                        text.append("no value");
                    }
                    results.publish("answer.txt", text + new Deal(0, Peril.FIRE, null).describe());
                }
            }

            final class Report {
                static String heading() { return "Prices"; }
            }

            record Deal(long size, Peril peril, Span span) {
                String describe() { return "a deal"; }
            }

            record Bundle(List<Part> parts) {}

            record Part(List<Long> rates) {
                Part { rates.addAll(List.copyOf(rates)); }
            }

            record Span(int from, int to) {}

            record Pair(long low, long high) {}

            enum Peril {
                WIND(7) { @Override long load() { return 11; } }, FIRE(8), HAIL(9);

                final long factor;

                Peril(long factor) { this.factor = factor; }

                long load() { return 0; }
            }

            interface Shape { long area(); }

            record Square(long side) implements Shape {
                public long area() { return side * side; }
            }

            record ByDigit() implements Comparator<Long> {
                public int compare(Long a, Long b) { return Long.compare(a % 10, b % 10); }
            }

            interface Fee { default long fee() { return 13; } }

            class Plain implements Fee {
                long tax() { return 17; }
                @Override public String toString() { return "plain"; }
                @Override public int hashCode() { return 19; }
            }

            class Special extends Plain {}

            class Marked {}

            class Trouble extends RuntimeException {
                @Override public String getMessage() { return "trouble"; }
            }

            class Lesser extends RuntimeException {}

            final class Tables {
                static final long[] SCALE = {23};
                static final List<String> ORDER = new ArrayList<>();
                static final Supplier<Long> LATER = () -> 29L;
            }

            final class Meddler {
                static { Tables.SCALE[0] += 31; Tables.ORDER.add("meddler"); }
                static void touch() {}
            }

            class Zulu {
                static { Tables.ORDER.add("zulu"); }
                static void touch() {}
            }

            interface Zoned { boolean NOTED = Tables.ORDER.add("zoned"); }

            class Auto implements Zoned {
                static { Tables.ORDER.add("auto"); }
                static void touch() { String.valueOf(NOTED); }
            }

            class Own extends AbstractMap<Long, Long> {
                public Set<Entry<Long, Long>> entrySet() { return Set.of(); }
            }

            class Alpha {
                static void greet() {}
            }

            final class Model {
                static final long CONSTANT = 37;

                static String price(Deal deal) {
                    Plain plain = new Special();
                    Object marked = new Marked();
                    LongUnaryOperator step = n -> n + 41;
                    return List.of(
                            deal.size() * 43, helper(), CONSTANT, deal.peril().factor, deal.peril().load(), deal.span(),
                            Arrays.toString(Peril.class.getEnumConstants()), Tables.SCALE[0], Tables.ORDER, Tables.LATER.get(),
                            plain.fee(), plain.tax(), plain, Objects.hash(plain), marked instanceof Fee, step.applyAsLong(1),
                            new Trouble().toString(), caught(), tariff(), Json.parse("{\\"parts\\": [{\\"rates\\": [1]}]}", Bundle.class)).toString();
                }

                static String twin(Deal deal) { return "twin"; }

                static String tariff() { return new Scanner(Model.class.getResourceAsStream("tariff.txt")).next(); }

                static long helper() { return 47; }

                static String caught() {
                    try {
                        try { throw new Lesser(); } catch (IllegalStateException e) { return "inner"; }
                    } catch (RuntimeException e) {
                        return "outer";
                    }
                }

                static Double rate(InputFile file) {
                    Table table = Table.open(file);
                    table.next();
                    return table.number("rate");
                }

                static Byte nested(Optional<Map<Long, List<InputFile>>> files) { return files.get().get(1L).get(0).read(0, 1)[0]; }

                static Long area(List<Object> shapes) { return ((Shape) shapes.get(0)).area(); }

                static Long first(SortedMap<Long, Long> map) {
                    map.put(21L, 2L);
                    return map.firstKey();
                }

                static Map<Long, Long> view(Long seed) { return Collections.unmodifiableMap(new Own()); }

                static Pair result(Long seed) { return new Pair(seed, 53); }

                static void forTheReport() { Meddler.touch(); Zulu.touch(); Alpha.greet(); Auto.touch(); }
            }
            """,
            Map.of(
                    "rates.csv", "rate\n1.500\n",
                    "csv-settings.csv", "key,value\ncsv.decimal_mark:rates,point\n",
                    "rows.csv", "size\n1\n2\n",
                    "model/tariff.txt", "59",
                    "other.txt", "a",
                    "seed.txt", "123"));

    /** Replaces a text that the source has exactly once. */
    EditedModel code(String from, String to) {
        assertThat(source).containsOnlyOnce(from);
        return new EditedModel(source.replace(from, to), input);
    }

    EditedModel file(String name, String content) {
        Map<String, String> edited = new TreeMap<>(input);
        edited.put(name, content);
        return new EditedModel(source, edited);
    }

    /** The files in {@code model/} go into the jar. */
    Subject subject(Path folder) throws IOException {
        var compiled = new Compiled(folder, source);
        Map<String, String> files = new TreeMap<>(input);
        for (Map.Entry<String, String> file : input.entrySet()) {
            if (file.getKey().startsWith("model/")) {
                compiled.withResource(file.getKey(), file.getValue().getBytes(UTF_8));
                files.remove(file.getKey());
            }
        }
        return new Subject(() -> compiled.check(MemoryInput.ofText(files)));
    }
}
