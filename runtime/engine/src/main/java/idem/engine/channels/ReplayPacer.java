package idem.engine.channels;

import idem.engine.links.Links;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Holds the logs that are sent to a shard again to their channels' credit, while its node's queues are long.
 *
 * <p>A link's batches were first sent as credit allowed, so serving what has come mostly makes room for the next. But its sender may
 * have had more credit then, and the shard may need a later batch first. So while no deep queue moves, the links are given ever more
 * slack. That is why no log is held for good.
 *
 * <p>The queues may also stand still because the shard is repeating a long computation, or waiting for another's. That can't last much
 * longer than the shard's earlier incarnation ran. Until then the slack grows only while no object can run, and only as far as credit may have gone.
 */
public final class ReplayPacer {
    /** The slack grows or shrinks by this part at each tick, and so triples in a second. */
    private static final int SLACK_DIVISOR = 8;

    /** A replay may be so many times as slow as the work that it repeats. */
    private static final int SPANS_OF_PATIENCE = 2;

    private final Links links;
    private final long creditWords;
    private final LongSupplier nanoClock;

    /** For each shard whose log is coming, the inboxes that it has filled beyond their credit. */
    private final Map<Integer, Set<Inbox>> deepInboxes = new TreeMap<>();

    private long spareBytes;
    private long slackWords;
    private long consumedAtTick;

    /** When the first of the logs that are coming began to. */
    private long beganNs;

    /** Makes one for a shard that invites its senders to queue about {@code queueBytes}. */
    public ReplayPacer(Links links, long queueBytes, LongSupplier nanoClock) {
        this.links = links;
        this.nanoClock = nanoClock;
        creditWords = queueBytes / Integer.BYTES;
    }

    /** Hears how much more the node's queues may take before they are long. */
    public void setSpareBytes(long bytes) {
        spareBytes = bytes;
        review();
    }

    /** Tells each log's sender whether it may go on. */
    public void review() {
        if (hasTimers()) {
            deepInboxes.keySet().removeIf(sender -> !links.isReplaying(sender));
            deepInboxes.forEach((sender, inboxes) ->
                    links.pace(sender, isOverrun(inboxes) ? spareBytes / deepInboxes.size() : Long.MAX_VALUE));
        }
    }

    public boolean hasTimers() {
        return !deepInboxes.isEmpty();
    }

    public void tick(boolean canRun) {
        if (hasTimers()) {
            long consumed = deepInboxes.values().stream()
                    .flatMap(Set::stream)
                    .mapToLong(inbox -> inbox.consumed)
                    .sum();
            if (consumed != consumedAtTick) {
                slackWords -= slackWords / SLACK_DIVISOR;
            } else if (spareBytes < deepInboxes.size()
                    && deepInboxes.values().stream().anyMatch(this::isOverrun)
                    && ((!canRun && mayBeWithinCredit()) || hasOutlastedEarlierWork())) {
                slackWords += slackWords / SLACK_DIVISOR + ChannelTable.LEAST_WINDOW_WORDS;
            }
            consumedAtTick = consumed;
        }
    }

    /** Hears of a batch. If more of its sender's log will follow, it returns what must be shown the batch's inboxes. */
    @Nullable
    Consumer<Inbox> watcherOf(int sender, long nowNs) {
        if (!links.isReplaying(sender)) {
            return null;
        }
        beganNs = deepInboxes.isEmpty() ? nowNs : beganNs;
        Set<Inbox> deep = deepInboxes.computeIfAbsent(sender, _ -> new HashSet<>());
        return inbox -> {
            if (uninvitedWords(inbox) > 0) {
                deep.add(inbox);
            }
        };
    }

    private boolean mayBeWithinCredit() {
        return slackWords * deepInboxes.values().stream().mapToLong(Set::size).sum() < creditWords;
    }

    private boolean hasOutlastedEarlierWork() {
        long spanNs = deepInboxes.keySet().stream()
                .filter(links::isReplaying)
                .mapToLong(links::replaySpanNs)
                .max()
                .orElse(0);
        return nanoClock.getAsLong() - beganNs >= SPANS_OF_PATIENCE * spanNs;
    }

    private boolean isOverrun(Set<Inbox> inboxes) {
        return inboxes.stream().anyMatch(inbox -> uninvitedWords(inbox) > slackWords);
    }

    private static long uninvitedWords(Inbox inbox) {
        return inbox.received - Math.max(inbox.invited, inbox.consumed + ChannelTable.LEAST_WINDOW_WORDS);
    }
}
