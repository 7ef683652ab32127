package idem.engine.channels;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.wire.WordBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class StreamHashTest {
    private static final long START = (1L << 40) + 300;
    private static final int PAYLOAD = 1200;

    private final int[] payload = new Random(1).ints(PAYLOAD).toArray();

    @Test
    void doesNotDependOnWhereTheStreamIsCut() {
        var stream = new WordBuffer()
                .putInt(2 << 16 | Entry.MARK)
                .putLong(5)
                .putInt(1 << 16)
                .putInt(9);
        int[] run = run(1, 7, payload);
        stream.append(run, 0, run.length).append(run, 0, run.length).putInt(Entry.CLOSE);
        int positions = 5 + 2 * PAYLOAD + 1;
        long whole = StreamHash.of(stream.array(), 0, positions, START);

        for (int cut = 5; cut <= positions; cut++) {
            int[] words = stream.array().clone();
            long before = StreamHash.of(words, 0, cut, START);
            int[] rest = Arrays.copyOfRange(words, Entry.skip(words, 0, cut), words.length);

            assertThat(before + StreamHash.of(rest, 0, positions - cut, START + cut))
                    .isEqualTo(whole);
        }
    }

    @Test
    void showsAnySwapWithTheFirstWord() {
        Set<Long> hashes = new HashSet<>();
        for (int other = 0; other < PAYLOAD; other++) {
            int[] swapped = payload.clone();
            swapped[0] = payload[other];
            swapped[other] = payload[0];
            hashes.add(StreamHash.of(run(1, 7, swapped), 0, PAYLOAD, START));
        }

        assertThat(hashes).hasSize(PAYLOAD);
    }

    @Test
    void showsAnotherMethodOrFutureEvenAmongZeros() {
        int[] zeros = new int[3];

        assertThat(new long[] {
                    StreamHash.of(run(1, 7, zeros), 0, 3, START),
                    StreamHash.of(run(2, 7, zeros), 0, 3, START),
                    StreamHash.of(run(1, 8, zeros), 0, 3, START)
                })
                .doesNotHaveDuplicates();
    }

    private static int[] run(int method, int future, int[] requests) {
        var run = new WordBuffer().putInt(Entry.runHeader(method, 1, true)).putInt(2 + requests.length);
        run.putInt(~3).putInt(future).append(requests, 0, requests.length);
        return Arrays.copyOf(run.array(), run.size());
    }
}
