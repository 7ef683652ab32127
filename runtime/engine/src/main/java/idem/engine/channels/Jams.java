package idem.engine.channels;

import idem.engine.protocol.Obstacle;
import idem.engine.run.Course;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What is known of the channels of senders that have long been held back. It is not checkpointed, but found out again. */
public final class Jams {
    private final Post post;
    private final Map<Long, Jam> bySender = new HashMap<>();

    private static final class Jam {
        final List<Outbox> overrun = new ArrayList<>();

        /** Those that can get no credit while the sender waits, and how far they are past it. */
        final Set<Channel> stuck = new HashSet<>();

        long stuckWords;
    }

    public Jams(Post post) {
        this.post = post;
    }

    /** Forgets all but these senders, which have not run since the last call, and lists the credit that they lack. */
    public List<Obstacle.Credit> keepOnly(Set<Long> senders) {
        bySender.keySet().retainAll(senders);
        List<Obstacle.Credit> lacked = new ArrayList<>();
        if (senders.isEmpty()) {
            return lacked;
        }
        bySender.values().forEach(jam -> jam.overrun.clear());
        for (Outbox outbox : post.outboxes()) {
            long sender = outbox.channel.sender();
            if (outbox.overrunWords() > 0 && senders.contains(sender)) {
                bySender.computeIfAbsent(sender, _ -> new Jam()).overrun.add(outbox);
                lacked.add(creditFor(outbox));
            }
        }
        return lacked;
    }

    /**
     * Hears that some credit can't come while its sender waits. Its overdraft is widened once such channels alone have
     * spent it, and not while receivers that are only slow could give enough of it back.
     */
    public void hearStuck(Obstacle.Credit lacked, Outbox heldBy) {
        Jam jam = bySender.get(lacked.sender());
        Outbox outbox = post.outboxes.get(Channel.requests(lacked.sender(), lacked.object()));
        if (jam == null || outbox == null || outbox.credit != lacked.limit()) {
            return;
        }
        if (jam.stuck.add(outbox.channel)) {
            jam.stuckWords += outbox.overrunWords();
        }
        Overdraft overdraft = post.overdraftOf(lacked.sender());
        if (jam.stuck.contains(heldBy.channel) && (overdraft == null || jam.stuckWords > overdraft.allowedWords())) {
            bySender.remove(lacked.sender());
            post.widen(lacked.sender(), jam.overrun, Course.LEAST_SLACK_WORDS);
        }
    }

    /** Says whether another receiver than the one that holds a sender back may free it, by giving back some of its overdraft. */
    public boolean mayBeFreedByOthers(long sender) {
        Overdraft overdraft = post.overdraftOf(sender);
        Jam jam = bySender.get(sender);
        return overdraft != null && overdraft.allowedWords() > 0 && (jam == null || jam.overrun.size() > 1);
    }

    public static Obstacle.Credit creditFor(Outbox outbox) {
        return new Obstacle.Credit(outbox.channel.sender(), outbox.channel.receiver(), outbox.credit);
    }

    public Obstacle.Words wordsFor(Channel channel) {
        Inbox inbox = post.existingInbox(channel);
        return new Obstacle.Words(
                channel.sender(), channel.receiver(), channel.replies(), inbox == null ? 0 : inbox.received);
    }

    /** Says whether this shard has given that credit already. */
    public boolean isOnItsWay(Obstacle.Credit credit) {
        Inbox inbox = post.existingInbox(Channel.requests(credit.sender(), credit.object()));
        return inbox != null && Math.max(inbox.invited, inbox.creditAt) > credit.limit();
    }

    /** Says whether this shard has sent those words already. */
    public boolean areOnTheirWay(Obstacle.Words words) {
        Outbox outbox = post.outboxes.get(new Channel(words.object(), words.receiver(), words.replies()));
        return outbox != null && outbox.position + outbox.positions() > words.received();
    }
}
