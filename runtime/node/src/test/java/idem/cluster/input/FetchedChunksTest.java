package idem.cluster.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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

    @Test
    void soDoesOneThatReadsSmallResultsAcrossTheirPacks() {
        int packs = 40;
        int resultBytes = 4_096;
        byte[][] contents = new byte[packs][1 << 20];
        IntStream.range(0, packs).forEach(pack -> new Random(pack).nextBytes(contents[pack]));
        List<BlobRef> refs = Stream.of(contents)
                .map(bytes -> new BlobRef(Sha256.of(bytes), bytes.length, List.of()))
                .toList();
        List<BlobRef> fetches = new ArrayList<>();
        var fetched = new FetchedChunks(pack -> {
            fetches.add(pack);
            return contents[refs.indexOf(pack)];
        });

        byte[] read = new byte[resultBytes];
        for (int at = 0; at < 20 * resultBytes; at += resultBytes) {
            for (int pack = 0; pack < packs; pack++) {
                byte[] own = Arrays.copyOfRange(contents[pack], at, at + resultBytes);
                var place = new BlobRef.InPack(refs.get(pack), at);
                fetched.read(new BlobRef(Sha256.of(own), resultBytes, List.of(), null, place), 0, read, 0, resultBytes);
                assertThat(read).isEqualTo(own);
            }
        }

        assertThat(fetches.size()).isLessThanOrEqualTo(5 * packs);
        var wrong = new BlobRef("0".repeat(64), 1, List.of(), null, new BlobRef.InPack(refs.getFirst(), 0));
        assertThatThrownBy(() -> fetched.read(wrong, 0, read, 0, 1)).hasMessageContaining("lack its hash");
    }
}
