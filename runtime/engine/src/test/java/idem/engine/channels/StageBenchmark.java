package idem.engine.channels;

import idem.engine.calls.Fold;
import idem.engine.calls.Words;
import idem.engine.futures.Cell;
import idem.engine.ports.SharedBytes;
import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Times each stage of a request's way from a sender's block to its receiver's method, in ns a request. The requests are like the main
 * job's claims. Its arguments are how many merges a shard has, how many senders each has, how many requests each of those sends in a
 * period, how many keys a period has, and how many periods queue up before any is served, as in a replay.
 * Run it with a node's options:
 *
 * <pre>
 * java @cli/target/lib/jvm.options -XX:+UseParallelGC -XX:+UseTransparentHugePages -XX:InlineSmallCode=1000 \
 *     -cp 'cli/target/lib/*:runtime/engine/target/test-classes' idem.engine.channels.StageBenchmark 1 12000 110 28750 1
 * </pre>
 */
final class StageBenchmark {
    private static final int STRIDE = 6;
    private static final int PERIODS = 100;
    private static final int SEGMENTS_PER_BATCH = 16;
    private static final long QUEUE_BYTES = 64 << 20;

    private final ReceivingShard shard = new ReceivingShard(QUEUE_BYTES);
    private final SegmentReader reader = new SegmentReader(shard.table);
    private final List<Merge> merges = new ArrayList<>();
    private final List<Sender> senders = new ArrayList<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Stage, long[]> nsByLap = new EnumMap<>(Stage.class);
    private final ByteSink out = new ByteSink();
    private final int requests;
    private final int keys;
    private int period;
    private int lap;
    private long history;

    private enum Stage {
        HASH,
        PACK,
        ARRIVE,
        MERGE,
        SERVE
    }

    private static final class Sender {
        final int id;
        final long receiver;
        int[] words = {};
        long position;
        long startHash;
        long endHash;

        Sender(int id, long receiver) {
            this.id = id;
            this.receiver = receiver;
        }

        int positions() {
            return words.length - 2;
        }
    }

    private StageBenchmark(int mergeCount, int fanIn, int requests, int keys) {
        this.requests = requests;
        this.keys = keys;
        for (long receiver = ReceivingShard.RECEIVER; merges.size() < mergeCount; receiver++) {
            merges.add(shard.merge(receiver, fanIn));
            for (int id = 0; id < fanIn; id++) {
                senders.add(new Sender(id, receiver));
            }
        }
        Collections.shuffle(senders, random);
    }

    public static void main(String[] arguments) {
        int[] shape = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
        new StageBenchmark(shape[0], shape[1], shape[2], shape[3]).run(shape[4]);
    }

    private void run(int periodsQueued) {
        for (; period < PERIODS; lap++) {
            for (int end = period + periodsQueued; period < end; period++) {
                for (int first = 0; first < senders.size(); first += SEGMENTS_PER_BATCH) {
                    sendBatch(senders.subList(first, Math.min(first + SEGMENTS_PER_BATCH, senders.size())));
                }
            }
            merges.forEach(this::serve);
        }
        nsByLap.forEach((stage, ns) -> {
            Arrays.sort(ns, 0, lap);
            System.out.printf("%s %.1f  ", stage, (double) ns[lap / 2] / periodsQueued / senders.size() / requests);
        });
        System.out.printf("history %016x%n", history);
    }

    private void sendBatch(List<Sender> some) {
        some.forEach(sender -> sender.words = runAndMark());
        out.clear();
        long startNs = System.nanoTime();
        for (Sender sender : some) {
            sender.startHash = sender.endHash;
            sender.endHash += StreamHash.of(sender.words, 0, sender.positions(), sender.position);
        }
        startNs = charge(Stage.HASH, startNs);
        for (Sender sender : some) {
            out.putSigned(sender.id);
            out.putSigned(sender.receiver);
            out.putUnsigned(0);
            out.putUnsigned(sender.position);
            out.putUnsigned(sender.positions());
            out.putLong(sender.startHash);
            out.putLong(sender.endHash);
            out.putUnsigned(0);
            out.putUnsigned(sender.words.length);
            int lengthAt = out.size();
            out.putInt(0);
            EntryCodec.pack(sender.words, 0, sender.words.length, out);
            out.setInt(lengthAt, out.size() - lengthAt - Integer.BYTES);
            sender.position += sender.positions();
        }
        var _ = charge(Stage.PACK, startNs);
        var batch = SharedBytes.of(out.toArray(), 0);
        var in = new ByteSource(batch.array());
        startNs = System.nanoTime();
        var _ = reader.read(in, batch.length(), batch, new Cell[0], startNs);
        var _ = charge(Stage.ARRIVE, startNs);
    }

    private int[] runAndMark() {
        int count = requests / 2 + random.nextInt(requests + 1);
        int[] words = new int[2 + count * STRIDE + 3];
        words[0] = Entry.runHeader(0, STRIDE, false);
        words[1] = count * STRIDE;
        int at = 2;
        for (int key :
                random.ints(count, period * keys, (period + 1) * keys).sorted().toArray()) {
            words[at] = key;
            words[at + 1] = key / 100;
            Words.setDouble(words, at + 2, random.nextDouble(1e6));
            Words.setLong(words, at + 4, random.nextLong());
            at += STRIDE;
        }
        words[at] = Entry.header(Entry.MARK, 2);
        Words.setLong(words, at + 1, (period + 1L) * keys);
        return words;
    }

    private void serve(Merge merge) {
        long startNs = System.nanoTime();
        for (Inbox sorted = merge.next(); !sorted.isEmpty(); sorted = merge.next()) {
            startNs = charge(Stage.MERGE, startNs);
            fold(sorted);
            startNs = charge(Stage.SERVE, startNs);
        }
    }

    private void fold(Inbox sorted) {
        int[] index = sorted.array();
        int[] rows = sorted.rows();
        int first = Entry.payload(index, sorted.at);
        int end = Entry.end(index, sorted.at);
        for (int at = first; at < end; at += KeySort.ENTRY_WORDS) {
            int row = index[at];
            long folded = Fold.of(Fold.of(history, index[at + 1]), rows[row], rows[row + 1]);
            history = Fold.of(Fold.of(folded, rows[row + 2], rows[row + 3]), rows[row + 4], rows[row + 5]);
        }
        sorted.removeFromRun((end - first) / KeySort.ENTRY_WORDS);
    }

    /** Returns the time. */
    private long charge(Stage stage, long startNs) {
        long nowNs = System.nanoTime();
        nsByLap.computeIfAbsent(stage, _ -> new long[PERIODS])[lap] += nowNs - startNs;
        return nowNs;
    }
}
