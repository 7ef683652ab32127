package idem.engine.channels;

import idem.engine.blocks.BlockPool;
import idem.engine.futures.FutureTable;
import idem.verifier.program.ObjectIds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** The ends of channels that one shard holds. */
public final class ChannelTable {
    /** Every channel starts with this much credit, so that its sender need not ask. */
    static final int LEAST_WINDOW_WORDS = 8 << 10;

    private static final int MOST_WINDOW_WORDS = 256 << 10;

    /** What is left of a window must last two slices: one for the credit to leave, and one for the words to be taken in. */
    private static final int TOP_UPS_PER_WINDOW = 8;

    private final int shard;
    private final LongToIntFunction shardOf;
    private final FutureTable futures;
    private final BatchAssembler dispatch;
    private final long queueBudgetWords;
    private final LongSupplier nanoClock;

    final Map<Channel, Outbox> outboxes = new HashMap<>();
    final Inboxes inboxes = new Inboxes();
    final HeldBatches heldBatches;
    private final CatchUp catchUp;

    /** By sender. Only those that were held back at a stall have one. */
    final Map<Long, Overdraft> overdrafts = new HashMap<>();

    private final List<Outbox> writtenLocally = new ArrayList<>();
    private BlockPool buffers = BlockPool.ofThisThread();

    /** How many words have come, on all channels together. */
    long receivedWords;

    /** About how many of those are still queued. */
    long queuedWords;

    /** What the pages of its objects' spools take. */
    long spooledBytes;

    /** The share of {@link #imbalance} that belongs to channels which have been forgotten. */
    long forgottenImbalance;

    boolean phaseEnded;

    private @Nullable Nursery nursery;

    /** Hears when a parent starts and stops using a child of this shard. */
    public interface Nursery {
        void conceive(long child, Inbox fromParent);

        void release(long child);

        boolean isReleased(long child);
    }

    /** Makes a post whose receivers invite about {@code queueBudgetBytes} between them. */
    public ChannelTable(
            int shard,
            LongToIntFunction shardOf,
            FutureTable futures,
            BatchAssembler dispatch,
            long queueBudgetBytes,
            LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.shard = shard;
        this.shardOf = shardOf;
        this.futures = futures;
        this.dispatch = dispatch;
        queueBudgetWords = queueBudgetBytes / Integer.BYTES;
        catchUp = new CatchUp(dispatch);
        heldBatches = new HeldBatches(queueBudgetBytes);
    }

    public void tell(Nursery listener) {
        nursery = listener;
    }

    /** Must be called whenever the shard may have moved to another thread. */
    public void enterThread() {
        buffers = BlockPool.ofThisThread();
    }

    public Outbox outbox(Channel channel) {
        Outbox outbox = outboxes.get(channel);
        if (outbox == null) {
            outbox = new Outbox(this, channel, shardOf.applyAsInt(channel.receiver()));
            outboxes.put(channel, outbox);
        }
        return outbox;
    }

    public Inbox inbox(Channel channel) {
        Inbox inbox = inboxes.find(channel);
        if (inbox == null) {
            inbox = new Inbox(this, channel);
            inboxes.add(inbox);
        }
        return inbox;
    }

    public @Nullable Inbox existingInbox(Channel channel) {
        return inboxes.find(channel);
    }

    /** Says, once, that a request has been read which follows a long run of requests that carried another future. */
    public boolean takePhaseEnd() {
        if (!phaseEnded) {
            return false;
        }
        phaseEnded = false;
        return true;
    }

    /** Moves what was written to receivers of this shard. No entry may be open, at either end. */
    public void deliverLocally() {
        for (int i = 0; i < writtenLocally.size(); i++) {
            Outbox outbox = writtenLocally.get(i);
            if (outbox.localInbox == null) {
                Channel channel = outbox.channel;
                outbox.localInbox = receiving(channel.sender(), channel.receiver(), channel.replies());
            }
            outbox.localInbox.takeFrom(outbox);
        }
        writtenLocally.clear();
    }

    /** Passes on what an object has written in its turn, or some of it. No entry may be open. */
    public void endTurn() {
        deliverLocally();
        dispatch.endTurn(buffers);
    }

    /** Lets the senders that are held back overrun their credit further, and by at least {@code words}, unless that is 0. */
    public void allowSlack(long words) {
        if (words == 0) {
            return;
        }
        List<Outbox> overrun = outboxes.values().stream()
                .filter(outbox -> outbox.overrunWords() > 0)
                .toList();
        for (Outbox outbox : overrun) {
            overdrafts.computeIfAbsent(outbox.channel.sender(), _ -> new Overdraft());
            var _ = outbox.spareWords();
        }
        overdrafts.values().forEach(overdraft -> overdraft.widenIfSpent(words, queueBudgetWords));
        outboxes.values().forEach(outbox -> outbox.credit(0));
    }

    /** As {@link #allowSlack}, for one sender, which has {@code overrun} the credit of these outboxes. */
    void widen(long sender, List<Outbox> overrun, long words) {
        Overdraft overdraft = overdrafts.computeIfAbsent(sender, _ -> new Overdraft());
        for (Outbox outbox : overrun) {
            var _ = outbox.spareWords();
        }
        overdraft.widenIfSpent(words, queueBudgetWords);
        overrun.forEach(outbox -> outbox.credit(0));
    }

    public long queuedBytes() {
        return queuedWords * Integer.BYTES + spooledBytes;
    }

    public void commit() {
        overdrafts.values().forEach(Overdraft::commit);
    }

    /** Returns this shard's part of {@link idem.engine.protocol.TerminationCounts#imbalance}. */
    public long imbalance() {
        long sum = forgottenImbalance;
        for (Outbox outbox : outboxes.values()) {
            sum += outbox.channel.digest(outbox.position, outbox.hash);
        }
        for (Inbox inbox : inboxes.list()) {
            sum -= inbox.channel.digest(inbox.received, inbox.hash);
        }
        return sum;
    }

    public CatchUp catchUp() {
        return catchUp;
    }

    /** Lists the other shards whose words have come to an inbox that is still here. */
    public BitSet senders() {
        var senders = new BitSet();
        for (Inbox inbox : inboxes.list()) {
            if (inbox.received > 0 && !inbox.channel.isSorted()) {
                senders.set(shardOf.applyAsInt(inbox.channel.sender()));
            }
        }
        senders.clear(shard);
        return senders;
    }

    /** Doubts what has come from the shards that have started again. */
    public void doubtArrivals(IntPredicate hasRestarted) {
        for (Inbox inbox : inboxes.list()) {
            Channel channel = inbox.channel;
            if (inbox.received > 0 && !channel.isSorted() && !isForgottenBySender(channel)) {
                int senderShard = shardOf.applyAsInt(channel.sender());
                if (senderShard != shard && hasRestarted.test(senderShard)) {
                    catchUp.doubt(inbox, senderShard);
                }
            }
        }
    }

    /** An outbox that is behind or ahead has words to show for it, and one that is forgotten a note that says so. */
    void hear(CatchUp.Mark mark) {
        Outbox outbox = outboxes.get(mark.channel());
        if (outbox != null && outbox.position == mark.position()) {
            dispatch.level(outbox.receiverShard, CatchUp.Mark.of(outbox));
        }
    }

    void hearLevel(CatchUp.Mark mark) {
        Inbox inbox = inboxes.find(mark.channel());
        if (inbox != null) {
            catchUp.hearLevel(inbox, mark);
        }
    }

    /** Returns the inbox for words that have come, and makes the receiver if it is a new child. */
    Inbox receiving(long sender, long receiver, boolean replies) {
        Inbox inbox = inboxes.find(sender, receiver, replies);
        if (inbox == null) {
            var channel = new Channel(sender, receiver, replies);
            inbox = inbox(channel);
            if (isFromParent(channel) && nursery != null) {
                nursery.conceive(channel.receiver(), inbox);
            }
        }
        return inbox;
    }

    /** Drops an outbox that will never be written to or replayed again, and has its inbox dropped too. */
    void forget(Outbox outbox) {
        outboxes.remove(outbox.channel);
        // Its last request may have left the sender held back, and no credit could find it any more.
        outbox.credit(outbox.position);
        forgottenImbalance += outbox.channel.digest(outbox.position, outbox.hash);
        if (outbox.receiverShard == shard) {
            forgetInbox(outbox.channel);
        } else {
            dispatch.forget(outbox.receiverShard, CatchUp.Mark.of(outbox));
        }
    }

    /** Has the news that an outbox is forgotten leave without lingering. The run's end waits for a whole chain of those. */
    void hurryNotes(Outbox forgotten) {
        if (!isLocal(forgotten)) {
            dispatch.hurry(forgotten.receiverShard);
        }
    }

    /** Hears that a sender in another shard has forgotten a channel. */
    void hearEnd(CatchUp.Mark end) {
        Inbox inbox = inboxes.find(end.channel());
        if (inbox != null) {
            catchUp.hearEnd(inbox, end);
            forgetInbox(end.channel());
        }
    }

    private void forgetInbox(Channel channel) {
        Inbox inbox = inboxes.find(channel);
        if (inbox == null) {
            return;
        }
        if (isFromParent(channel) && nursery != null) {
            // The child may still have requests to serve, so it drops the inbox itself.
            nursery.release(channel.receiver());
        } else {
            drop(inbox);
        }
    }

    /** Drops an inbox whose sender has forgotten it. */
    public void drop(Inbox inbox) {
        inboxes.remove(inbox.channel);
        queuedWords -= inbox.countedWords;
        inbox.countedWords = 0;
        forgottenImbalance -= inbox.channel.digest(inbox.received, inbox.hash);
    }

    void credited(Channel channel, long limit) {
        Outbox outbox = outboxes.get(channel);
        if (outbox != null) {
            outbox.credit(limit);
        }
    }

    /** Tells a halted object's sender that nothing more will be served. No checkpoint has that, so it goes with each credit. */
    void tellOfHalt(Inbox inbox) {
        if (!inbox.channel.isSorted()) {
            int senderShard = shardOf.applyAsInt(inbox.sender());
            if (senderShard == shard) {
                hearHalt(inbox.channel, inbox.received);
            } else {
                dispatch.halt(senderShard, inbox.channel, inbox.received);
            }
        }
    }

    void hearHalt(Channel channel, long position) {
        Outbox outbox = outboxes.get(channel);
        if (outbox != null) {
            outbox.unservedFrom = Math.min(outbox.unservedFrom, position);
        }
    }

    /** Invites a window of words past {@code consumed}, and returns after how many more that is due again. */
    long credit(Inbox inbox, long consumed) {
        // Half of the budget is shared evenly and half by traffic, since a busy channel uses its window up soonest.
        double share = (1.0 / (inboxes.size() + 1) + (double) inbox.received / (receivedWords + 1)) / 2;
        long window = Math.clamp((long) (share * queueBudgetWords), LEAST_WINDOW_WORDS, MOST_WINDOW_WORDS);
        long step = Math.max(window / TOP_UPS_PER_WINDOW, LEAST_WINDOW_WORDS / 2);
        if (!inbox.channel.replies() && !inbox.channel.isSorted()) {
            int senderShard = shardOf.applyAsInt(inbox.sender());
            if (senderShard == shard) {
                credited(inbox.channel, consumed + window);
            } else {
                // The last step's words took this long, and the sender can do without this credit until it has sent
                // more.
                long nowNs = nanoClock.getAsLong();
                double stepsLeft = Math.clamp((double) (inbox.invited - inbox.received) / (double) step, 0, 1);
                long slackNs = (long) (stepsLeft * (double) (nowNs - inbox.invitedNs));
                inbox.invited = consumed + window;
                inbox.invitedNs = nowNs;
                dispatch.credit(senderShard, inbox.channel, inbox.invited, slackNs);
            }
        }
        return step;
    }

    /** Invites the sender to replay all that has come, which takes no room, and again gives the credit that it may have lost. */
    void creditReplay(Inbox inbox) {
        if (!inbox.channel.replies()) {
            // The sender's credit must always reach the point at which it is due more.
            inbox.invited = Math.max(Math.max(inbox.invited, inbox.received), inbox.creditAt + LEAST_WINDOW_WORDS / 2);
            dispatch.credit(shardOf.applyAsInt(inbox.sender()), inbox.channel, inbox.invited, 0);
        }
    }

    void written(Outbox outbox) {
        if (outbox.receiverShard == shard) {
            writtenLocally.add(outbox);
        } else {
            dispatch.segment(outbox);
        }
    }

    boolean isLocal(Outbox outbox) {
        return outbox.receiverShard == shard;
    }

    Collection<Outbox> outboxes() {
        return outboxes.values();
    }

    BlockPool buffers() {
        return buffers;
    }

    FutureTable futures() {
        return futures;
    }

    /** Returns how many words a merge may sort at once. */
    int mostSortedWords() {
        return (int) Math.min(queueBudgetWords, BlockPool.LARGEST_WORDS - Entry.NAME_WORDS);
    }

    /** Returns how far past its credit an object may send at one go, before that is worth a {@link Spool}. */
    long unspooledWords() {
        return queueBudgetWords / 4;
    }

    @Nullable
    Overdraft overdraftOf(long sender) {
        return overdrafts.isEmpty() ? null : overdrafts.get(sender);
    }

    private boolean isForgottenBySender(Channel channel) {
        return isFromParent(channel) && nursery != null && nursery.isReleased(channel.receiver());
    }

    static boolean isFromParent(Channel channel) {
        return !channel.replies() && ObjectIds.isChild(channel.receiver()) && channel.sender() != channel.receiver();
    }
}
