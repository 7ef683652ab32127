package idem.engine.channels;

import idem.engine.links.Links;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds the logs that are sent to a shard again to their channels' credit, while its node's queues are long.
 *
 * <p>A link's batches were first sent as credit allowed, so serving what has come mostly makes room for the next. But its sender may
 * have had more credit then, and the shard may need a later batch first. So while no deep queue moves, the links are given ever more
 * slack. That is why no log is held for good.
 */
public final class ReplayPacer {
    /** The slack grows or shrinks by this part at each tick, and so triples in a second. */
    private static final int SLACK_DIVISOR = 8;

    private final Links links;

    /** For each shard whose log is coming, the inboxes that it has filled beyond their credit. */
    private final Map<Integer, Set<Inbox>> deepInboxes = new TreeMap<>();

    private long spareBytes;
    private long slackWords;
    private long consumedAtTick;

    public ReplayPacer(Links links) {
        this.links = links;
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

    public void tick() {
        if (hasTimers()) {
            long consumed = deepInboxes.values().stream()
                    .flatMap(Set::stream)
                    .mapToLong(inbox -> inbox.consumed)
                    .sum();
            if (consumed != consumedAtTick) {
                slackWords -= slackWords / SLACK_DIVISOR;
            } else if (spareBytes < deepInboxes.size()
                    && deepInboxes.values().stream().anyMatch(this::isOverrun)) {
                slackWords += slackWords / SLACK_DIVISOR + ChannelTable.LEAST_WINDOW_WORDS;
            }
            consumedAtTick = consumed;
        }
    }

    /** Hears of a batch. If more of its sender's log will follow, it returns what must be shown the batch's inboxes. */
    @Nullable
    Consumer<Inbox> watcherOf(int sender) {
        if (!links.isReplaying(sender)) {
            return null;
        }
        Set<Inbox> deep = deepInboxes.computeIfAbsent(sender, _ -> new HashSet<>());
        return inbox -> {
            if (uninvitedWords(inbox) > 0) {
                deep.add(inbox);
            }
        };
    }

    private boolean isOverrun(Set<Inbox> inboxes) {
        return inboxes.stream().anyMatch(inbox -> uninvitedWords(inbox) > slackWords);
    }

    private static long uninvitedWords(Inbox inbox) {
        return inbox.received - Math.max(inbox.invited, inbox.consumed + ChannelTable.LEAST_WINDOW_WORDS);
    }
}
