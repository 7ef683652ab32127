package idem.engine.channels;

import idem.engine.futures.Cell;
import idem.engine.futures.FutureName;
import idem.engine.futures.ObservedValues;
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
 * FORGET   channel, position, hash
 * PIN      as Pin writes it
 * SIGHTING name, hash
 * MARK     channel, position, hash, age
 * LEVEL    channel, position, hash
 * SIGN     epoch
 * RECEIPT  epoch
 * HALT     channel, position
 * </pre>
 *
 * {@link BatchReceiver} applies them. Applying any item twice is harmless.
 */
public final class BatchAssembler {
    static final int CREDIT = 1;
    static final int FORGET = 2;
    static final int PIN = 3;
    static final int SIGHTING = 4;
    static final int MARK = 5;
    static final int LEVEL = 6;
    static final int SIGN = 7;
    static final int RECEIPT = 8;
    static final int HALT = 9;

    private static final int BATCH_BYTES = 128 << 10;

    /** A segment of this length has earned its header, and need not wait for more words. */
    private static final int LONG_SEGMENT_WORDS = 96;

    /** So many outboxes, with their blocks, stay in the nearest cache. */
    private static final int MANY_OUTBOXES = 64;

    private static final WordBuffer NO_NOTES = new WordBuffer();

    private final int shard;
    private final Links links;
    private final Tracer tracer;
    private final WordBuffer scratch = new WordBuffer();
    private final List<Bundle> pending = new ArrayList<>();

    /** Those that have grown since they were last passed on. */
    private final List<Bundle> fresh = new ArrayList<>();

    /** The pending bundles again, by receiver. */
    private @Nullable Bundle[] byReceiver = {};

    /** How many words turns have written since any were last passed on. */
    private long freshWords;

    /** How many outboxes have joined bundles since then. */
    private int waitingOutboxes;

    private static final class Bundle {
        final int receiver;
        final List<Outbox> segments = new ArrayList<>();
        List<Cell> gifts = List.of();

        /** The outboxes whose words have gone by a shortcut, and have yet to be logged. */
        List<Outbox> shortcuts = List.of();

        /** How many batches the shortcuts have saved. */
        int saved;

        /** The first words go in a batch, which carries the trace. Often no more follow, and a shortcut would be wasted. */
        boolean sentOnce;

        boolean isFresh;

        /** What is in the log already. */
        @Nullable
        BatchWriter batch;

        long batchNumber;

        /** The incarnation of the receiver that has had all the words of that batch, if one has. */
        int knownTo;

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

        void clear() {
            segments.clear();
            gifts = List.of();
            shortcuts = List.of();
            saved = 0;
            creditSlackNs = OptionalLong.empty();
            cause = null;
        }

        WordBuffer note(int kind) {
            if (notes == null) {
                notes = new WordBuffer();
            }
            return notes.putInt(kind);
        }
    }

    public BatchAssembler(int shard, Links links, Tracer tracer) {
        this.shard = shard;
        this.links = links;
        this.tracer = tracer;
    }

    public void pin(int home, Pin pin) {
        pin.write(to(home).note(PIN));
    }

    public void sighting(int home, ObservedValues.Sighting sighting) {
        sighting.write(to(home).note(SIGHTING));
    }

    public boolean isEmpty() {
        return fresh.isEmpty();
    }

    /** As {@link #flush}, but by shortcuts where there are any. Says whether it made a batch. */
    public boolean pass(FusedShards others) {
        freshWords = 0;
        waitingOutboxes = 0;
        boolean batched = false;
        for (int i = 0; i < fresh.size(); i++) {
            Bundle bundle = fresh.get(i);
            bundle.isFresh = false;
            if (!bundle.sentOnce || !takeShortcuts(bundle, others)) {
                bundle.sentOnce = true;
                send(bundle);
                batched = true;
            }
        }
        fresh.clear();
        return batched;
    }

    /** Sends all that has been gathered. No entry may be open. */
    public void flush() {
        if (pending.isEmpty()) {
            return;
        }
        freshWords = 0;
        waitingOutboxes = 0;
        for (Bundle bundle : pending) {
            byReceiver[bundle.receiver] = null;
            if (bundle.isFresh || !bundle.shortcuts.isEmpty()) {
                send(bundle);
            }
        }
        pending.clear();
        fresh.clear();
    }

    /**
     * Takes an outbox that a turn has written to. A long segment goes to the log at once, while it is in the cache, and the next
     * turn gets the same block to write in. But not while all that has been written might still take shortcuts. Once many
     * outboxes are waiting, so does each other one's first segment of the batch, which is most often its only one.
     */
    void add(Outbox outbox) {
        long words = outbox.written() - outbox.position;
        freshWords += outbox.shortcut == null ? words : 0;
        Bundle bundle = bundleOf(outbox);
        if (words >= LONG_SEGMENT_WORDS && freshWords > Shortcut.MOST_WORDS) {
            log(bundle, outbox);
        } else if (!outbox.isInBundle) {
            boolean isInBatch = bundle.batch != null && outbox.lastBatch == bundle.batchNumber;
            if (waitingOutboxes >= MANY_OUTBOXES && !isInBatch) {
                log(bundle, outbox);
            } else {
                waitingOutboxes++;
                outbox.isInBundle = true;
                bundle.segments.add(outbox);
            }
        }
    }

    void logNow(Outbox outbox) {
        log(bundleOf(outbox), outbox);
    }

    void credit(int senderShard, Channel channel, long limit, long slackNs) {
        Bundle bundle = to(senderShard);
        bundle.creditSlackNs = OptionalLong.of(Math.min(slackNs, bundle.creditSlackNs.orElse(slackNs)));
        bundle.cause = bundle.segments.isEmpty() ? tracer.current() : bundle.cause;
        WordBuffer note = bundle.note(CREDIT);
        channel.write(note);
        note.putLong(limit);
    }

    void halt(int senderShard, Channel channel, long position) {
        WordBuffer note = to(senderShard).note(HALT);
        channel.write(note);
        note.putLong(position);
    }

    void mark(int senderShard, CatchUp.Mark mark, long age) {
        WordBuffer note = to(senderShard).note(MARK);
        mark.write(note);
        note.putLong(age);
    }

    void level(int receiverShard, CatchUp.Mark mark) {
        mark.write(to(receiverShard).note(LEVEL));
    }

    void askReceipt(int home, int epoch) {
        to(home).note(SIGN).putInt(epoch);
    }

    void receipt(int asker, int epoch) {
        to(asker).note(RECEIPT).putInt(epoch);
    }

    void forget(int receiverShard, CatchUp.Mark end) {
        end.write(to(receiverShard).note(FORGET));
    }

    /** Has the notes for a shard sent as credit is that its sender is waiting for. */
    public void hurry(int receiverShard) {
        to(receiverShard).creditSlackNs = OptionalLong.of(0);
    }

    /** Sends a future's value with no request around it. */
    void give(int receiverShard, Cell cell) {
        Bundle bundle = to(receiverShard);
        if (bundle.gifts.isEmpty()) {
            bundle.gifts = new ArrayList<>();
        }
        bundle.gifts.add(cell);
    }

    private Bundle bundleOf(Outbox outbox) {
        Bundle bundle = to(outbox.receiverShard);
        bundle.cause = tracer.current();
        return bundle;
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
        if (!bundle.isFresh) {
            bundle.isFresh = true;
            fresh.add(bundle);
        }
        return bundle;
    }

    /** Says whether that left nothing for a batch. */
    private boolean takeShortcuts(Bundle bundle, FusedShards others) {
        boolean onlySegments = bundle.notes == null && bundle.batch == null && bundle.gifts.isEmpty();
        BatchReceiver receiver = onlySegments ? others.visit(bundle.receiver) : null;
        if (receiver == null) {
            return false;
        }
        receiver.expectShortcuts(links.taint().epoch());
        for (int i = 0; i < bundle.segments.size(); i++) {
            Outbox outbox = bundle.segments.get(i);
            if (outbox.shortcut == null) {
                outbox.shortcut = new Shortcut(outbox);
                bundle.shortcuts = bundle.shortcuts.isEmpty() ? new ArrayList<>() : bundle.shortcuts;
                bundle.shortcuts.add(outbox);
            }
            if (!outbox.shortcut.take(outbox, receiver)) {
                return false;
            }
            outbox.isInBundle = false;
        }
        bundle.segments.clear();
        bundle.saved++;
        return true;
    }

    private void send(Bundle bundle) {
        bundle.segments.addAll(bundle.shortcuts);
        links.countSaved(bundle.receiver, bundle.saved);
        for (Cell gift : bundle.gifts) {
            batchOf(bundle).add(gift);
            bundle.knownTo = Links.NO_INCARNATION;
        }
        for (Outbox outbox : bundle.segments) {
            outbox.isInBundle = false;
            log(bundle, outbox);
        }
        boolean onlyNotes = bundle.batch == null;
        List<FutureName> unresolved = end(bundle);
        if (onlyNotes) {
            links.sendNotes(bundle.receiver, bundle.creditSlackNs);
        } else {
            links.send(bundle.receiver, unresolved, bundle.knownTo);
        }
        bundle.clear();
    }

    /** Moves an outbox's words to the link's log. */
    private void log(Bundle bundle, Outbox outbox) {
        if (outbox.shortcut != null) {
            Shortcut.close(outbox);
        }
        if (outbox.hasLoneMark()) {
            batchWithRoom(bundle).addLoneMark(outbox);
            noteSegment(bundle, outbox);
            return;
        }
        for (long block = outbox.detach(), next; block != 0; block = next) {
            batchWithRoom(bundle).add(outbox, block);
            noteSegment(bundle, outbox);
            next = outbox.blocks.next(block);
            outbox.blocks.free(block);
        }
    }

    private static void noteSegment(Bundle bundle, Outbox outbox) {
        outbox.lastBatch = bundle.batchNumber;
        if (outbox.sends.arrears().noteSegment(outbox) != bundle.knownTo) {
            bundle.knownTo = Links.NO_INCARNATION;
        }
    }

    private List<FutureName> end(Bundle bundle) {
        WordBuffer notes = bundle.notes == null ? NO_NOTES : bundle.notes;
        List<FutureName> unresolved = batchOf(bundle).end(tracer.chainOf(bundle.cause), notes, scratch);
        bundle.knownTo = bundle.notes == null ? bundle.knownTo : Links.NO_INCARNATION;
        bundle.batch = null;
        bundle.notes = null;
        return unresolved;
    }

    private BatchWriter batchWithRoom(Bundle bundle) {
        if (batchOf(bundle).sizeBytes() > BATCH_BYTES) {
            List<FutureName> unresolved = end(bundle);
            links.send(bundle.receiver, unresolved, bundle.knownTo);
        }
        return batchOf(bundle);
    }

    private BatchWriter batchOf(Bundle bundle) {
        if (bundle.batch == null) {
            bundle.batch = new BatchWriter(links.logTo(bundle.receiver), leavesNode(bundle.receiver));
            bundle.batchNumber = links.nextBatch(bundle.receiver);
            bundle.knownTo = links.incarnationOf(bundle.receiver);
        }
        return bundle.batch;
    }

    private boolean leavesNode(int receiver) {
        return links.nodeOf(receiver) != links.nodeOf(shard);
    }
}
