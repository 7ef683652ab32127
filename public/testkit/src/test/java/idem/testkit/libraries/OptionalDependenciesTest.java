package idem.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plain Java never loads a type that a library only declares, so its jar may be left out. */
class OptionalDependenciesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            optional.Meter meter; int weight = 2;                                  | new Flood().weight
            static optional.Meter[] meters; int weight = meters == null ? 2 : 0;   | new Flood().weight
            java.util.List<optional.Meter> meters; int weight = 2;                 | new Flood().weight
            enum Kind { WIND; public int of(optional.Meter meter) { return 2; } }  | java.util.EnumSet.allOf(Kind.class).size() + Kind.WIND.of(null)
            record Pair(int weight) { optional.Meter meter() { return null; } }    | new Pair(2).weight()
            """)
    void aLibraryThatDeclaresOneRuns(String members, String expression) throws Exception {
        program(members, expression).assertRunsAsPlainJava();
    }

    @Test
    void oneThatUsesItFailsThere() throws Exception {
        assertThat(program("optional.Meter meter = new optional.Meter();", "new Flood().meter == null ? 0 : 1")
                        .onTheReference())
                .contains("halted", "can't run in Idem");
    }

    @Test
    void aClassThatExtendsOneOfTheJdksOtherModulesFailsOnlyWhereItIsMade() throws Exception {
        String members = "static class Xml extends org.xml.sax.helpers.DefaultHandler {}"
                + " static int rate(boolean xml) { return xml ? new Xml().toString().length() : 2; }";
        program(members, "rate(false)").assertRunsAsPlainJava();
        assertThat(program(members, "rate(true)").onTheReference())
                .contains("halted", "may not be a org.xml.sax.helpers.DefaultHandler");
    }

    @Test
    void theProgramsOwnClassThatExtendsOneIsRefused() throws Exception {
        assertThat(new Compiled(folder, Compiled.giving("new org.xml.sax.helpers.DefaultHandler() {}")).refusals())
                .isNotEmpty()
                .allMatch(refusal -> refusal.startsWith("not-allowed"));
    }

    private Compiled program(String members, String expression) throws IOException {
        var program = new Compiled(
                folder,
                "package optional; public class Meter {}",
                "package perils; public class Flood { " + members + " public static int load() { return " + expression
                        + "; } }",
                Compiled.giving("perils.Flood.load()"));
        program.entries.remove("optional/Meter.class");
        return program.withLibrary("perils/");
    }
}
