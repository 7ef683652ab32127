package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Origin;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** One of three voters restarts on a full disk, and the ledger is larger than what its reserve frees. */
@EnabledOnOs(OS.LINUX)
public class NoRoomForAReplicaTest {
    private static final int LARGE_RUNS = 18;

    @Test
    void itBeginsNoReplicaUntilThereIsRoomForTheSnapshot(@TempDir Path folder) throws Exception {
        Shim.run(folder, NoRoomForAReplicaTest.class);
    }

    public static void main(String[] arguments) throws Exception {
        var begun = new AtomicInteger();
        try (Site site = new Site(3, (disk, call) -> {
            if (call.kind() == Call.Kind.MKDIR && disk.kindOf(call.path()).endsWith("control/REPLICA")) {
                begun.incrementAndGet();
            }
            return 0;
        })) {
            site.found();
            inflateLedger(site);
            site.await(_ -> site.disks.subList(0, 3).stream().allMatch(NoRoomForAReplicaTest::hasSnapshot));
            int follower = (site.leader() + 1) % 3;
            int life = site.lifeOf(follower, site.status());
            site.stop(follower);
            site.disks.get(follower).fill();
            begun.set(0);

            site.start(follower);
            site.await(status -> site.lifeOf(follower, status) > life);
            Thread.sleep(Duration.ofSeconds(4));
            assertThat(begun).hasValue(0);

            site.disks.get(follower).free();
            site.awaitSettled();
            assertThat(begun).hasPositiveValue();
        }
    }

    private static void inflateLedger(Site site) throws IOException {
        var nothing = new BlobRef("0".repeat(64), 0, List.of());
        RunState stopped = RunState.submitted(nothing, List.of(), 0).apply(new RunCommand.Cancel());
        try (Transport transport = Transport.client(site.config)) {
            for (int run = 0; run < LARGE_RUNS; run++) {
                var origin = new Origin("n".repeat(1 << 20), nothing, "", nothing, "", "", 0);
                assertThat(new Calls(transport)
                                .send(
                                        site.addresses.get(site.leader()),
                                        new Request.Submit("run-" + run, origin, stopped),
                                        Site.PATIENCE)
                                .join())
                        .isInstanceOf(Reply.Submitted.class);
            }
        }
    }

    private static boolean hasSnapshot(FaultyDisk disk) {
        return Platter.walk(disk.root()).stream()
                .anyMatch(file -> disk.kindOf(file).endsWith("snapshot.N.md5"));
    }
}
