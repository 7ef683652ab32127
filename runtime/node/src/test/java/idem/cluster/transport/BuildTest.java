package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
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
    void aGreetingCarriesTheHash() throws IOException {
        Hello ours = Hello.of(ClusterConfig.onLoopback(FreePorts.onLoopback(1)), Lane.BULK, new Peer(null, 1));
        String sameVersion = ours.build().replaceFirst("\\+\\p{XDigit}{12}$", "+000000000000");
        assertThat(ours.objectionTo(
                        new Hello(ours.cluster(), ours.jdk(), sameVersion, Lane.BULK, ours.peer(), ours.era())))
                .contains(ours.build(), sameVersion, "idem --version");
    }
}
