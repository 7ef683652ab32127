package idem.engine.channels;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.engine.blocks.BlockPool;
import idem.engine.ports.SharedBytes;
import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import idem.engine.wire.WordBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class WordQueueTest {
    private final Queue queue = new Queue();
    private final AtomicInteger readers = new AtomicInteger();

    /** Each request is one word, which holds its number and, in the lowest bit, its method. */
    private final List<Integer> queued = new ArrayList<>();

    private int requests;

    private static final class Queue extends WordQueue {
        @Override
        BlockPool buffers() {
            return BlockPool.ofThisThread();
        }

        @Override
        protected Future<?> future(long caller, long number) {
            throw new AssertionError("no request here carries a future");
        }

        List<Integer> takeRun() {
            assertThat(load()).isTrue();
            fuseRuns();
            List<Integer> run = requestsIn(words, at, Entry.end(words, at));
            at = Entry.end(words, at);
            if (at == end) {
                dropFront();
            }
            return run;
        }
    }

    @Test
    void runsThatOnlyASliceHasPartedAreReadAsOne() {
        queue.append(packed(run(0, 100)));
        appendWords(run(0, 1));
        queue.append(packed(run(0, 100)));
        appendWords(run(1, 7));

        assertThat(queue.takeRun()).isEqualTo(queued.subList(0, 201));
        assertThat(queue.takeRun()).isEqualTo(queued.subList(201, 208));
        assertThat(queue.isEmpty()).isTrue();
        assertThat(readers).hasValue(0);
    }

    @Test
    void whatIsReadAndWhatIsSavedFromAnyPositionAreWhatWasQueued() {
        var random = new Random(1);
        for (int step = 0; step < 3000; step++) {
            switch (random.nextInt(queued.isEmpty() ? 2 : 4)) {
                case 0 -> appendWords(run(random.nextInt(2), 1 + random.nextInt(40)));
                case 1 -> queue.append(packed(run(random.nextInt(2), 1 + random.nextInt(40))));
                case 2 -> {
                    List<Integer> run = queue.takeRun();
                    assertThat(run).isEqualTo(queued.subList(0, run.size()));
                    queued.subList(0, run.size()).clear();
                }
                default -> {
                    assertThat(queue.load()).isTrue();
                    queue.fuseRuns();
                    int skipped = random.nextInt(queued.size() + 1);
                    assertThat(savedAfter(skipped)).isEqualTo(queued.subList(skipped, queued.size()));
                }
            }
        }
    }

    @Test
    void segmentsThatWaitLetGoOfTheirBatchesOnceThoseAreOverBudget() {
        var held = new HeldBatches(2500);
        List<byte[]> batches = new ArrayList<>();
        for (int batch = 0; batch < 10; batch++) {
            held.nextBatch(1000);
            Piece piece = packed(run(batch % 2, 100));
            batches.add(requireNonNull(piece.packed()).array());
            held.add(piece);
            queue.append(piece);
        }
        assertThat(readers).hasValue(3);

        held.releaseAll();
        assertThat(readers).hasValue(0);
        batches.forEach(batch -> Arrays.fill(batch, (byte) 0));
        assertThat(savedAfter(0)).isEqualTo(queued);
    }

    @Test
    void requestsAreCountedWhereTheyLie() {
        var random = new Random(2);
        long expected = 0;
        for (int piece = 1; piece <= 200; piece++) {
            var words = new WordBuffer();
            for (int group = random.nextInt(6); group >= 0; group--) {
                expected += putEntries(words, random);
            }
            var out = new ByteSink();
            EntryCodec.pack(words.array(), 0, words.size(), out);
            queue.append(new Piece(new SharedBytes(out.toArray(), 0, out.size(), readers), words.size(), 0));

            assertThat(queue.countRequests()).isEqualTo(expected);
            assertThat(readers).as("pieces that are still packed").hasValue(piece);
        }
        assertThat(queue.load()).isTrue();
        assertThat(queue.countRequests()).isEqualTo(expected);
    }

    /** Puts a run, or some entries that are alike, and returns how many requests that is. */
    private static int putEntries(WordBuffer words, Random random) {
        int count = 1 + random.nextInt(random.nextBoolean() ? 4 : 300);
        int stride = 1 + random.nextInt(40);
        int kind = random.nextInt(5);
        if (kind < 2) {
            words.putInt(Entry.runHeader(1, stride, kind == 1)).putInt(count * stride + 2 * kind);
            random.ints(count * stride + 2L * kind).forEach(words::putInt);
            return count;
        }
        for (int i = 0; i < count; i++) {
            if (kind == 2) {
                words.putInt(Entry.LONG << 16 | 1).putInt(stride);
            } else {
                words.putInt(stride << 16 | (kind == 3 ? 1 : Entry.MARK));
            }
            random.ints(stride, 0, 1000).forEach(words::putInt);
        }
        return kind == 4 ? 0 : count;
    }

    private int[] run(int method, int count) {
        int[] run = new int[2 + count];
        run[0] = Entry.runHeader(method, 1, false);
        run[1] = count;
        for (int at = 2; at < run.length; at++) {
            run[at] = 2 * requests++ + method;
            queued.add(run[at]);
        }
        return run;
    }

    private void appendWords(int[] run) {
        queue.append(BlockPool.ofThisThread().exchange(run.clone(), 0, run.length, run.length), run.length, run[1]);
    }

    private Piece packed(int[] run) {
        var out = new ByteSink();
        EntryCodec.pack(run, 0, run.length, out);
        return new Piece(new SharedBytes(out.toArray(), 0, out.size(), readers), run.length, run[1]);
    }

    private List<Integer> savedAfter(int positions) {
        var out = new ByteSink();
        int[] words = new int[queue.packAfter(positions, new WordBuffer(), out)];
        EntryCodec.unpack(new ByteSource(out.toArray()), words, 0, words.length);
        return requestsIn(words, 0, words.length);
    }

    private static List<Integer> requestsIn(int[] words, int from, int to) {
        List<Integer> found = new ArrayList<>();
        for (int entry = from; entry < to; entry = Entry.end(words, entry)) {
            for (int at = Entry.payload(words, entry); at < Entry.end(words, entry); at++) {
                assertThat(words[at] % 2).isEqualTo(Entry.code(words[entry]));
                found.add(words[at]);
            }
        }
        return found;
    }
}
