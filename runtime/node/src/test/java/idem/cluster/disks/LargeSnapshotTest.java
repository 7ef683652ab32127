package idem.cluster.disks;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot that has no room must not take what is left for the log. */
@EnabledOnOs(OS.LINUX)
public class LargeSnapshotTest {
    private static final int RESULTS = 3_000;
    private static final int ENTRIES = 1_100;

    @Test
    @Timeout(170)
    void aLedgerThatOutgrowsTheFreeSpaceGoesOnCommitting(@TempDir Path folder) throws Exception {
        Shim.run(folder, LargeSnapshotTest.class);
    }

    public static void main(String[] arguments) throws Exception {
        try (Site site = new Site(1, (_, _) -> 0);
                Transport transport = Transport.client(site.config)) {
            site.found();
            List<SavedResult> results = IntStream.range(0, RESULTS)
                    .mapToObj(n -> new SavedResult("r".repeat(1_000) + n, new BlobRef("a".repeat(64), 1, List.of())))
                    .toList();
            assertThat(new Calls(transport)
                            .send(
                                    site.addresses.getFirst(),
                                    new Request.Restore(new RunListing(1, "large", null, null, results, List.of())),
                                    Site.PATIENCE)
                            .join())
                    .isInstanceOf(Reply.Done.class);
            while (ResultIndex.read(site.data(0).resolve("index"))
                            .mapToInt(part -> part.confirmed().size())
                            .sum()
                    < RESULTS) {
                Thread.sleep(100);
            }
            Path room = Files.write(site.disks.getFirst().root().resolve("room"), new byte[2 << 20]);
            site.disks.getFirst().fill();
            Files.delete(room);
            Leader leader = site.status().leader();

            for (int entry = 0; entry < ENTRIES; entry++) {
                site.client.skipRuns(1);
            }

            assertThat(site.status().leader()).isEqualTo(leader);
            assertThat(site.data(0).toFile().getUsableSpace()).isGreaterThan(1 << 20);
        }
    }
}
