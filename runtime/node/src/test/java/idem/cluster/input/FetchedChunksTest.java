package idem.cluster.input;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetchedChunksTest {
    private static final int SIZE = 100_000;

    @Test
    void aWiringThatReadsManyChunksInTurnFetchesEachOnlyAFewTimes() {
        List<BlobRef> chunks = IntStream.range(0, 9)
                .mapToObj(chunk -> new BlobRef(String.valueOf(chunk).repeat(64), SIZE, List.of()))
                .toList();
        List<BlobRef> fetches = new ArrayList<>();
        var fetched = new FetchedChunks(chunk -> {
            fetches.add(chunk);
            int number = chunks.indexOf(chunk);
            byte[] bytes = new byte[SIZE];
            IntStream.range(0, SIZE).forEach(at -> bytes[at] = (byte) (at + number));
            return bytes;
        });

        byte[] read = new byte[2];
        for (int at = 0; at < SIZE; at += 999) {
            for (int chunk = 0; chunk < chunks.size(); chunk++) {
                fetched.read(chunks.get(chunk), at, read, 1, 1);
                assertThat(read[1]).isEqualTo((byte) (at + chunk));
            }
        }

        assertThat(fetches.size()).isLessThanOrEqualTo(5 * chunks.size());
    }
}
