package idem.cluster.membership;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.View;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.DistinctLog;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes two foundings of one cluster known to each other's leaders. Each has a leader of its own, so no node would otherwise ask to
 * join the other, and both would go on serving.
 *
 * <p>A node that hears from the other founding asks its leader to join. If that has been recovered, the node changes over. If not,
 * the request closes that group to clients, and the node answers the gossip, so that the same is done to its own.
 * If both have been recovered, only the nodes of the lower history change over. It runs on the loop.
 */
final class OtherFoundings {
    /** Two nodes would otherwise answer each other without a pause. */
    private static final Duration GAP = Duration.ofMillis(400);

    private final Calls calls;
    private final Loop loop;
    private final Joiner.Candidate applicant;
    private final Supplier<@Nullable View> ledView;
    private final Set<Address> beingMet = new HashSet<>();
    private final DistinctLog log = new DistinctLog();

    /** @param ledView gives the node's view, or null while it doubts that its own side has a leader */
    OtherFoundings(Calls calls, Loop loop, Joiner.Candidate applicant, Supplier<@Nullable View> ledView) {
        this.calls = calls;
        this.loop = loop;
        this.applicant = applicant;
        this.ledView = ledView;
    }

    void meet(Address node, View.Stamp theirs, Runnable answer) {
        if (!beingMet.add(node)) {
            return;
        }
        var _ = calls.send(theirs.leader().address(), applicant.application(), Timeouts.ANSWER)
                .whenCompleteAsync((reply, _) -> conclude(node, theirs, reply, answer), loop);
    }

    private void conclude(Address node, View.Stamp theirs, @Nullable Reply reply, Runnable answer) {
        loop.after(GAP, () -> beingMet.remove(node));
        if (reply instanceof Reply.Superseded && !prevailsOver(theirs)) {
            // It gives no answer, which could draw the other node to the side that this one is leaving.
            var _ = applicant.accepts(reply);
            return;
        }
        if (Reply.NotYet.FOUNDED_AGAIN.equals(reply)) {
            log.report("this cluster was founded twice, and the node at " + node
                    + " is of the other founding; run `idem cluster recover` to keep the runs of both");
        }
        answer.run();
    }

    /** Each of two recovered leaders claims the other's nodes. A side without a leader can take nobody in, so it never prevails. */
    private boolean prevailsOver(View.Stamp theirs) {
        View own = ledView.get();
        return own != null
                && own.leaderHistory().followsRecovery(calls.generation())
                && own.stamp().history() > theirs.history();
    }
}
