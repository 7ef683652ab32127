package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class ServeCommandTest {
    private static final String CHECK = "[\"check\",\"hello\",\"--json\"]";

    @TempDir
    Path folder;

    @Test
    void itEndsAfterSoManyCommands() throws Exception {
        Process serve = start("--commands=2");

        assertThat(ask(serve, CHECK))
                .startsWith("{\"protocol\":1}")
                .anyMatch(line -> line.startsWith("{\"out\":\"{\\\"accepted\\\":true"))
                .endsWith("{\"exit_code\":0,\"last\":false}");
        assertThat(ask(serve, CHECK)).endsWith("{\"exit_code\":0,\"last\":true}");
        assertThat(serve.waitFor()).isZero();
    }

    @Test
    void itRefusesALineThatIsNoCommandForIt() throws Exception {
        for (String line : List.of("submit hello", "[\"verify\",\"hello\"]", "[\"check\",null]")) {
            Process serve = start();

            assertThat(ask(serve, line))
                    .anyMatch(answer -> answer.contains("serve takes a JSON array of strings"))
                    .endsWith("{\"exit_code\":2,\"last\":true}");
            assertThat(serve.waitFor()).isZero();
        }
    }

    @Test
    void itKeepsNoUnpackedInputOfAnEarlierCommand() throws Exception {
        Path input = Files.createDirectory(folder.resolve("in"));
        try (var out = new GZIPOutputStream(Files.newOutputStream(input.resolve("claims.csv.gz")))) {
            out.write(("region,date,loss\n" + "north,2027-01-01,1.50\n".repeat(50_000))
                    .getBytes(StandardCharsets.US_ASCII));
        }
        Process serve = start("--commands=2");
        Path descriptors = Path.of("/proc/" + serve.pid() + "/fd");
        assumeTrue(Files.isDirectory(descriptors), "this system does not show a process's files");

        assertThat(ask(serve, "[\"check\",\"rollup\",\"--input=" + input + "\"]"))
                .endsWith("{\"exit_code\":0,\"last\":false}");

        try (Stream<Path> open = Files.list(descriptors)) {
            for (Path descriptor : open.toList()) {
                assertThat(Files.readSymbolicLink(descriptor).toString())
                        .doesNotContainPattern("/idem-[^/]* \\(deleted\\)");
            }
        } finally {
            serve.destroy();
        }
    }

    private Process start(String... options) throws IOException {
        List<String> line = new ArrayList<>(List.of(
                ClientFixture.writeCommand(folder, folder.resolve("pids")).toString(), "serve"));
        line.addAll(List.of(options));
        return new ProcessBuilder(line).redirectErrorStream(true).start();
    }

    private static List<String> ask(Process serve, String request) throws IOException {
        serve.outputWriter().append(request).append('\n').flush();
        List<String> lines = new ArrayList<>();
        for (String line; (line = serve.inputReader().readLine()) != null; ) {
            if (line.startsWith("{")) {
                lines.add(line);
            }
            if (line.startsWith("{\"exit_code\"")) {
                break;
            }
        }
        return lines;
    }
}
