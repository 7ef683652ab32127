package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.report.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckCommandTest {
    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    private int idem(String... arguments) {
        return IdemCommand.execute(new PrintWriter(out), new PrintWriter(err), arguments);
    }

    @ParameterizedTest
    @ValueSource(strings = {"hello", "fanout", "tally", "stencil", "tree", "firehose"})
    void examplesAreAccepted(String example) {
        assertThat(idem("check", example, "--json")).as(err.toString()).isZero();
        assertThat(out.toString())
                .startsWith("{\"accepted\":true,\"refusals\":[],\"objects\":")
                .hasLineCount(1);
    }

    @Test
    void aRaceIsRefusedWithBothSenders() {
        assertThat(idem("check", "racy", "--json")).isEqualTo(3);
        assertThat(err.toString()).contains("[racing-senders]", "north", "south", "Racy.java:", "Instead: ");
        assertThat(out.toString()).startsWith("{\"accepted\":false,\"refusals\":[{\"code\":\"racing-senders\",");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "check",
                "chekc hello",
                "check nothing",
                "check hello --input nowhere",
                "check catloss --input src",
                "check hello --fast",
                "check hello again",
                "check catloss --set samples=2",
                "generate huge 1 nowhere",
                "generate small 1 pom.xml",
                "reference hello --out pom.xml",
                "reference hello --out pom.xml/below",
                "verify hello --out nowhere"
            })
    void aMistakeGetsOneLine(String commandLine) {
        assertThat(idem(commandLine.split(" "))).isEqualTo(2);
        assertThat(err.toString()).startsWith("idem: ").hasLineCount(1).doesNotContain("Exception", "Unmatched");
        assertThat(out.toString()).isEmpty();
    }

    @Test
    void aFileThatIsNoJarGetsOneLine(@TempDir Path folder) throws IOException {
        assertThat(idem(
                        "check",
                        Files.writeString(folder.resolve("a.jar"), "text").toString()))
                .isEqualTo(2);
        assertThat(err.toString()).contains("a.jar is not a usable jar").hasLineCount(1);
    }

    @Test
    void jsonEscapesWhatItMust() {
        assertThat(new Json().put("a\"\\", Arrays.asList("\n\u00e9", null, 1.5, Double.NaN, Map.of(1, true))))
                .hasToString("{\"a\\\"\\\\\":[\"\\u000a\\u00e9\",null,1.5,null,{\"1\":true}]}");
    }
}
