package idem.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThat;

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

    private Compiled sending(String element, String type, int count) throws IOException {
        String components =
                IntStream.range(0, count).mapToObj(i -> type + " c" + i).collect(Collectors.joining(", "));
        return new Compiled(folder, PROGRAM.formatted(components, element, "0" + ", 0".repeat(count - 1)));
    }
}
