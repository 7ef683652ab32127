package idem.cluster.store;

import static idem.cluster.store.Shelves.bytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.engine.ports.Retention;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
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

    /** Or a submission that is being stored would be collected as an orphan when the clock is set forward. */
    @Test
    void aBlobDoesNotAgeByTheTimeOfDay() throws IOException {
        Content blob = Content.of(new RetentionClass.Durable(), bytes(100));
        folder.write(blob.writes(1).iterator().next());
        Files.setLastModifiedTime(root.resolve("copies").resolve(blob.sha256()), FileTime.fromMillis(1));

        BlobAnswer.Stock stock = folder.stock();
        assertThat(stock.nowMs() - stock.durable().getFirst().writtenMs()).isBetween(0L, 60_000L);
    }

    private static Content layer(int epoch, int size) {
        return Content.of(new RetentionClass.Checkpoint(RUN, epoch), bytes(size));
    }

    private String[] filesIn(String name) {
        return root.resolve(name).toFile().list();
    }
}
