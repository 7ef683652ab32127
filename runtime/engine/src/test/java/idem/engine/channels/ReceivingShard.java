package idem.engine.channels;

import idem.api.Merged;
import idem.engine.blocks.Blocks;
import idem.engine.calls.CursorPages;
import idem.engine.calls.Outlet;
import idem.engine.calls.Protocol;
import idem.engine.calls.Run;
import idem.engine.calls.SharedParts;
import idem.engine.calls.Stub;
import idem.engine.calls.Values;
import idem.engine.calls.WordReader;
import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureName;
import idem.engine.futures.FutureTable;
import idem.engine.ports.SharedBytes;
import idem.engine.snapshot.Image;
import idem.engine.snapshot.ImageChain;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.engine.trace.NodeTrace;
import idem.engine.trace.RunClock;
import idem.engine.trace.ShardOrigin;
import idem.engine.trace.Tracer;
import idem.engine.trace.WaitKind;
import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import idem.engine.wire.WordBuffer;
import idem.verifier.heap.StaticObjects;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;

/** The receiving ends of one shard, with nothing around them. Tests put requests in, serve them, and take checkpoints. */
@SuppressWarnings("NullAway") // It sends no batch.
final class ReceivingShard {
    static final long RECEIVER = 1_000_000;
    static final int NO_FUTURE = -1;

    /** This method's requests are entries of their own, and the others' are in runs. */
    static final int ALONE = 2;

    private static final ClassLoader LOADER = ReceivingShard.class.getClassLoader();
    private static final StaticObjects STATICS = StaticObjects.of(new TreeMap<>(), LOADER);
    private static final Values VALUES = new Values(LOADER, List.of());
    private static final int FUTURES_CALLER = 7;
    private static final int STRIDE = 2;

    final Blocks blocks = new Blocks();
    final AtomicInteger logReaders = new AtomicInteger();
    final ChannelTable table;
    private final long queueBytes;

    /** A request, or a mark if that is its code. */
    record Item(int code, int key, int serial, int future) {}

    private interface Keyed extends Merged {
        void first(int key, int serial);

        void second(int key, int serial);

        void third(int key, int serial);
    }

    ReceivingShard(long queueBytes) {
        this(queueBytes, _ -> 0);
    }

    /** Makes shard 0. What it has for other shards is never sent. */
    ReceivingShard(long queueBytes, LongToIntFunction shardOf) {
        this.queueBytes = queueBytes;
        var futures = new FutureTable(VALUES, new SharedParts(), _ -> true, deaf(FutureTable.Listener.class), _ -> {});
        var tracer = new Tracer(
                new NodeTrace(0, new RunClock(() -> 0), null), null, new ShardOrigin(WaitKind.CORE, 0, 0), () -> null);
        var assembler = new BatchAssembler(0, null, tracer);
        table = new ChannelTable(
                0,
                shardOf,
                futures,
                blocks,
                assembler,
                queueBytes,
                Runtime.getRuntime().availableProcessors(),
                () -> 0);
        table.tell(deaf(ChannelTable.Receivers.class), deaf(Senders.class));
    }

    Inbox inbox(int sender) {
        return table.inbox(Channel.requests(sender, RECEIVER));
    }

    Merge merge(int senders) {
        return merge(RECEIVER, senders);
    }

    Merge merge(long receiver, int senders) {
        Inbox[] inboxes = new Inbox[senders];
        Arrays.setAll(inboxes, sender -> table.inbox(Channel.requests(sender, receiver)));
        return new Merge(table, receiver, inboxes, new KeysOnly());
    }

    /** Hands some items over in a block, as a sender in the same shard does. */
    void deliver(int sender, List<Item> items) {
        int[] words = entriesOf(items);
        long block = blocks.allocate(words.length);
        System.arraycopy(words, 0, blocks.array(block), Blocks.first(block), words.length);
        blocks.setUsed(block, words.length);
        futuresOf(items).forEach(future -> blocks.mention(block, future));
        inbox(sender).takeBlocks(block, block, positionsOf(words));
    }

    /** Sends a part of a stream as a segment, as a sender in another shard of this node does. */
    void send(int sender, List<Item> stream, int from, int to) {
        int[] before = entriesOf(stream.subList(0, from));
        int[] words = entriesOf(stream.subList(from, to));
        int start = positionsOf(before);
        long startHash = StreamHash.of(before, 0, start, 0);
        long endHash = startHash + StreamHash.of(words, 0, positionsOf(words), start);
        var packed = new ByteSink();
        EntryCodec.pack(words, 0, words.length, packed);
        var out = new ByteSink();
        out.putUnsigned(words.length);
        out.putInt(packed.size());
        out.append(packed.toArray(), 0, packed.size());
        var batch = new SharedBytes(out.toArray(), 0, out.size(), logReaders);
        var _ = inbox(sender)
                .take(
                        start,
                        startHash,
                        endHash,
                        positionsOf(words),
                        new ByteSource(batch.array()),
                        batch,
                        futuresOf(stream.subList(from, to)));
        batch.release();
    }

    /** Serves the first request of an inbox, or at most so many of its first run. */
    static List<Item> serve(Inbox inbox, int mostRequests) {
        if (!inbox.startsWithRun()) {
            EntryReader entry = inbox.open();
            int key = entry.getInt();
            int serial = entry.getInt();
            int future = numberOf(entry.cursor() < entry.end() ? (Cell) entry.getFuture() : null);
            entry.finish();
            return List.of(new Item(entry.code(), key, serial, future));
        }
        int[] words = inbox.array();
        int[] rows = inbox.isSorted() ? inbox.rows() : words;
        List<Item> served = new ArrayList<>();
        for (int i = 0; i < Math.min(mostRequests, Entry.requests(words, inbox.at)); i++) {
            int place = Entry.payload(words, inbox.at) + i * Entry.stride(words[inbox.at]);
            int row = inbox.isSorted() ? words[place] : place;
            served.add(new Item(Entry.code(words[inbox.at]), rows[row], rows[row + 1], numberOf(inbox.futureOfRun())));
        }
        inbox.removeFromRun(served.size());
        return served;
    }

    Image checkpoint(ImageChain previous) {
        var out = new ImageWriter(STATICS, previous);
        table.write(CellWriter.forMessage(), out);
        return out.finish();
    }

    /** Returns a new shard that starts from a checkpoint of this one. */
    ReceivingShard restored() {
        var copy = new ReceivingShard(queueBytes);
        Image image = checkpoint(ImageChain.EMPTY);
        List<byte[]> blobs =
                Stream.concat(image.apart().stream(), Stream.of(image.blob())).toList();
        copy.table.read(new ImageReader(STATICS, blobs));
        return copy;
    }

    private List<Cell> futuresOf(List<Item> items) {
        return items.stream()
                .filter(item -> item.future != NO_FUTURE)
                .map(item -> table.futures().named(new FutureName(FUTURES_CALLER, item.future)))
                .toList();
    }

    private static int numberOf(Cell future) {
        return future == null ? NO_FUTURE : (int) future.number();
    }

    private static int positionsOf(int[] entries) {
        return Entry.positionsBetween(entries, 0, entries.length);
    }

    private static int[] entriesOf(List<Item> items) {
        var out = new WordBuffer();
        int run = 0;
        Item last = null;
        for (Item item : items) {
            boolean carries = item.future != NO_FUTURE;
            if (item.code == Entry.MARK) {
                out.putInt(Entry.header(Entry.MARK, 2)).putLong(item.key);
            } else if (item.code == ALONE) {
                out.putInt(Entry.header(ALONE, carries ? 4 : 2))
                        .putInt(item.key)
                        .putInt(item.serial);
                putFuture(item, out);
            } else {
                if (last == null || last.code != item.code || last.future != item.future) {
                    run = out.size();
                    putFuture(
                            item,
                            out.putInt(Entry.runHeader(item.code, STRIDE, carries))
                                    .putInt(0));
                }
                out.putInt(item.key).putInt(item.serial).set(run + 1, out.size() - run - 2);
            }
            last = item;
        }
        return Arrays.copyOf(out.array(), out.size());
    }

    private static void putFuture(Item item, WordBuffer out) {
        if (item.future != NO_FUTURE) {
            out.putInt(~FUTURES_CALLER).putInt(item.future);
        }
    }

    private static <T> T deaf(Class<T> listener) {
        return listener.cast(Proxy.newProxyInstance(LOADER, new Class<?>[] {listener}, (_, _, _) -> null));
    }

    /** A merge asks its protocol only how long each method's key is. */
    private static final class KeysOnly extends Protocol {
        KeysOnly() {
            super(Keyed.class, VALUES);
        }

        @Override
        public Stub newStub(Outlet outlet, CursorPages pages) {
            throw new UnsupportedOperationException();
        }

        @Override
        public Object dispatch(Object target, int method, WordReader in) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void dispatchRun(Object target, int method, Run run) {
            throw new UnsupportedOperationException();
        }
    }
}
