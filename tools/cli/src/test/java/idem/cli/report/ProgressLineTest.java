package idem.cli.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ProgressLineTest {
    private final StringWriter err = new StringWriter();

    @Test
    void aLogGetsWholeLinesOfPlainText() throws InterruptedException {
        assertThat(shown(false).lines()).isNotEmpty().allMatch(line -> line.matches("\\d+ s: half\\?way"));
    }

    @Test
    void aTerminalGetsOneLineWhichIsErasedInTheEnd() throws InterruptedException {
        assertThat(shown(true)).contains("half?way").doesNotContain("\n").endsWith("\r\033[K");
    }

    private String shown(boolean onTerminal) throws InterruptedException {
        try (var _ =
                new ProgressLine(new PrintWriter(err), () -> "half\033way", Duration.ofMillis(1), () -> onTerminal)) {
            while (err.toString().isEmpty()) {
                Thread.sleep(5);
            }
        }
        return err.toString();
    }
}
