package idem.cluster.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.ReconfigurationMarker;
import idem.cluster.consensus.RestartMarker;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.IndexProgress;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.StoredBlobs;
import idem.cluster.protocol.LogPosition;
import idem.cluster.transport.Address;
import idem.engine.run.Phase;
import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.Outcome;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Old records that the frozen clusters of the command's tests lack, spelt out byte by byte. */
class RareRecordsTest {
    private static final String RUN_7 = "0e" + text("id") + "00";
    private static final String NONE = "0100";
    private static final String ONE_RESULT = "0101" + "01" + text("a") + "01" + text("hash") + "02" + NONE;

    @TempDir
    Path folder;

    @Test
    void anOutcomeFromBeforeThrowsWereCountedHasNone() {
        byte[] old = HexFormat.of().parseHex(NONE + "01020406" + NONE + NONE + NONE);
        var outcome = new Outcome(List.of(), new Children(1, 2, 3), Map.of(), List.of(), List.of());

        assertThat(StoredBlobs.outcome(old)).isEqualTo(outcome);
        assertThat(StoredBlobs.outcome(RecordCodec.of(Outcome.class).encode(outcome)))
                .isEqualTo(outcome);
    }

    @Test
    void aMemoThatAnOldNodeLeftInMemoryIsRead() {
        byte[] old = HexFormat.of().parseHex("01" + "0101" + "01" + text("a") + "0a" + "010406");

        assertThat(RecordCodec.of(RestartMarker.class).decode(OldRecords.memo(old)))
                .isEqualTo(new RestartMarker(
                        new ReconfigurationMarker(List.of(new Address("a", 5)), new LogPosition(2, 3))));
    }

    @Test
    void aStrandedResultBecomesConfirmed() throws IOException {
        IndexProgress run = known(imported(RUN_7 + "00" + NONE + ONE_RESULT, "01"));

        assertThat(run.results()).isOne();
        assertThat(run.disputed()).isEmpty();
    }

    @Test
    void aDisputedResultStaysSo() throws IOException {
        IndexProgress run = known(imported(RUN_7 + "00" + NONE + ONE_RESULT, "03"));

        assertThat(run.results()).isZero();
        assertThat(run.disputed()).containsExactly("a");
    }

    @Test
    void anEndThatWasNotConfirmedStaysSo() throws IOException {
        String stop = "01" + "0102" + "00" + text("\0unconfirmed\0why") + "00";

        assertThat(ResultIndex.read(imported(RUN_7 + stop + NONE + NONE, "00")).map(RunListing::stop))
                .containsExactly(new RunListing.Stop(Phase.FAILED, null, "why", 0).unconfirmed());
    }

    private static IndexProgress known(Path index) {
        return new ResultIndex(index).summary().known().get("id");
    }

    /** Imports an index of one record, whose two positions both have this count of results. */
    private Path imported(String listing, String count) throws IOException {
        byte[] record = HexFormat.of().parseHex("01" + listing + ("01" + count + "0000").repeat(2));
        Files.write(
                folder.resolve("index"),
                ByteBuffer.allocate(3 * Integer.BYTES + record.length)
                        .putInt(0xF11D_E8A5)
                        .putInt(record.length)
                        .putInt(Draft.checksum(record, 0, record.length))
                        .put(record)
                        .array());
        Importer importer = Importer.read(folder);
        assertThat(importer.failures()).isEmpty();
        importer.writeTo(folder.resolve("new"));
        return folder.resolve("new/index");
    }

    private static String text(String ascii) {
        return "01" + HexFormat.of().toHexDigits((byte) ascii.length())
                + HexFormat.of().formatHex(ascii.getBytes(StandardCharsets.US_ASCII));
    }
}
