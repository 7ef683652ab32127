package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Origin;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.ResultList;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A snapshot is streamed, and has the bytes that it would have as one array. */
public class LargeSnapshotTest {
    private static final int RESULTS = 250_000;

    @TempDir
    Path folder;

    @Test
    void theBytesAreThoseOfOneArrayWhereverTheBufferEnds() throws IOException {
        Path file = folder.resolve("snapshot");
        for (int shift = 0; shift < 300; shift += 7) {
            Ledger ledger = Ledger.EMPTY;
            for (int run = 0; run < 400; run++) {
                ledger = ledger.apply(stopped("x".repeat(run == 0 ? 70_000 + shift : shift) + run, run % 3));
            }
            byte[] whole = LedgerMachine.LEDGERS.encode(ledger);

            SealedFile.write(file, LedgerMachine.LEDGERS, ledger);

            assertThat(file)
                    .hasBinaryContent(SealedFile.seal(whole))
                    .hasSize(SealedFile.sizeOf(LedgerMachine.LEDGERS, ledger));
            assertThat(LedgerMachine.LEDGERS.encode(SealedFile.read(file, LedgerMachine.LEDGERS)))
                    .isEqualTo(whole);
        }
    }

    @Test
    void damageIsNoticed() throws IOException {
        Path file = folder.resolve("snapshot");
        SealedFile.write(file, LedgerMachine.LEDGERS, Ledger.EMPTY.apply(stopped("run", 1_000)));
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length / 2]++;
        Files.write(file, bytes);

        assertThatThrownBy(() -> SealedFile.read(file, LedgerMachine.LEDGERS)).hasMessageContaining("damaged");
    }

    @Test
    void aLedgerOfOverHalfTheHeapIsWrittenAndRead() throws IOException {
        Process voter = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx96m",
                        "-XX:+UseG1GC",
                        "-cp",
                        System.getProperty("java.class.path"),
                        LargeSnapshotTest.class.getName(),
                        folder.resolve("snapshot").toString())
                .redirectErrorStream(true)
                .start();

        assertThat(voter.inputReader().lines()).containsExactly("read " + RESULTS);
        assertThat(Files.size(folder.resolve("snapshot"))).isGreaterThan(48 << 20);
    }

    public static void main(String[] arguments) throws IOException {
        Path file = Path.of(arguments[0]);
        SealedFile.write(file, LedgerMachine.LEDGERS, Ledger.EMPTY.apply(stopped("run", RESULTS)));
        Ledger read = SealedFile.read(file, LedgerMachine.LEDGERS);
        System.out.println("read " + read.runs().getFirst().state().results().size());
    }

    private static Entry stopped(String identity, int results) {
        var pack = new BlobRef("0".repeat(64), 1, List.of(1));
        ResultList saved = ResultList.of(IntStream.range(0, results)
                .mapToObj(result -> new SavedResult(
                        result + "-" + "n".repeat(185) + result,
                        pack,
                        List.of(),
                        "%064x".formatted(result),
                        new SavedResult.Slice(0, 1))));
        return new Entry.Submit(identity, Origin.UNKNOWN, RunState.stopped(Phase.CANCELLED, saved, null, ""), 1);
    }
}
