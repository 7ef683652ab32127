package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.RunListing;
import idem.cluster.node.disk.DataFolder;
import idem.cluster.node.disk.DiskReader;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.InventoryPart;
import idem.cluster.protocol.Request;
import idem.cluster.recovery.DiskInventory;
import idem.cluster.recovery.Recovery;
import idem.cluster.store.Folders;
import idem.cluster.transport.Address;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A reading of the disks finds every result that they hold, in its place, and calls no sound file damaged. */
@Execution(ExecutionMode.CONCURRENT)
class FoundResultsTest {
    private static final BlobRef LOST = new BlobRef("a".repeat(64), 1000, List.of(0));

    @TempDir
    Path root;

    @Test
    void aGroupThatIsKeptIsToldOfAnotherCopyOfALostPacksResult() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            SavedResult same = LeavingDisksTest.squares(cluster).getFirst();
            var slice = new SavedResult.Slice(7, (int) same.size());
            cluster.carryOut(new Request.Restore(
                    cancelled(List.of(new SavedResult("twice", LOST, List.of(), same.sha256(), slice)))));

            try (Recovery recovery = Recoveries.survey(cluster.config, List.of())) {
                assertThat(recovery.carryOut(0).kept().runs().getLast().missing())
                        .isEmpty();
            }

            assertThat(cluster.client.results(7))
                    .singleElement()
                    .extracting(SavedResult::name, SavedResult::content)
                    .containsExactly("twice", same.content());
        }
    }

    @Test
    void runningAProgramAgainBringsBackALostPacksResult() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            byte[] square = "1".getBytes(StandardCharsets.US_ASCII);
            var lost = new SavedResult("earlier", LOST, List.of(), Sha256.of(square), new SavedResult.Slice(7, 1));
            cluster.carryOut(new Request.Restore(cancelled(List.of(lost))));
            cluster.awaitStatus(_ -> cluster.client.seekCopies(7).names().equals(List.of("earlier")));

            LeavingDisksTest.squares(cluster);

            cluster.awaitStatus(_ -> cluster.client.seekCopies(7).names().isEmpty());
            assertThat(cluster.client.fetch(cluster.client.results(7).getFirst()))
                    .isEqualTo(square);
        }
    }

    @Test
    void resultsKeepTheirOrderThoughTheDiskNotedTheLastFirstAndIsReadInParts() throws Exception {
        List<SavedResult> results = IntStream.range(0, 500)
                .mapToObj(n -> new SavedResult("part/" + n, LOST))
                .toList();
        Path data;
        try (var cluster = new InProcessCluster(root, 1)) {
            cluster.carryOut(new Request.Restore(cancelled(results)));
            Address holder = cluster.newAddress();
            data = cluster.data(holder);
            Node.format(cluster.config, holder, data);
            new ResultIndex(DataFolder.indexIn(data))
                    .keep(List.of(cancelled(results).only(List.of(results.getLast()), List.of())));
            cluster.start(List.of(holder));
            InProcessCluster.await(
                    () -> ResultIndex.read(DataFolder.indexIn(data)).anyMatch(run -> run.stop() != null));
        }
        Folders.delete(DataFolder.controlIn(data));

        for (int count : List.of(1, 3)) {
            List<DiskContents> parts = new ArrayList<>();
            for (int part = 0; part < count; part++) {
                parts.add(new DiskReader(data).contents(new InventoryPart(part, count)));
            }
            var findings = new DiskInventory();
            findings.add(0, DiskContents.sumOf(parts));

            assertThat(findings.runs().getFirst().listing().results())
                    .extracting(SavedResult::name)
                    .isEqualTo(results.stream().map(SavedResult::name).toList());
        }
    }

    /** The snapshot is a pipe, which holds the reader up between its listing of the files and its reading of the log. */
    @Test
    void aLogThatIsRolledWhileItIsReadIsReadAgain() throws Exception {
        Path segment = segmentOfALoneVoter();
        Path snapshot = segment.resolveSibling("snapshot.0_0");
        assertThat(new ProcessBuilder("mkfifo", snapshot.toString()).start().waitFor())
                .isZero();
        var reading = new FutureTask<>(() -> new DiskReader(dataOf(segment)).contents());
        Thread.ofPlatform().start(reading);

        try (OutputStream _ = Files.newOutputStream(snapshot)) {
            Files.delete(snapshot);
            Files.move(
                    segment,
                    Files.createDirectory(segment.resolveSibling("rolled")).resolve(segment.getFileName()));
        }

        assertThat(reading.get().unreadable()).isEmpty();
        assertThat(reading.get().lastRun()).isOne();
    }

    @Test
    void aSnapshotThatHasOnlyBegunToArriveIsNoDamage() throws Exception {
        Path segment = segmentOfALoneVoter();
        Path arriving = Files.createDirectories(segment.resolveSibling("../tmp/snapshot-5c1e"));
        Files.writeString(arriving.resolve("snapshot.1_900"), "a part");

        assertThat(new DiskReader(dataOf(segment)).contents().unreadable()).isEmpty();
    }

    private Path segmentOfALoneVoter() throws IOException {
        var cluster = new InProcessCluster(root, 1);
        try (cluster) {
            cluster.record("kept");
        }
        return cluster.logSegments(cluster.config.founders().getFirst()).getFirst();
    }

    private static Path dataOf(Path segment) {
        Path folder = segment.getParent();
        return new DiskReader(folder).isDataFolder() ? folder : dataOf(folder);
    }

    private static RunListing cancelled(List<SavedResult> results) {
        return new RunListing(
                7, "found", null, new RunListing.Stop(Phase.CANCELLED, null, "", results.size()), results, List.of());
    }
}
