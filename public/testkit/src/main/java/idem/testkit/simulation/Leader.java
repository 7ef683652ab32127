package idem.testkit.simulation;

import idem.engine.coordinator.Coordinator;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Member;
import idem.engine.ports.TooFewCopiesException;
import idem.engine.run.BlockedReason;
import idem.engine.run.Progress;
import idem.engine.run.RunCommand;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** One term of the modelled log's leader, and the production coordinator that lives for as long. */
final class Leader {
    private static final long PROPOSAL_NS = 1500 * Timeline.MS;
    private static final long RESEND_NS = 200 * Timeline.MS;
    private static final long LINGER_NS = 2 * Timeline.SECOND;

    final Node node;
    private final Cluster cluster;
    private final Voter self;
    private final int term;
    private final Detector detector;
    private final Coordinator coordinator;
    private final int[] confirmed;
    private final Map<Integer, CompletableFuture<?>> proposals = new HashMap<>();
    private Entry last;
    private @Nullable Entry applied;
    private boolean retired;

    Leader(Node node, Voter self, Cluster cluster) {
        this.node = node;
        this.self = self;
        this.cluster = cluster;
        term = self.term;
        last = self.last;
        confirmed = new int[cluster.log.voters.size()];
        detector = new Detector(node, cluster);
        coordinator = new Coordinator(node, node.blobs, this::propose, node::nanoTime);
    }

    void takeOffice() {
        cluster.coverage.count("elections");
        last = last.then(term, null);
        resend();
        tick();
    }

    boolean isInOffice() {
        return !retired && !node.isDead();
    }

    Progress progress() {
        return coordinator.progress();
    }

    Optional<BlockedReason> blockedReason() {
        return coordinator.blockedReason();
    }

    void receive(int from, byte[] packet) {
        if (!retired) {
            coordinator.receive(from, packet);
        }
    }

    CompletableFuture<?> propose(RunCommand command) {
        List<BlobRef> lacking = command instanceof RunCommand.Save save
                ? save.results().stream()
                        .filter(cluster.lacksCopies)
                        .flatMap(result -> result.chunks().stream())
                        .toList()
                : List.of();
        if (!lacking.isEmpty()) {
            return CompletableFuture.failedFuture(new TooFewCopiesException(lacking));
        }
        if (command instanceof RunCommand.Reassign) {
            cluster.proposedNs.put(command, cluster.timeline.nowNs());
        }
        var proposal = new CompletableFuture<Void>();
        last = last.then(term, aged(command));
        proposals.put(last.index, proposal);
        replicate();
        // A proposal that is given up on stays in the log.
        long patienceNs = cluster.dice.oneIn(20) ? 0 : PROPOSAL_NS;
        node.post(patienceNs, () -> proposal.completeExceptionally(new TimeoutException()));
        return proposal;
    }

    private RunCommand aged(RunCommand command) {
        long lackingMs = cluster.leastRanMs - last.state.execution().ranMs();
        return command instanceof RunCommand.Commit commit && lackingMs > 0
                ? new RunCommand.Commit(commit.epoch(), commit.layers(), commit.verdict(), lackingMs)
                : command;
    }

    private void tick() {
        if (!retired) {
            update();
            node.post(Node.TICK_NS, this::tick);
        }
    }

    private void update() {
        if (applied != null) {
            List<Member> members = detector.members();
            coordinator.setScale(detector.scale());
            coordinator.update(applied.state, members, detector.absentFrom(members));
        }
    }

    private void resend() {
        if (!retired) {
            replicate();
            node.post(RESEND_NS, this::resend);
        }
    }

    private void replicate() {
        Entry sent = last;
        if (self.term == term) {
            self.last = sent;
        }
        for (Voter voter : cluster.log.voters) {
            Node follower = voter.machine.node;
            if (follower != null) {
                cluster.wires.send(node.machine, follower, () -> append(voter, sent));
            }
        }
    }

    /** Runs at a follower. */
    private void append(Voter voter, Entry sent) {
        if (voter.term > term) {
            cluster.wires.send(
                    voter.machine, node, () -> node.post(cluster.dice.upTo(LINGER_NS), () -> retired = true));
            return;
        }
        voter.term = term;
        if (!voter.mayVote()) {
            if (!isInOffice() || !equals(cluster.log.leader())) {
                return;
            }
            voter.catchUp(last);
        } else if (sent.isLaterThan(voter.last)) {
            voter.last = sent;
        }
        cluster.wires.send(voter.machine, node, () -> confirm(voter, sent));
    }

    private void confirm(Voter voter, Entry entry) {
        confirmed[voter.machine.index] = Math.max(confirmed[voter.machine.index], entry.index);
        int done = applied == null ? entry.index - 1 : applied.index;
        if (retired
                || entry.index <= done
                || Arrays.stream(confirmed)
                                .filter(index -> index >= entry.index)
                                .count()
                        < cluster.log.majority()) {
            return;
        }
        cluster.log.commit(entry);
        for (Entry next : entry.since(done)) {
            applied = next;
            // A node may tell the coordinator of the new state before or after the proposal completes.
            if (cluster.dice.oneIn(2)) {
                update();
            }
            CompletableFuture<?> proposal = proposals.remove(next.index);
            if (proposal != null) {
                proposal.complete(null);
            }
            update();
        }
    }
}
