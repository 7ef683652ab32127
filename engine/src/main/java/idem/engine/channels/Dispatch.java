package idem.engine.channels;

import idem.engine.futures.Cell;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureName;
import idem.engine.futures.Pin;
import idem.engine.links.Batch;
import idem.engine.links.Header;
import idem.engine.links.Links;
import idem.engine.trace.Cause;
import idem.engine.trace.Tracer;
import idem.engine.wire.WordBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what a shard has for other shards into batches. {@link Arrivals} applies them.
 *
 * <pre>
 * link header | where the futures start | the trace's chain | items ... | futures, as CellWriter writes them
 *   SEGMENT  channel, start, hash at start, hash at end, count, indexes of its futures, positions, count, words
 *   CREDIT   channel, limit
 *   FORGET   channel
 *   PIN      as Pin writes it
 * </pre>
 *
 * Applying any item twice is harmless.
 */
public final class Dispatch {
    static final int SEGMENT = 0;
    static final int CREDIT = 1;
    static final int FORGET = 2;
    static final int PIN = 3;

    private static final int BATCH_WORDS = 32 << 10;
    private static final int KEPT_SCRATCH_WORDS = 1 << 20;
    private static final ThreadLocal<WordBuffer> SCRATCH = ThreadLocal.withInitial(WordBuffer::new);

    private final Links links;
    private final Tracer tracer;
    private final Map<Integer, Bundle> bundles = new LinkedHashMap<>();

    private static final class Bundle {
        final List<Outbox> segments = new ArrayList<>();
        final List<Cell> gifts = new ArrayList<>(0);
        final List<Note> notes = new ArrayList<>(0);
        boolean givesCredit;

        /** That of the last segment, or else credit. */
        @Nullable
        Cause cause;
    }

    private interface Note {
        void write(WordBuffer out);
    }

    public Dispatch(Links links, Tracer tracer) {
        this.links = links;
        this.tracer = tracer;
    }

    public void pin(int home, Pin pin) {
        to(home).notes.add(out -> pin.write(out.putInt(PIN)));
    }

    public boolean isEmpty() {
        return bundles.isEmpty();
    }

    /** Sends all that has been gathered. No entry may be open. */
    public void flush() {
        if (bundles.isEmpty()) {
            return;
        }
        WordBuffer out = SCRATCH.get();
        Buffers buffers = Buffers.ofThisThread();
        bundles.forEach((receiver, bundle) -> send(receiver, bundle, out, buffers));
        bundles.clear();
        if (out.array().length > KEPT_SCRATCH_WORDS) {
            SCRATCH.remove();
        }
    }

    void segment(Outbox outbox) {
        Bundle bundle = to(outbox.receiverShard);
        bundle.segments.add(outbox);
        bundle.cause = tracer.current();
    }

    void credit(int senderShard, Channel channel, long limit) {
        Bundle bundle = to(senderShard);
        bundle.givesCredit = true;
        bundle.cause = bundle.segments.isEmpty() ? tracer.current() : bundle.cause;
        bundle.notes.add(out -> {
            channel.write(out.putInt(CREDIT));
            out.putLong(limit);
        });
    }

    void forget(int receiverShard, Channel channel) {
        to(receiverShard).notes.add(out -> channel.write(out.putInt(FORGET)));
    }

    /** Sends a future's value with no request around it. */
    void give(int receiverShard, Cell cell) {
        to(receiverShard).gifts.add(cell);
    }

    private Bundle to(int shard) {
        return bundles.computeIfAbsent(shard, _ -> new Bundle());
    }

    private void send(int receiver, Bundle bundle, WordBuffer out, Buffers buffers) {
        byte[] chain = tracer.chainOf(bundle.cause);
        CellWriter cells = begin(out, chain);
        bundle.gifts.forEach(cells::add);
        bundle.notes.forEach(note -> note.write(out));
        for (Outbox outbox : bundle.segments) {
            if (out.size() > BATCH_WORDS) {
                links.send(receiver, end(out, cells));
                cells = begin(out, chain);
            }
            if (outbox.size() > 0) {
                writeSegment(outbox, cells, out);
                outbox.lastBatch = links.nextBatch(receiver);
            }
            buffers.give(outbox.detach());
        }
        if (bundle.segments.isEmpty() && bundle.gifts.isEmpty()) {
            links.sendNotes(receiver, end(out, cells), bundle.givesCredit);
        } else {
            links.send(receiver, end(out, cells));
        }
    }

    private static CellWriter begin(WordBuffer out, byte[] chain) {
        out.clear();
        for (int i = 0; i <= Header.WORDS; i++) {
            out.putInt(0);
        }
        out.putBytes(chain);
        return CellWriter.forMessage();
    }

    private static void writeSegment(Outbox outbox, CellWriter cells, WordBuffer out) {
        outbox.channel.write(out.putInt(SEGMENT));
        out.putLong(outbox.position).putLong(outbox.hash);
        outbox.closeRun();
        outbox.hash += StreamHash.of(outbox.array(), outbox.positions(), outbox.position);
        out.putLong(outbox.hash).putInt(outbox.attached.size());
        for (int i = 0; i < outbox.attached.size(); i++) {
            out.putInt(cells.add(outbox.attached.get(i)));
        }
        out.putInt(outbox.positions()).putWords(outbox.array(), 0, outbox.size());
    }

    private static Batch end(WordBuffer out, CellWriter cells) {
        out.set(Header.WORDS, out.size());
        List<FutureName> unsettled = cells.writeTo(out);
        return new Batch(out.toBytes(), List.copyOf(unsettled));
    }
}
