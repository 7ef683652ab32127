package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BuildTest {
    @TempDir
    Path root;

    @Test
    void theHashFollowsTheCodeAndNotHowItIsPacked() throws IOException {
        Path classes = root.resolve("classes");
        Path file = Files.createDirectories(classes.resolve("idem/engine")).resolve("A.class");
        Files.writeString(file, "one");
        String hash = Build.hashOf(List.of(classes));

        Path jar = root.resolve("a.jar");
        ToolProvider.findFirst("jar")
                .orElseThrow()
                .run(System.out, System.err, "cf", jar.toString(), "-C", classes.toString(), ".");
        assertThat(Build.hashOf(List.of(jar))).isEqualTo(hash);

        Files.writeString(file, "two");
        assertThat(Build.hashOf(List.of(classes))).isNotEqualTo(hash);
    }

    @Test
    void theHashTakesInTheCodecsAndEachOfTheirLibraries() {
        assertThat(Build.IDEM).endsWith("+" + Build.hashOfPlacesOf(Build.PARTS));
        assertThat(Build.PARTS).contains("idem/codecs/LibraryCodecs.class");
        assertThat(Build.PARTS.stream().map(part -> Build.hashOfPlacesOf(List.of(part))))
                .doesNotHaveDuplicates()
                .doesNotContain(Build.hashOfPlacesOf(List.of()));
    }

    @Test
    void onlyAnotherProtocolIsTurnedAway() throws IOException {
        Hello ours = Hello.of(ClusterConfig.onLoopback(FreePorts.onLoopback(1)), Lane.BULK, new Peer(null, 1));
        String otherBuild = ours.toFrame()
                .text()
                .replace(Build.IDEM, "9.0.1+000000000000")
                .replace("\n" + Build.JDK + "\n", "\n25.0.99\n");
        String unnumbered = otherBuild.replace("protocol " + Protocol.VERSION, "time zones 2026a-5e0c11f2");

        assertThat(ours.objectionTo(greeting(otherBuild))).isNull();
        assertThat(ours.objectionTo(greeting(unnumbered)))
                .contains(
                        ours.build() + " with protocol " + Protocol.VERSION, "not 9.0.1+000000000000 with protocol 0");
    }

    @Test
    void theShortFormTellsCodeJdkAndDataApart() {
        String one = "Idem 1.2.3+5e0c11f290b1 on JDK 25.0.3 with time zones 2026a-5e0c11f2, locales 90b1d3aa";

        assertThat(Build.idOf(one)).matches("1.2.3\\+5e0c11f290b1/25.0.3/\\p{XDigit}{8}");
        assertThat(Stream.of(
                                one,
                                one.replace("+5", "+6"),
                                one.replace("25.0.3", "25.0.4"),
                                one.replace("2026a", "2026b"))
                        .map(Build::idOf))
                .doesNotHaveDuplicates();
    }

    private static Hello greeting(String text) throws IOException {
        return Hello.parse(Frame.ofHandshake(Frame.Kind.HELLO, text));
    }
}
