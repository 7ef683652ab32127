package idem.engine.skipping;

import idem.engine.calls.Outlet;
import idem.engine.calls.Protocol;
import idem.engine.calls.WordWriter;
import idem.engine.calls.Words;
import idem.engine.channels.Caller;
import idem.engine.channels.Channel;
import idem.engine.channels.Outbox;
import idem.engine.channels.SendTable;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Sends an object that runs what its skipped senders sent it in the base. It writes to ordinary channels within the object's shard, whenever
 * the object waits for one of those senders. In the end they have all that they had in the base, and no more, so the object serves
 * and waits just as it would in the whole plan.
 */
public final class Feeder {
    /** So much is still in the core's cache when it is served. */
    private static final int BATCH_WORDS = 16 << 10;

    /** A batch may end with a mark from every sender. */
    private static final int LEAST_WORDS_PER_MARK = 16;

    /** An object that has come to serve in another order would have its whole tape in memory. */
    private static final long MOST_UNSERVED_WORDS = 16 << 20;

    private static final long ENDLESS_CREDIT = Long.MAX_VALUE / 2;
    private static final int NOBODY = -1;

    /** The object that is fed. */
    public record Receiver(int id, String name, Protocol protocol, Caller caller) {}

    private final Receiver receiver;
    private final Skips skips;
    private final Skips.Cue cue;
    private final SendTable sends;
    private final TapeDeck deck;
    private final TapeReader tape;
    private final @Nullable HubGuard guard;

    /** The senders that it stands for, in ascending order, and their channels once those are open. */
    private final int[] senders;

    private final @Nullable Outbox[] outboxes;

    private long fedRequests;
    private boolean hasSentEnds;

    // The rest is not checkpointed. A restored object is woken, and waits again.

    private int awaited = NOBODY;
    private long servedWhenFed;
    private long unservedWords;
    private long markedKey = Long.MIN_VALUE;

    /** Takes a guard, over the same tape, if the object is the hub. */
    public Feeder(
            Receiver receiver,
            Skips skips,
            Skips.Cue cue,
            SendTable sends,
            TapeDeck deck,
            TapeReader tape,
            @Nullable HubGuard guard) {
        this.receiver = receiver;
        this.skips = skips;
        this.cue = cue;
        this.sends = sends;
        this.deck = deck;
        this.tape = tape;
        this.guard = guard;
        senders = cue.ends().stream().mapToInt(Skips.ChannelEnd::sender).toArray();
        outboxes = new Outbox[senders.length];
    }

    /** Returns null unless the object is the hub. */
    public @Nullable HubGuard guard() {
        return guard;
    }

    /** Hears that the object has found nothing in a sender's inbox. */
    public void awaits(long sender) {
        awaited = skips.isSkipped(sender) ? (int) sender : NOBODY;
    }

    /** Says whether the object has had all that it is due, and if it is the hub, has done all that it did in the base. */
    public boolean isDone() {
        return guard == null ? fedRequests == cue.requests() : guard.isDone();
    }

    /** Says whether the object has ended its turn with a wait for a skipped sender, and can be fed. If the tape has yet to come, that will wake it. */
    public boolean isDue() {
        if (awaited == NOBODY) {
            return false;
        }
        return guard != null ? guard.isReady() && !guard.isDone() : isDone() ? !hasSentEnds : tape.hasEntry();
    }

    /**
     * Feeds the object if that {@link #isDue}. Call it just before its turn, so that a shard holds the batch of only one object at a time.
     *
     * @param served how many requests the object has begun
     */
    public void feed(long served) {
        if (isDue()) {
            if (guard != null) {
                feedHub(awaited, guard);
            } else if (isDone()) {
                sendEnds();
            } else {
                feedBatch(served);
            }
            sends.endTurn();
        }
        awaited = NOBODY;
    }

    public void write(ImageWriter out) {
        out.writeLong(tape.position());
        out.writeLong(fedRequests);
        out.writeBoolean(hasSentEnds);
    }

    public void read(ImageReader in) {
        tape.seek(in.readLong());
        fedRequests = in.readLong();
        hasSentEnds = in.readBoolean();
    }

    /** A later request may follow from a reply that the hub has yet to give. The guard moves on once this one is served. */
    private void feedHub(int sender, HubGuard hubGuard) {
        hubGuard.requireNextFrom(sender);
        var _ = send(sender);
    }

    /** A batch is measured by its unpacked words. */
    private void feedBatch(long served) {
        long leftWords =
                Math.max(BATCH_WORDS, (long) LEAST_WORDS_PER_MARK * cue.ends().size());
        unservedWords = served == servedWhenFed ? unservedWords : 0;
        servedWhenFed = served;
        long lastKey = Long.MIN_VALUE;
        for (; leftWords > 0 && !isDone() && tape.hasEntry(); tape.advance()) {
            leftWords -= Tape.HEAD_WORDS + tape.to() - tape.from();
            int sender = skips.idNow(tape.sender());
            if (skips.isSkipped(sender)) {
                lastKey = send(sender);
                fedRequests++;
                unservedWords += tape.to() - tape.from();
            } else if (sender >= 0 && sender != receiver.id && receiver.protocol.merged()) {
                lastKey = keyIn(tape.array());
            }
        }
        if (unservedWords > MOST_UNSERVED_WORDS) {
            deck.giveUp(receiver.name + " now serves its senders in quite another order");
        }
        // The base served that key, so each sender had passed it.
        if (lastKey > markedKey) {
            markedKey = lastKey;
            for (int sender : senders) {
                mark(sender, lastKey);
            }
        }
    }

    /** A sender that had not closed still holds up any later key, as it would in the whole plan. */
    private void sendEnds() {
        for (Skips.ChannelEnd end : cue.ends()) {
            if (end.isClosed()) {
                writingAs(end.sender()).close();
            } else {
                mark(end.sender(), end.key());
            }
        }
        hasSentEnds = true;
    }

    private void mark(int sender, long key) {
        Outbox outbox = writingAs(sender);
        if (key > outbox.lastKey()) {
            outbox.mark(key);
        }
    }

    /** Returns the request's key. */
    private long send(int sender) {
        int[] words = tape.array();
        long key = keyIn(words);
        Outbox outbox = writingAs(sender);
        WordWriter out = outbox.begin(tape.method(), key);
        int length = tape.to() - tape.from();
        int at = out.claim(length);
        System.arraycopy(words, tape.from(), out.array(), at, length);
        if (receiver.protocol.returnsFuture(tape.method())) {
            // Any number will do, since the reply is dropped.
            out.putLong(0);
        }
        outbox.send();
        return key;
    }

    private long keyIn(int[] words) {
        if (!receiver.protocol.merged()) {
            return Outlet.NO_KEY;
        }
        return receiver.protocol.longKey(tape.method()) ? Words.getLong(words, tape.from()) : words[tape.from()];
    }

    private Outbox writingAs(int sender) {
        sends.beginTurn(receiver.caller, sender);
        int place = Arrays.binarySearch(senders, sender);
        Outbox outbox = outboxes[place];
        if (outbox == null) {
            outbox = open(sender);
            outboxes[place] = outbox;
        }
        return outbox;
    }

    private Outbox open(int sender) {
        Channel channel = Channel.requests(sender, receiver.id);
        Outbox outbox = sends.outbox(channel);
        var _ = outbox.reference(receiver.protocol, receiver.name);
        sends.credit(channel, ENDLESS_CREDIT);
        return outbox;
    }
}
