package idem.engine.ports;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChunkedBlobTest {
    private static final long LARGEST = Integer.MAX_VALUE;

    private final ChunkedBlob blob = ChunkedBlob.of(
            "whole",
            List.of(
                    new BlobRef("a", Integer.MAX_VALUE, List.of(1)),
                    new BlobRef("b", 1, List.of(2)),
                    new BlobRef("c", Integer.MAX_VALUE, List.of(3))));

    @Test
    void findsTheChunkOfEachPositionBeyondTwoGibibytes() {
        assertThat(blob.size()).isEqualTo(2 * LARGEST + 1);
        assertThat(LongStream.of(0, LARGEST - 1, LARGEST, LARGEST + 1, 2 * LARGEST)
                        .mapToObj(blob::indexAt))
                .containsExactly(0, 0, 1, 2, 2);
        assertThat(blob.startOf(2)).isEqualTo(LARGEST + 1);
        assertThatThrownBy(() -> blob.indexAt(blob.size())).isInstanceOf(IndexOutOfBoundsException.class);
    }

    @Test
    void namesNoHolder() {
        assertThat(blob.blob(1)).isEqualTo(new BlobRef("b", 1, List.of()));
    }
}
