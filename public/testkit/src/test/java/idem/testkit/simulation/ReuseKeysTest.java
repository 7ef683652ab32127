package idem.testkit.simulation;

import static idem.testkit.simulation.EditedModel.BASE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.argumentSet;

import idem.engine.reuse.Tally;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Edits of a program or its input, each run with the tasks that the unedited one has left. Every part of a key has an edit that changes
 * only that part, and also a task's reply, so a key without the part gives a stale answer here.
 */
class ReuseKeysTest {
    private static final Conditions CALM = Conditions.calm(2, 3, Script.TUNING);
    private static final Caches LEFT_BY_BASE = new Caches(1);

    @TempDir
    static Path folder;

    private static Subject base;

    @BeforeAll
    static void runTheBase() throws IOException {
        base = BASE.subject(folder);
        assertThat(base.outcome().report()).isEmpty();
        assertThat(run(base, LEFT_BY_BASE).get(Tally.REMEMBERED)).isGreaterThan(7);
    }

    static Stream<Arguments> editsThatMustMiss() {
        return Stream.of(
                argumentSet("an argument", BASE.file("seed.txt", "1234")),
                argumentSet("a file's bytes, and not its size", BASE.file("rates.csv", "rate\n2.500\n")),
                argumentSet("a table of the collections", BASE.file("rows.csv", "size\n1\n5\n")),
                argumentSet(
                        "a declared decimal mark",
                        BASE.file("csv-settings.csv", "key,value\ncsv.decimal_mark:rates,comma\n")),
                argumentSet("a resource", BASE.file("model/tariff.txt", "60")),
                argumentSet(
                        "a type argument that JSON is read by", BASE.code("List<Long> rates", "List<Double> rates")),
                argumentSet(
                        "a constructor that JSON calls",
                        BASE.code("rates.addAll(List.copyOf(rates))", "rates.clear()")),
                argumentSet("the function", BASE.code("* 43", "* 44")),
                argumentSet("a method that it calls", BASE.code("return 47", "return 48")),
                argumentSet("a lambda that it makes", BASE.code("n + 41", "n + 42")),
                argumentSet("an inlined constant", BASE.code("CONSTANT = 37", "CONSTANT = 38")),
                argumentSet("its own initializer", BASE.code("{23}", "{24}")),
                argumentSet("another class's initializer", BASE.code("+= 31", "+= 32")),
                argumentSet("the order of initializers", BASE.code("class Alpha {", "class Alpha extends Zulu {")),
                argumentSet(
                        "a default method, which has its interface initialized earlier",
                        BASE.code("interface Zoned {", "interface Zoned { default void unused() {}")),
                argumentSet(
                        "a method whose name keeps a map from being sent",
                        BASE.code("AbstractMap<Long, Long> {", "AbstractMap<Long, Long> { public static void get() {}")
                                .code("Alpha.greet();", "Alpha.greet(); Own.get();")),
                argumentSet("a lambda in a constant", BASE.code("29L", "30L")),
                argumentSet("an enum's field", BASE.code("WIND(7)", "WIND(6)")),
                argumentSet("a constant's own method", BASE.code("return 11", "return 12")),
                argumentSet("the order of an enum", BASE.code("FIRE(8), HAIL(9)", "HAIL(9), FIRE(8)")),
                argumentSet("a record's components", BASE.code("Span(int from, int to)", "Span(int to, int from)")),
                argumentSet("the type of a result's component", BASE.code("long high", "double high")),
                argumentSet("a default method", BASE.code("return 13", "return 14")),
                argumentSet(
                        "a new override", BASE.code("extends Plain {}", "extends Plain { long tax() { return 18; } }")),
                argumentSet("a toString that the JDK calls", BASE.code("\"plain\"", "\"simple\"")),
                argumentSet("a hashCode that the JDK calls", BASE.code("return 19", "return 20")),
                argumentSet("another method that the JDK calls", BASE.code("\"trouble\"", "\"bother\"")),
                argumentSet("a new interface", BASE.code("class Marked {}", "class Marked implements Fee {}")),
                argumentSet(
                        "an exception's superclass",
                        BASE.code("Lesser extends RuntimeException", "Lesser extends IllegalStateException")),
                argumentSet("a class that only the argument names", BASE.code("side * side", "side + side")),
                argumentSet("the comparator of an argument", BASE.code("a % 10, b % 10", "a, b")),
                argumentSet("a constructor that the collections call", BASE.code("size + 1", "size + 2")),
                argumentSet("a function of the collections", BASE.code("* captured", "+ captured")));
    }

    static Stream<Arguments> editsThatMustHit() {
        return Stream.of(
                argumentSet("none", BASE),
                argumentSet("lines", BASE.code("final class Model {", "\n\n// A remark.\nfinal class Model {")),
                argumentSet("a resource that no task reads", BASE.file("model/notes.txt", "a")),
                argumentSet("the report", BASE.code("\"Prices\"", "\"Quotes\"")),
                argumentSet("an argument's method that no task calls", BASE.code("\"a deal\"", "\"one deal\"")),
                argumentSet("a constant that no task reads", BASE.code("UNUSED = 1", "UNUSED = 2")),
                argumentSet("the name of the caller's result", BASE.code("answer.txt", "reply.txt")),
                argumentSet("a file that no task is given", BASE.file("other.txt", "b")));
    }

    @ParameterizedTest
    @MethodSource
    void editsThatMustMiss(EditedModel edited) throws IOException {
        Subject subject = edited.subject(folder);
        assertThat(subject.outcome().report()).isEmpty();
        assertThat(textsOf(subject)).as("the edit changes a result").isNotEqualTo(textsOf(base));

        assertThat(run(subject, LEFT_BY_BASE.next()).get(Tally.COMPUTED)).isPositive();
    }

    @ParameterizedTest
    @MethodSource
    void editsThatMustHit(EditedModel edited) throws IOException {
        assertThat(run(edited.subject(folder), LEFT_BY_BASE.next()))
                .containsEntry(Tally.COMPUTED, 0L)
                .containsEntry(Tally.REUSED, LEFT_BY_BASE.tally.counters().get(Tally.COMPUTED));
    }

    @Test
    void anEditOfOneFunctionSpoilsNoOther() throws IOException {
        Subject subject = BASE.code("\"twin\"", "\"double\"").subject(folder);
        assertThat(run(subject, LEFT_BY_BASE.next())).containsEntry(Tally.COMPUTED, 1L);
    }

    @Test
    void anotherBuildReusesNothing() {
        assertThat(run(base, LEFT_BY_BASE.next("another build", 0))).containsEntry(Tally.REUSED, 0L);
    }

    /** The simulation compares the results and the receipt with the reference's. */
    private static Map<String, Long> run(Subject subject, Caches caches) {
        assertThat(Simulation.run(subject, CALM, 1, caches).violations()).isEmpty();
        return caches.tally.counters();
    }

    private static List<String> textsOf(Subject subject) {
        return subject.results().values().stream()
                .map(bytes -> new String(bytes, UTF_8))
                .toList();
    }
}
