package idem.cli.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class OutOptionTest {
    @TempDir
    Path folder;

    private Path results;
    private OutOption out;

    @BeforeEach
    void prepare() {
        results = folder.resolve("out");
        out = CommandLine.populateCommand(new OutOption(), "--out", results.toString());
        out.prepare();
    }

    @Test
    void aReaderSeesAllOfAResultOrNoneOfIt() throws IOException {
        byte[] content = new byte[32 << 20];
        Path file = results.resolve("losses.csv");
        CompletableFuture<Long> firstSize = CompletableFuture.supplyAsync(() -> {
            while (!Files.exists(file)) {
                Thread.onSpinWait();
            }
            return file.toFile().length();
        });
        out.write("losses.csv", content);
        assertThat(firstSize.join()).isEqualTo(content.length);
        assertThat(results.toFile().list()).containsExactly("losses.csv");
    }

    @Test
    void manyResultsCanBeOpenWithFewFileDescriptors() throws IOException {
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        List<String> names =
                IntStream.range(0, 400).mapToObj(part -> "parts/" + part).toList();
        long before = system.getOpenFileDescriptorCount();

        for (String name : names) {
            out.write(name, new byte[10_000], false);
            out.write(name, new byte[1], false);
        }
        assertThat(system.getOpenFileDescriptorCount() - before).isLessThan(names.size() / 2);

        for (String name : names) {
            out.write(name, new byte[2], true);
            assertThat(results.resolve(name)).hasSize(10_003);
        }
    }

    @Test
    void nothingIsOverwritten() throws IOException {
        Path other = Files.writeString(results.resolve("eu.csv"), "another client's");
        assertThatThrownBy(() -> out.write("eu.csv", new byte[1])).hasMessageContaining("eu.csv");
        assertThat(other).hasContent("another client's");
        assertThat(results.toFile().list()).containsExactly("eu.csv");
    }

    @Test
    void twoCommandsMayFetchOneRunIntoOneFolder() throws IOException {
        var other = CommandLine.populateCommand(new OutOption(), "--out", results.toString());
        other.prepare();

        for (OutOption each : List.of(other, out)) {
            each.write("eu.csv", new byte[] {'1'});
            each.finish();
            assertThat(each.has("eu.csv")).isTrue();
        }
        assertThat(results.resolve("eu.csv")).hasContent("1");
        assertThat(results.toFile().list()).containsExactly("eu.csv");
    }

    @Test
    void aLinkToTheSameBytesIsNoResult() throws IOException {
        Files.createSymbolicLink(results.resolve("eu.csv"), Files.write(folder.resolve("mine"), new byte[1]));

        assertThatThrownBy(() -> out.write("eu.csv", new byte[1])).hasMessageContaining("eu.csv");
    }

    @Test
    void noNameLeadsOutOfTheFolder() {
        Path outside = folder.resolve("my.txt");
        for (String name : List.of("../my.txt", outside.toString(), ".profile", "")) {
            assertThatThrownBy(() -> out.write(name, new byte[1])).hasMessageContaining("no result can have this name");
        }
        assertThat(outside).doesNotExist();
        assertThat(results).isEmptyDirectory();
    }
}
