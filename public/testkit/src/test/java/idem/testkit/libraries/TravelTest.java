package idem.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.testkit.simulation.Simulation;
import idem.testkit.simulation.Subject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What no executor could send is refused. */
class TravelTest {
    private static final String PROGRAM = """
            package model;
            import idem.api.*;
            import java.util.*;
            public class Main implements Program {
                record Wide(%s) {}
                interface Sink { void take(List<String>[] lists, Wide wide); }
                public void wire(Wiring wiring) {
                    wiring.create("sink", Sink.class, (lists, wide) -> {}).take(new %s[1], new Wide(%s));
                }
            }""";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"int, 253", "double, 127"})
    void aRecordWithTooManyComponentsIsTooLarge(String type, int count) throws IOException {
        assertThat(sending("List", type, count).refusals())
                .singleElement()
                .asString()
                .startsWith("too-large");
    }

    @Test
    void theWidestRecordTravels() throws IOException {
        assertThat(Simulation.runWithRoundTrips(new Subject(sending("List", "int", 252)::check))
                        .violations())
                .isEmpty();
    }

    @Test
    void theWiringCanNotSendAnArrayOfAClassThatNoCopyHas() throws IOException {
        assertThat(sending("LinkedList", "int", 1).refusals())
                .singleElement()
                .asString()
                .startsWith("not-a-value");
    }

    @Test
    @OpenBug(name = "check-accepts-what-fails-later", symptom = "Expecting actual not to be empty")
    void aTreeWithALambdaIsRefusedAlsoIfItComesThroughAField() throws IOException {
        assertThat(object("names = byLength(); sink.take(names);").refusals()).isNotEmpty();
    }

    @Test
    @OpenBug(name = "check-accepts-what-fails-later", symptom = "Expecting actual not to be empty")
    void soIsAFunctionThatCapturesAListOfReferences() throws IOException {
        assertThat(object("var all = List.of(sink); Idem.task(Job::run, new Job(n -> n + all.size())).get();")
                        .refusals())
                .isNotEmpty();
    }

    private Compiled object(String request) throws IOException {
        return new Compiled(folder, """
                package model;
                import idem.api.*;
                import java.util.*;
                public class Main implements Program {
                    interface Sink { void take(Set<String> names); }
                    interface Start { void go(); }
                    record Job(idem.api.data.Fn<Integer, Integer> step) { int run() { return step.apply(1); } }
                    static final class Source implements Start {
                        final Sink sink;
                        Set<String> names;
                        Source(Sink sink) { this.sink = sink; }
                        static Set<String> byLength() { return new TreeSet<>(Comparator.comparing(String::length)); }
                        public void go() { %s }
                    }
                    public void wire(Wiring wiring) {
                        wiring.create("source", Start.class, new Source(wiring.create("sink", Sink.class, _ -> {}))).go();
                    }
                }""".formatted(request));
    }

    private Compiled sending(String element, String type, int count) throws IOException {
        String components =
                IntStream.range(0, count).mapToObj(i -> type + " c" + i).collect(Collectors.joining(", "));
        return new Compiled(folder, PROGRAM.formatted(components, element, "0" + ", 0".repeat(count - 1)));
    }
}
