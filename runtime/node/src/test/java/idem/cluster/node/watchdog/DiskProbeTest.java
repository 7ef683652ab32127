package idem.cluster.node.watchdog;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The test decides when each write is done. */
class DiskProbeTest {
    private final Queue<Runnable> writes = new ArrayDeque<>();

    @TempDir
    Path folder;

    @Test
    void aDiskThatIsOftenSlowIsTakenForHungOnlyOnce() {
        DiskProbe probe = new DiskProbe(folder.resolve("probe"), 1, List::of, writes::add);
        assertThat(hungTicksOfAWrite(probe, 30)).isEqualTo(30 - DiskProbe.LEAST_PATIENCE_TICKS);
        assertThat(hungTicksOfAWrite(probe, 40)).isZero();
        assertThat(hungTicksOfAWrite(probe, 0)).isZero();
        assertThat(hungTicksOfAWrite(probe, 60)).isZero();
    }

    @Test
    void patienceIsBoundedAndWearsOff() {
        DiskProbe probe = new DiskProbe(folder.resolve("probe"), 1, List::of, writes::add);
        hungTicksOfAWrite(probe, 1000);
        assertThat(hungTicksOfAWrite(probe, 1000)).isEqualTo(1000 - DiskProbe.MOST_PATIENCE_TICKS);
        for (int i = 0; i < DiskProbe.MOST_PATIENCE_TICKS; i++) {
            hungTicksOfAWrite(probe, 0);
        }
        assertThat(hungTicksOfAWrite(probe, 1000)).isEqualTo(1000 - DiskProbe.LEAST_PATIENCE_TICKS);
    }

    @Test
    void aWriteThatFailsIsNoHang() {
        DiskProbe probe = new DiskProbe(folder.resolve("gone/probe"), 1, List::of, Runnable::run);
        assertThat(IntStream.range(0, 1000)).noneMatch(_ -> probe.tick());
    }

    private long hungTicksOfAWrite(DiskProbe probe, int ticks) {
        assertThat(probe.tick()).isFalse();
        long hung = IntStream.range(0, ticks).filter(_ -> probe.tick()).count();
        writes.remove().run();
        return hung;
    }
}
