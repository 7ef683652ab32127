package idem.cluster.store;

import static idem.cluster.store.Shelves.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.engine.ports.Retention;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BlobFolderTest {
    private static final int RUN = 1;

    @TempDir
    Path root;

    private BlobFolder folder;

    @BeforeEach
    void open() throws IOException {
        folder = new BlobFolder(root, System::nanoTime);
    }

    @Test
    void filesThatAreWrittenOverKeepNothingOfTheirPastAndDoNotPileUp() throws IOException {
        int[] sizes = {9_000, 100, 0, 50_000, 7, 2 * BlobRequest.PIECE_BYTES, 3};
        for (int epoch = 0; epoch < sizes.length; epoch++) {
            Content layer = layer(epoch, sizes[epoch]);
            for (BlobRequest.Write write : layer.writes(1)) {
                folder.write(write);
            }
            folder.retainCheckpoints(RUN, new Retention(epoch, new long[0]));
            folder.verify(layer.sha256());
            assertThat(folder.read(layer.sha256(), sizes[epoch], 0)).isEqualTo(Content.pieceAt(layer.bytes(), 0));
            assertThat(filesIn("copies")).hasSize(1);
            assertThat(filesIn("uploads")).hasSizeLessThanOrEqualTo(1);
        }
        folder.dropCheckpoints(RUN);
        assertThat(filesIn("copies")).isEmpty();
        assertThat(filesIn("uploads")).isEmpty();
    }

    @Test
    void anUploadThatARestartInterruptedIsNotConfirmed() throws IOException {
        List<BlobRequest.Write> writes = new ArrayList<>();
        layer(1, BlobRequest.PIECE_BYTES + 1).writes(1).forEach(writes::add);
        folder.write(writes.getFirst());
        open();
        assertThatThrownBy(() -> folder.write(writes.getLast())).hasMessageContaining("out of turn");
        assertThat(filesIn("copies")).isEmpty();
    }

    @Test
    void aDamagedPieceIsNotConfirmed() {
        BlobRequest.Write write = layer(1, 1_000).writes(1).iterator().next();
        write.piece().array()[500] ^= 1;
        assertThatThrownBy(() -> folder.write(write)).hasMessageContaining("damaged");
        assertThat(filesIn("copies")).isEmpty();
    }

    @Test
    void aSmallBlobThatIsStoredAgainIsRenewedAndIsRewrittenOnlyIfItIsDamaged() throws IOException {
        Content blob = Content.of(new RetentionClass.Durable(), bytes(100));
        BlobRequest.Write write = blob.writes(1).iterator().next();
        Path file = root.resolve("copies").resolve(blob.sha256());
        folder.write(write);
        Path first = Files.createLink(root.resolve("first"), file);
        DurableCopy scanned = folder.stock().durable().getFirst();

        folder.write(write);
        folder.dropUnlessRewritten(scanned);
        assertThat(Files.isSameFile(file, first)).isTrue();

        Files.write(file, new byte[100]);
        folder.write(write);
        assertThat(file).hasBinaryContent(blob.bytes());

        write.piece().array()[write.piece().start()] ^= 1;
        assertThatThrownBy(() -> folder.write(write)).hasMessageContaining("damaged");
    }

    /** Or a submission that is being stored would be collected as an orphan when the clock is set forward. */
    @Test
    void aBlobDoesNotAgeByTheTimeOfDay() throws IOException {
        Content blob = Content.of(new RetentionClass.Durable(), bytes(100));
        folder.write(blob.writes(1).iterator().next());
        Files.setLastModifiedTime(root.resolve("copies").resolve(blob.sha256()), FileTime.fromMillis(1));

        BlobAnswer.Stock stock = folder.stock();
        assertThat(stock.nowMs() - stock.durable().getFirst().writtenMs()).isBetween(0L, 60_000L);
    }

    /** A blob that nothing names is collected at the age of half an hour. */
    @Test
    void aRestartDoesNotMakeABlobYoungAgain() throws IOException {
        Content blob = Content.of(new RetentionClass.Durable(), bytes(100));
        folder.write(blob.writes(1).iterator().next());
        Duration age = Duration.ofMinutes(29);
        Files.setLastModifiedTime(
                root.resolve("copies").resolve(blob.sha256()),
                FileTime.from(Instant.now().minus(age)));

        open();
        assertThat(folder.ageOfInherited(blob.sha256())).isGreaterThanOrEqualTo(age);

        assertThat(folder.hold(blob.sha256(), 100, 0)).isTrue();
        open();
        assertThat(folder.ageOfInherited(blob.sha256())).isLessThan(Duration.ofMinutes(5));
    }

    @Test
    void aLayerWhoseSenderDiedIsDroppedWithItsEpoch() throws IOException {
        Content trailing = layer(1, BlobRequest.PIECE_BYTES + 1);
        folder.write(trailing.write(1, 0, BlobRequest.PIECE_BYTES));
        folder.write(layer(1, BlobRequest.PIECE_BYTES + 2).write(2, 0, BlobRequest.PIECE_BYTES));

        folder.retainCheckpoints(RUN, new Retention(2, new long[] {Retention.key(1, trailing.sha256())}));
        folder.write(trailing.write(1, BlobRequest.PIECE_BYTES, 1));

        assertThat(filesIn("uploads")).isEmpty();
        assertThat(folder.verify(trailing.sha256())).isTrue();
    }

    @Test
    void layersLeaveRoomForResults() throws IOException {
        int roomBytes = 900_000;
        folder = new BlobFolder(root, () -> BlobStore.HEADROOM_BYTES + roomBytes - bytesOfCopies(), System::nanoTime);

        assertThatThrownBy(() -> {
                    for (int epoch = 0; epoch < 1000; epoch++) {
                        store(layer(epoch, 10_000));
                    }
                })
                .hasMessageContaining("is full");
        store(Content.of(new RetentionClass.Durable(), bytes(roomBytes / 10)));

        assertThat(bytesOfCopies()).isBetween(roomBytes - 20_000L, (long) roomBytes);
    }

    @Test
    void aRepairedLayerIsKnownAsOneAfterARestartAndUntilItIsDropped() throws IOException {
        Content copy = Content.of(new RetentionClass.Durable(), bytes(100));
        store(copy);
        store(Content.of(new RetentionClass.Durable(), bytes(200)));
        folder.markAsLayer(copy.sha256());

        open();
        folder.dropCheckpoints(RUN);
        assertThat(folder.stock().repairedLayers()).containsExactly(copy.sha256());

        for (DurableCopy listed : folder.stock().durable()) {
            folder.dropUnlessRewritten(listed);
        }
        store(copy);
        open();
        assertThat(folder.stock().repairedLayers()).isEmpty();
    }

    private void store(Content content) throws IOException {
        for (BlobRequest.Write write : content.writes(1)) {
            folder.write(write);
        }
    }

    private long bytesOfCopies() {
        return Stream.of(root.resolve("copies").toFile().listFiles())
                .mapToLong(File::length)
                .sum();
    }

    private static Content layer(int epoch, int size) {
        return Content.of(new RetentionClass.Checkpoint(RUN, epoch), bytes(size));
    }

    private String[] filesIn(String name) {
        return root.resolve(name).toFile().list();
    }
}
