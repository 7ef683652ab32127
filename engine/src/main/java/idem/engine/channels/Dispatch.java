package idem.engine.channels;

import idem.engine.futures.Cell;
import idem.engine.futures.Pin;
import idem.engine.links.Links;
import idem.engine.trace.Cause;
import idem.engine.trace.Tracer;
import idem.engine.wire.WordBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Gathers what a shard has for other shards into batches: segments of channels, futures, and these notes.
 *
 * <pre>
 * CREDIT   channel, limit
 * FORGET   channel
 * PIN      as Pin writes it
 * </pre>
 *
 * {@link Arrivals} applies them. Applying any item twice is harmless.
 */
public final class Dispatch {
    static final int CREDIT = 1;
    static final int FORGET = 2;
    static final int PIN = 3;

    private static final int BATCH_BYTES = 128 << 10;
    private static final WordBuffer NO_NOTES = new WordBuffer();

    private final int shard;
    private final Links links;
    private final Tracer tracer;
    private final List<Bundle> pending = new ArrayList<>();

    /** The pending bundles again, by receiver. */
    private @Nullable Bundle[] byReceiver = {};

    private static final class Bundle {
        final int receiver;
        final List<Outbox> segments = new ArrayList<>();
        List<Cell> gifts = List.of();

        @Nullable
        WordBuffer notes;

        /** The least time for which a sender can do without the credit that it gives. */
        OptionalLong creditSlackNs = OptionalLong.empty();

        /** That of the last segment, or else credit. */
        @Nullable
        Cause cause;

        Bundle(int receiver) {
            this.receiver = receiver;
        }

        WordBuffer note(int kind) {
            if (notes == null) {
                notes = new WordBuffer();
            }
            return notes.putInt(kind);
        }
    }

    public Dispatch(int shard, Links links, Tracer tracer) {
        this.shard = shard;
        this.links = links;
        this.tracer = tracer;
    }

    public void pin(int home, Pin pin) {
        pin.write(to(home).note(PIN));
    }

    public boolean isEmpty() {
        return pending.isEmpty();
    }

    /** Sends all that has been gathered. No entry may be open. */
    public void flush() {
        if (pending.isEmpty()) {
            return;
        }
        Buffers buffers = Buffers.ofThisThread();
        for (Bundle bundle : pending) {
            byReceiver[bundle.receiver] = null;
            send(bundle, buffers);
        }
        pending.clear();
    }

    void segment(Outbox outbox) {
        Bundle bundle = to(outbox.receiverShard);
        bundle.segments.add(outbox);
        bundle.cause = tracer.current();
    }

    void credit(int senderShard, Channel channel, long limit, long slackNs) {
        Bundle bundle = to(senderShard);
        bundle.creditSlackNs = OptionalLong.of(Math.min(slackNs, bundle.creditSlackNs.orElse(slackNs)));
        bundle.cause = bundle.segments.isEmpty() ? tracer.current() : bundle.cause;
        WordBuffer note = bundle.note(CREDIT);
        channel.write(note);
        note.putLong(limit);
    }

    void forget(int receiverShard, Channel channel) {
        channel.write(to(receiverShard).note(FORGET));
    }

    /** Sends a future's value with no request around it. */
    void give(int receiverShard, Cell cell) {
        Bundle bundle = to(receiverShard);
        if (bundle.gifts.isEmpty()) {
            bundle.gifts = new ArrayList<>();
        }
        bundle.gifts.add(cell);
    }

    private Bundle to(int receiver) {
        if (receiver >= byReceiver.length) {
            byReceiver = Arrays.copyOf(byReceiver, receiver + 1 + receiver / 2);
        }
        Bundle bundle = byReceiver[receiver];
        if (bundle == null) {
            bundle = new Bundle(receiver);
            byReceiver[receiver] = bundle;
            pending.add(bundle);
        }
        return bundle;
    }

    private void send(Bundle bundle, Buffers buffers) {
        int receiver = bundle.receiver;
        boolean leavesNode = links.nodeOf(receiver) != links.nodeOf(shard);
        WordBuffer notes = bundle.notes == null ? NO_NOTES : bundle.notes;
        byte[] chain = tracer.chainOf(bundle.cause);
        BatchWriter batch = buffers.batchWriter;
        batch.begin(chain);
        for (Cell gift : bundle.gifts) {
            batch.add(gift);
        }
        long number = links.nextBatch(receiver);
        for (Outbox outbox : bundle.segments) {
            if (batch.sizeBytes() > BATCH_BYTES) {
                links.send(receiver, batch.end(notes));
                notes = NO_NOTES;
                number++;
                batch.begin(chain);
            }
            if (outbox.size() > 0) {
                batch.add(outbox, leavesNode);
                outbox.lastBatch = number;
            }
            buffers.give(outbox.detach());
        }
        if (bundle.segments.isEmpty() && bundle.gifts.isEmpty()) {
            links.sendNotes(receiver, batch.end(notes), bundle.creditSlackNs);
        } else {
            links.send(receiver, batch.end(notes));
        }
    }
}
