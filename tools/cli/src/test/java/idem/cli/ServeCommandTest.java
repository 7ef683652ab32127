package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
