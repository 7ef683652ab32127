package idem.bench.faults;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bench.trial.Meter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
@Timeout(60)
class ThrottleTest {
    private static final int CYCLES = 30;

    private final Process busy = new ProcessBuilder("sh", "-c", "while :; do :; done").start();
    private final Throttle throttle = new Throttle(() -> Optional.of(busy.toHandle()), 1);

    ThrottleTest() throws IOException {}

    @AfterEach
    void stop() {
        busy.destroyForcibly();
    }

    /** On a busy machine the turns last too long, so the limit is far above a twentieth. */
    @Test
    void aBusyProcessGetsLittleOfACoreAndIsLeftRunning() throws IOException {
        Signal.STOP.sendTo(busy.toHandle());
        long beforeNs = Meter.cpuNs(busy.toHandle());
        for (int i = 0; i < CYCLES; i++) {
            throttle.cycle(20);
        }

        assertThat(Meter.cpuNs(busy.toHandle()) - beforeNs).isLessThan(throttle.sickNs() / 4);
        assertThat(throttle.usedNs()).isPositive().isLessThan(throttle.sickNs() / 4);
        assertThat(isStopped()).isFalse();
    }

    @Test
    void itDoesNotEndAnotherFaultsPause() throws IOException, InterruptedException {
        throttle.setOverruled(true);
        Signal.STOP.sendTo(busy.toHandle());
        while (!isStopped()) {
            Thread.sleep(1);
        }

        throttle.cycle(20);

        assertThat(isStopped()).isTrue();
    }

    private boolean isStopped() throws IOException {
        return Files.readString(Path.of("/proc", Long.toString(busy.pid()), "status"))
                .contains("(stopped)");
    }
}
