package idem.engine.channels;

import idem.engine.protocol.WaitForEdge;
import idem.engine.run.ExecutionState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What is known of the channels of senders that have long been held back. It is not checkpointed, but found out again. */
public final class BlockedChannels {
    private final SendTable sends;
    private final Deliveries deliveries;
    private final Map<Long, Jam> bySender = new HashMap<>();

    private static final class Jam {
        final List<Outbox> overrun = new ArrayList<>();

        /** Those that can get no credit while the sender waits, and how far they are past it. */
        final Set<Channel> stuck = new HashSet<>();

        long stuckWords;
    }

    public BlockedChannels(SendTable sends) {
        this.sends = sends;
        deliveries = sends.deliveries;
    }

    /** Forgets all but these senders, which have not run since the last call, and lists the credit that they lack. */
    public List<WaitForEdge.Credit> keepOnly(Set<Long> senders) {
        bySender.keySet().retainAll(senders);
        List<WaitForEdge.Credit> lacked = new ArrayList<>();
        if (senders.isEmpty()) {
            return lacked;
        }
        bySender.values().forEach(jam -> jam.overrun.clear());
        for (Outbox outbox : sends.outboxes()) {
            long sender = outbox.sender;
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
    public void hearStuck(WaitForEdge.Credit lacked, Outbox heldBy) {
        Jam jam = bySender.get(lacked.sender());
        Outbox outbox = sends.existingOutbox(Channel.requests(lacked.sender(), lacked.object()));
        if (jam == null || outbox == null || outbox.credit != lacked.limit()) {
            return;
        }
        if (jam.stuck.add(outbox.channel())) {
            jam.stuckWords += outbox.overrunWords();
        }
        Overdraft overdraft = sends.overdraftOf(lacked.sender());
        if (jam.stuck.contains(heldBy.channel()) && (overdraft == null || jam.stuckWords > overdraft.allowedWords())) {
            bySender.remove(lacked.sender());
            sends.widen(lacked.sender(), jam.overrun, ExecutionState.LEAST_SLACK_WORDS);
        }
    }

    /** Says whether another receiver than the one that holds a sender back may free it, by giving back some of its overdraft. */
    public boolean mayBeFreedByOthers(long sender) {
        Overdraft overdraft = sends.overdraftOf(sender);
        Jam jam = bySender.get(sender);
        return overdraft != null && overdraft.allowedWords() > 0 && (jam == null || jam.overrun.size() > 1);
    }

    public static WaitForEdge.Credit creditFor(Outbox outbox) {
        return new WaitForEdge.Credit(outbox.sender, outbox.receiver(), outbox.credit);
    }

    public WaitForEdge.Words wordsFor(Channel channel) {

        return new WaitForEdge.Words(
                channel.sender(), channel.receiver(), channel.replies(), deliveries.received(channel));
    }

    /** Says whether an object here has sent another anything, on a channel that it has not forgotten. */
    public boolean hasCalled(long sender, long receiver) {
        return areOnTheirWay(new WaitForEdge.Words(sender, receiver, false, 0));
    }

    /** Says whether this shard has given that credit already. */
    public boolean isOnItsWay(WaitForEdge.Credit credit) {
        return deliveries.hasCreditedBeyond(Channel.requests(credit.sender(), credit.object()), credit.limit());
    }

    /** Says whether this shard has sent those words already. */
    public boolean areOnTheirWay(WaitForEdge.Words words) {
        Outbox outbox = sends.existingOutbox(new Channel(words.object(), words.receiver(), words.replies()));
        return outbox != null && outbox.written() > words.received();
    }
}
