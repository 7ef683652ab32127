package idem.cluster.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.InventoryPart;
import idem.engine.ports.BlobRef;
import idem.engine.run.ResultList;
import idem.engine.run.SavedResult;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A voter keeps a packed result in about 80 bytes. The command that recovers them is given over twice that, and 32 MiB. */
public class RecoveryHeapTest {
    private static final int RESULTS = Integer.getInteger("idem.results", 300_000);
    private static final int IN_A_PACK = 1_000;

    @Test
    @OpenBug(name = "recovery-needs-gigabytes", symptom = "OutOfMemoryError")
    void threeDisksResultsAreAddedUpInASmallHeap() throws Exception {
        Process command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx80m",
                        "-XX:+UseSerialGC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        RecoveryHeapTest.class.getName())
                .redirectErrorStream(true)
                .start();

        assertThat(command.inputReader().lines()).containsExactly("found " + RESULTS);
    }

    public static void main(String[] arguments) {
        var inventory = new DiskInventory();
        for (int disk = 0; disk < 3; disk++) {
            ResultList results = ResultList.of(IntStream.range(0, RESULTS).mapToObj(RecoveryHeapTest::result));
            var run = new RunListing(1, "run", null, null, results, List.of());
            var contents = new DiskContents(
                    List.of(run),
                    Set.copyOf(results.blobs().map(BlobRef::sha256).toList()),
                    List.of());
            contents.places().note(run, 0, InventoryPart.WHOLE);
            inventory.add(disk, contents);
        }
        System.out.println(
                "found " + inventory.runs().getFirst().listing().confirmed().size());
    }

    private static SavedResult result(int number) {
        var pack = new BlobRef("%064x".formatted(number / IN_A_PACK), 20 * IN_A_PACK, List.of());
        return new SavedResult(
                "note-" + number + ".txt",
                pack,
                List.of(),
                "%064x".formatted(number),
                new SavedResult.Slice(20 * (number % IN_A_PACK), 20));
    }
}
