package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.client.ClusterException;
import idem.engine.run.Phase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@EnabledOnOs(OS.LINUX)
@Execution(ExecutionMode.CONCURRENT)
public class FullDisksTest {
    /** Time for the voters to stand for election several times. */
    private static final Duration A_WHILE = Duration.ofSeconds(4);

    enum Case {
        ALL_STAY_FULL_THROUGH_AN_ELECTION,
        TWO_STAY_FULL_THROUGH_AN_ELECTION,
        TWO_STAY_FULL_AND_THE_LEADER_IS_GONE,
        RESULTS_ARE_SERVED_FROM_FULL_DISKS,
        A_RUN_WAITS_FOR_SPACE
    }

    @ParameterizedTest
    @EnumSource
    void theClusterCarriesOnOnceThereIsSpace(Case which, @TempDir Path folder) throws Exception {
        Shim.run(folder, FullDisksTest.class, which.name());
    }

    public static void main(String[] arguments) throws Exception {
        AtomicBoolean fillAtCheckpoint = new AtomicBoolean();
        try (Site site = new Site(3, (disk, call) -> {
            if (fillAtCheckpoint.get() && call.path().toString().matches(".*/copies/\\w+_\\d+_\\d+")) {
                disk.fill();
            }
            return 0;
        })) {
            site.found();
            Squares.run(site);
            switch (Case.valueOf(arguments[0])) {
                case ALL_STAY_FULL_THROUGH_AN_ELECTION -> electWhileFull(site, 3);
                case TWO_STAY_FULL_THROUGH_AN_ELECTION -> electWhileFull(site, 2);
                case TWO_STAY_FULL_AND_THE_LEADER_IS_GONE -> loseLeaderWhileFull(site);
                case RESULTS_ARE_SERVED_FROM_FULL_DISKS -> serveWhileFull(site);
                case A_RUN_WAITS_FOR_SPACE -> runWhileFull(site, fillAtCheckpoint);
            }
            site.awaitSettled();
            Squares.run(site);
            Squares.assertAllSaved(site);
        }
    }

    private static void electWhileFull(Site site, int fullDisks) throws IOException, InterruptedException {
        int leader = site.leader();
        for (int i = 0; i < fullDisks; i++) {
            site.disks.get((leader + i) % 3).keepFull();
        }
        site.stop(leader);
        site.start(leader);
        Thread.sleep(A_WHILE);
        site.disks.forEach(FaultyDisk::free);
    }

    private static void loseLeaderWhileFull(Site site) throws IOException, InterruptedException {
        int leader = site.leader();
        site.disks.forEach(FaultyDisk::keepFull);
        site.stop(leader);
        Thread.sleep(A_WHILE);
        site.disks.forEach(FaultyDisk::free);
        Squares.assertAllSaved(site);
        site.start(leader);
    }

    private static void serveWhileFull(Site site) throws IOException, InterruptedException {
        site.disks.forEach(FaultyDisk::fill);
        assertThatThrownBy(() -> Squares.submit(site))
                .isInstanceOf(ClusterException.class)
                .hasMessageContainingAll("is full", "free some space");
        int leader = site.leader();
        site.stop(leader);
        site.start(leader);
        Squares.assertAllSaved(site);
        site.cutPower();
        site.restorePower(true, () -> site.disks.forEach(FaultyDisk::fill));
        Squares.assertAllSaved(site);
        site.disks.forEach(FaultyDisk::free);
    }

    private static void runWhileFull(Site site, AtomicBoolean fillAtCheckpoint) throws InterruptedException {
        fillAtCheckpoint.set(true);
        long run = Squares.submit(site);
        Thread.sleep(A_WHILE);
        assertThat(site.client.watch(run, 0, Duration.ZERO).status().phase()).isEqualTo(Phase.RUNNING);
        fillAtCheckpoint.set(false);
        site.disks.forEach(FaultyDisk::free);
    }
}
