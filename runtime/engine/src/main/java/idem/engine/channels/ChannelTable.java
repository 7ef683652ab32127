package idem.engine.channels;

import static java.util.Objects.requireNonNull;

import idem.engine.blocks.Blocks;
import idem.engine.futures.CellWriter;
import idem.engine.futures.FutureTable;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import idem.verifier.program.ObjectIds;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/** The receiving ends of one shard's channels. */
public final class ChannelTable implements Deliveries {
    /** Every channel starts with this much credit, so that its sender need not ask. */
    static final int LEAST_WINDOW_WORDS = 8 << 10;

    private static final int MOST_WINDOW_WORDS = 256 << 10;

    /** What is left of a window must last two slices: one for the credit to leave, and one for the words to be taken in. */
    private static final int TOP_UPS_PER_WINDOW = 8;

    private final int shard;
    private final LongToIntFunction shardOf;
    private final FutureTable futures;
    private final BatchAssembler assembler;
    private final long queueBudgetWords;
    private final LongSupplier nanoClock;

    final Blocks blocks;
    final PackedBlocks packedBlocks;
    final EntryReader entryReader = new EntryReader();
    final MergeRound mergeRound;
    final Inboxes inboxes = new Inboxes();
    final MarkChannels markChannels = new MarkChannels(this::mergeOf);
    private final CatchUp catchUp;

    /** In the order of their making. None is empty. */
    private final SequencedSet<InboxGroup> groups = new LinkedHashSet<>();

    private final SequencedSet<InboxGroup> groupsWithRoom = new LinkedHashSet<>();

    /** By their senders' shard: the inboxes whose credit will soon be due. */
    private final Map<Integer, List<Inbox>> nearlyDue = new HashMap<>();

    /** How many words have come, on all channels together. */
    long receivedWords;

    /** How many of those are still queued. */
    long queuedWords;

    /** The share of {@link #imbalance} that belongs to channels which have been forgotten. */
    private long forgottenImbalance;

    boolean phaseEnded;

    LongPredicate isSkipped = _ -> false;

    private @Nullable Receivers receivers;
    private @Nullable Senders sendingEnds;

    /** The shard's objects. They also hear when a parent starts and stops using a child among them. */
    public interface Receivers extends Turns {
        void conceive(long child, Inbox fromParent);

        void release(long child);

        boolean isReleased(long child);

        Merge mergeOf(long receiver);
    }

    /** Makes a table whose receivers invite about {@code queueBudgetBytes} between them, and whose merges may use so many {@code threads}. */
    public ChannelTable(
            int shard,
            LongToIntFunction shardOf,
            FutureTable futures,
            Blocks blocks,
            BatchAssembler assembler,
            long queueBudgetBytes,
            int threads,
            LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.shard = shard;
        this.shardOf = shardOf;
        this.futures = futures;
        this.blocks = blocks;
        this.assembler = assembler;
        queueBudgetWords = queueBudgetBytes / Integer.BYTES;
        catchUp = new CatchUp(assembler);
        packedBlocks = new PackedBlocks(blocks);
        mergeRound = new MergeRound(blocks, queueBudgetWords, threads);
    }

    public void tell(Receivers objects, Senders senders) {
        receivers = objects;
        sendingEnds = senders;
    }

    /** Has all that is sent to some objects dropped, as if they had halted. Call it before there is any inbox. */
    public void discardFor(LongPredicate skipped) {
        isSkipped = skipped;
    }

    Senders sendingEnds() {
        return requireNonNull(sendingEnds);
    }

    @Override
    public Inbox receiving(Channel channel) {
        return receiving(channel.sender(), channel.receiver(), channel.replies());
    }

    @Override
    public long received(Channel channel) {
        Inbox inbox = inboxes.find(channel);
        return inbox == null ? 0 : inbox.received;
    }

    @Override
    public boolean hasCreditedBeyond(Channel channel, long limit) {
        Inbox inbox = inboxes.find(channel);
        return inbox != null && Math.max(inbox.invited, inbox.creditAt) > limit;
    }

    public Inbox inbox(Channel channel) {
        Inbox inbox = inboxes.find(channel);
        if (inbox == null) {
            InboxGroup group = groupWithRoom();
            inbox = new Inbox(this, group, channel);
            inboxes.add(inbox);
            group.add(inbox);
            if (group.isFull()) {
                groupsWithRoom.remove(group);
            }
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

    public long queuedBytes() {
        return queuedWords * Integer.BYTES;
    }

    /** Returns this shard's part of {@link idem.engine.protocol.TerminationCounts#imbalance}. */
    public long imbalance() {
        return forgottenImbalance
                - groups.stream().mapToLong(InboxGroup::digest).sum();
    }

    /** Writes its part of a checkpoint. */
    public void write(CellWriter held, ImageWriter out) {
        out.writeLong(forgottenImbalance);
        out.writeInt(groups.size());
        var queues = new QueueImage(blocks, out, held::add);
        groups.forEach(group -> group.write(queues, out));
        markChannels.write(out);
    }

    /** Reads into an empty table. */
    public void read(ImageReader in) {
        forgottenImbalance = in.readLong();
        for (int left = in.readInt(); left > 0; left--) {
            InboxGroup.read(this, in);
        }
        markChannels.read(in);
    }

    public CatchUp catchUp() {
        return catchUp;
    }

    /** Lists the other shards whose words have come to an inbox that is still here. */
    public BitSet senders() {
        var senders = new BitSet();
        for (Inbox inbox : inboxes.list()) {
            if (inbox.received > 0 && !inbox.isSorted()) {
                senders.set(shardOf.applyAsInt(inbox.channel().sender()));
            }
        }
        senders.clear(shard);
        return senders;
    }

    /** Doubts what has come from the shards that have started again. */
    public void doubtArrivals(IntPredicate hasRestarted) {
        for (Inbox inbox : inboxes.list()) {
            Channel channel = inbox.channel();
            if (inbox.received > 0 && !channel.isSorted() && !isForgottenBySender(channel)) {
                int senderShard = shardOf.applyAsInt(channel.sender());
                if (senderShard != shard && hasRestarted.test(senderShard)) {
                    catchUp.doubt(inbox, senderShard);
                }
            }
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
            if (isFromParent(channel)) {
                requireNonNull(receivers).conceive(channel.receiver(), inbox);
            }
        }
        return inbox;
    }

    /** Hears that a sender in another shard has forgotten a channel. */
    void hearEnd(CatchUp.Mark end) {
        Inbox inbox = inboxes.find(end.channel());
        if (inbox != null) {
            catchUp.hearEnd(inbox, end);
            forget(end.channel());
        }
    }

    @Override
    public void forget(Channel channel) {
        Inbox inbox = inboxes.find(channel);
        if (inbox == null) {
            return;
        }
        if (isFromParent(channel)) {
            // The child may still have requests to serve, so it drops the inbox itself.
            requireNonNull(receivers).release(channel.receiver());
        } else {
            drop(inbox);
        }
    }

    /** Drops an inbox whose sender has forgotten it. It may still have marks. */
    public void drop(Inbox inbox) {
        Channel channel = inbox.channel();
        inboxes.remove(channel);
        inbox.clear();
        queuedWords -= inbox.received - inbox.consumed;
        forgottenImbalance -= inbox.digest();
        inbox.group.remove(inbox);
        if (inbox.group.isEmpty()) {
            groups.remove(inbox.group);
            groupsWithRoom.remove(inbox.group);
        } else {
            groupsWithRoom.add(inbox.group);
        }
    }

    /** Tells a halted object's sender that nothing more will be served. No checkpoint has that, so it goes with each credit. */
    void tellOfHalt(Inbox inbox) {
        if (!inbox.isSorted()) {
            int senderShard = shardOf.applyAsInt(inbox.sender());
            if (senderShard == shard) {
                sendingEnds().halted(inbox.channel(), inbox.received);
            } else {
                assembler.halt(senderShard, inbox.channel(), inbox.received);
            }
        }
    }

    /**
     * Hears that an inbox's credit is due, or soon will be. A batch costs as much as dozens of its notes, so credit that is due takes
     * along all that will soon be due to the same shard.
     */
    void reviewCredit(Inbox inbox) {
        List<Inbox> company = companyOf(inbox);
        if (company != null && !inbox.awaitsCompany) {
            company.add(inbox);
        }
        inbox.awaitsCompany = true;
        if (inbox.consumed < inbox.creditAt) {
            return;
        }
        if (company == null) {
            inbox.giveCredit();
        } else {
            company.forEach(Inbox::giveCredit);
            company.clear();
        }
    }

    /** Invites a window of words past {@code consumed}, and returns after how many more that is due again. */
    long credit(Inbox inbox, long consumed) {
        // Half of the budget is shared evenly and half by traffic, since a busy channel uses its window up soonest.
        double share = (1.0 / (inboxes.size() + 1) + (double) inbox.received / (receivedWords + 1)) / 2;
        long window = Math.clamp((long) (share * queueBudgetWords), LEAST_WINDOW_WORDS, MOST_WINDOW_WORDS);
        long step = Math.max(window / TOP_UPS_PER_WINDOW, LEAST_WINDOW_WORDS / 2);
        if (!inbox.replies && !inbox.isSorted()) {
            int senderShard = shardOf.applyAsInt(inbox.sender());
            if (senderShard == shard) {
                sendingEnds().credit(inbox.channel(), consumed + window);
            } else {
                // The last step's words took this long, and the sender can do without this credit until it has sent
                // more.
                long nowNs = nanoClock.getAsLong();
                double stepsLeft = Math.clamp((double) (inbox.invited - inbox.received) / (double) step, 0, 1);
                long slackNs = (long) (stepsLeft * (double) (nowNs - inbox.invitedNs));
                inbox.invited = consumed + window;
                inbox.invitedNs = nowNs;
                assembler.credit(senderShard, inbox.channel(), inbox.invited, slackNs);
            }
        }
        return step;
    }

    /** Invites the sender to replay all that has come, which takes no room, and again gives the credit that it may have lost. */
    void creditReplay(Inbox inbox) {
        if (!inbox.replies) {
            // The sender's credit must always reach the point at which it is due more.
            inbox.invited = Math.max(Math.max(inbox.invited, inbox.received), inbox.creditAt + LEAST_WINDOW_WORDS / 2);
            assembler.credit(shardOf.applyAsInt(inbox.sender()), inbox.channel(), inbox.invited, 0);
        }
    }

    void wake(int slot) {
        requireNonNull(receivers).wake(slot);
    }

    FutureTable futures() {
        return futures;
    }

    /** Returns null if the inbox's credit needs no batch, or if it is a child's, which may be dropped while it waits. */
    private @Nullable List<Inbox> companyOf(Inbox inbox) {
        if (inbox.replies || inbox.isSorted() || ObjectIds.isChild(inbox.sender) || ObjectIds.isChild(inbox.receiver)) {
            return null;
        }
        int senderShard = shardOf.applyAsInt(inbox.sender);
        return senderShard == shard ? null : nearlyDue.computeIfAbsent(senderShard, _ -> new ArrayList<>());
    }

    private Merge mergeOf(long receiver) {
        return requireNonNull(receivers).mergeOf(receiver);
    }

    private InboxGroup groupWithRoom() {
        if (groupsWithRoom.isEmpty()) {
            var group = new InboxGroup();
            groups.add(group);
            groupsWithRoom.add(group);
        }
        return groupsWithRoom.getFirst();
    }

    private boolean isForgottenBySender(Channel channel) {
        return isFromParent(channel) && requireNonNull(receivers).isReleased(channel.receiver());
    }

    static boolean isFromParent(Channel channel) {
        return !channel.replies() && ObjectIds.isChild(channel.receiver()) && channel.sender() != channel.receiver();
    }
}
