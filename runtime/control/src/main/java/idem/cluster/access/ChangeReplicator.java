package idem.cluster.access;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.View;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Has a server and the leader give each other what their {@link ChangeLog}s lack. That happens now and then, and at a voter as soon as
 * the leader or the voters change. So the log outlives any node, and a recovery need not know of it.
 */
public final class ChangeReplicator {
    private static final Duration LEAST_GAP = Duration.ofSeconds(10);

    /** Holds the leader to 10 of these requests a second, however many nodes there are. */
    private static final Duration GAP_PER_NODE = Duration.ofMillis(100);

    private final ChangeLog changes;
    private final Address self;
    private final Calls calls;
    private final Loop loop;
    private @Nullable View view;
    private Duration gap = LEAST_GAP;
    private Loop.Timer next = () -> {};
    private boolean busy;
    private boolean urgent;

    public ChangeReplicator(ChangeLog changes, Address self, Calls calls, Loop loop) {
        this.changes = changes;
        this.self = self;
        this.calls = calls;
        this.loop = loop;
    }

    /** Must be called on the loop. */
    public void viewed(View latest, int nodes) {
        View before = view;
        view = latest;
        gap = LEAST_GAP.plus(GAP_PER_NODE.multipliedBy(nodes));
        boolean changed = before == null
                || !before.leader().equals(latest.leader())
                || !before.voters().equals(latest.voters());
        if (changed
                && (latest.voters().contains(self)
                        || (before != null && before.voters().contains(self)))) {
            urgent = true;
            schedule(Duration.ZERO);
        } else if (before == null) {
            // Nodes that start together must not ask together.
            schedule(Duration.ofMillis(Math.floorMod(self.key(), gap.toMillis())));
        }
    }

    private void schedule(Duration wait) {
        if (!busy) {
            next.cancel();
            next = loop.after(wait, this::exchange);
        }
    }

    private void exchange() {
        boolean wasUrgent = urgent;
        busy = true;
        urgent = false;
        Address leader = Objects.requireNonNull(view).leader().address();
        var _ = loop.offload(changes::ids)
                .thenCompose(own -> calls.send(leader, new Request.ReadChanges(own), Timeouts.SLOW_ANSWER))
                .thenCompose(reply -> merge(leader, (Reply.Changes) reply))
                .whenCompleteAsync(
                        (wereEqual, failure) -> {
                            busy = false;
                            if (failure != null) {
                                urgent |= wasUrgent;
                                schedule(urgent ? Timeouts.ANSWER : gap);
                            } else {
                                schedule(urgent || !wereEqual ? Timeouts.RETRY : gap);
                            }
                        },
                        loop);
    }

    /** Moves a page each way, and yields whether both were empty. */
    private CompletableFuture<Boolean> merge(Address leader, Reply.Changes theirs) {
        return loop.offload(() -> {
                    changes.keep(theirs.records());
                    return changes.beyond(theirs.held());
                })
                .thenCompose((List<Change> lacking) -> lacking.isEmpty()
                        ? CompletableFuture.completedFuture(theirs.records().isEmpty())
                        : calls.send(leader, new Request.KeepChanges(lacking), Timeouts.SLOW_ANSWER)
                                .thenApply(_ -> false));
    }
}
