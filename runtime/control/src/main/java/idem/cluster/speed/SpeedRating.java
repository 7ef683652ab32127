package idem.cluster.speed;

import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.membership.Directory;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.View;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.Label;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One node's part in rating the nodes: its own test, and the verdicts while it leads. Any thread may call it. */
public final class SpeedRating implements AutoCloseable {
    /** The voters are told of each change of verdicts, and again after so many ticks. */
    private static final int TICKS_PER_REPEAT = 20;

    private final Transport transport;
    private final Directory directory;
    private final Loop loop;
    private final SpeedProbe probe;
    private volatile @Nullable Leader leader;
    private volatile @Nullable SlowNodes verdicts;

    /** The verdicts that the leader last told the voters of. */
    private volatile Ratings shared = Ratings.NONE;

    private List<Address> voters = List.of();
    private int ticksSinceShared;
    private int self = -1;

    /** Takes a loop of its own, which the {@code work} may block. */
    public SpeedRating(Transport transport, Directory directory, FixedWork work, Loop loop) {
        this.transport = transport;
        this.directory = directory;
        this.loop = loop;
        probe = new SpeedProbe(work, loop, report -> send(leaderAddress(), new SpeedMessage.From(self, report)));
    }

    public void start() {
        transport.onMessage(Service.SPEED, (from, _, body) -> {
            SpeedMessage message = SpeedMessage.CODEC.decode(body);
            loop.execute(() -> hear(from.address(), message));
        });
        loop.execute(probe::start);
    }

    /**
     * Takes each view, once the directory has, and this node's number in it.
     *
     * @param joinedThrough the leader, or the voter that passed this node's application on
     */
    public void follow(View view, int node, Address joinedThrough) {
        loop.execute(() -> see(view, node, joinedThrough));
    }

    /** The other voters know only which nodes are slow, and other nodes know nothing. */
    public Ratings ratings() {
        SlowNodes own = verdicts;
        return own == null ? shared : own.ratings();
    }

    /** Says whether the leader has told this node that it is slow. */
    public boolean isSlow() {
        return probe.isSlow();
    }

    @Override
    public void close() {
        loop.close();
    }

    private void see(View view, int node, Address joinedThrough) {
        Address leading = view.leader().address();
        boolean hasJoined = node != self;
        boolean isNewLeader = !view.leader().equals(leader);
        self = node;
        voters = view.voters();
        if (isNewLeader) {
            leader = view.leader();
            probe.forgetRequests();
            verdicts = leading.equals(transport.self().address()) ? preside() : null;
        }
        SlowNodes own = verdicts;
        if (own != null) {
            own.follow(nodesThatAre(NodeState.LIVE), Set.copyOf(nodesThatAre(NodeState.SUSPECTED)));
        }
        probe.setHasRuns(!view.tags().isEmpty());
        Optional<SpeedMessage> latest = probe.latest().map(report -> new SpeedMessage.From(self, report));
        if (hasJoined) {
            // This takes the connection of the join. A grid that is still filling would have it open another.
            latest.ifPresent(message -> sendDirectly(joinedThrough, message));
        } else if (isNewLeader || view.changed().stream().anyMatch(record -> record.node() == node)) {
            // A node whose record has changed may have been out of reach.
            latest.ifPresent(message -> send(leading, message));
        }
    }

    private List<Integer> nodesThatAre(NodeState standing) {
        return directory.records().stream()
                .filter(record -> record.standing() == standing)
                .map(NodeRecord::node)
                .toList();
    }

    private SlowNodes preside() {
        var begun = new SlowNodes(shared.slow(), (node, retest) -> send(directory.addressOf(node), retest));
        tickLater(begun);
        return begun;
    }

    private void tickLater(SlowNodes term) {
        loop.after(Duration.ofMillis(SlowNodes.TICK_MS), () -> {
            if (term.equals(verdicts)) {
                tickLater(term);
                term.tick();
                ticksSinceShared++;
                share(term.ratings().slow());
            }
        });
    }

    private void share(Set<Integer> slow) {
        if (!slow.equals(shared.slow()) || (!slow.isEmpty() && ticksSinceShared >= TICKS_PER_REPEAT)) {
            ticksSinceShared = 0;
            shared = Ratings.ofSlow(slow);
            var message = new SpeedMessage.Verdicts(slow.stream().sorted().toList());
            voters.stream().filter(voter -> !voter.equals(leaderAddress())).forEach(voter -> send(voter, message));
        }
    }

    private void hear(@Nullable Address from, SpeedMessage message) {
        SlowNodes own = verdicts;
        boolean isFromLeader = from != null && from.equals(leaderAddress());
        if (message instanceof SpeedMessage.From(int node, SpeedMessage.Report report) && own != null) {
            own.hear(node, report);
            share(own.ratings().slow());
        } else if (message instanceof SpeedMessage.From
                && from != null
                && !voters.contains(from)
                && voters.contains(transport.self().address())) {
            sendDirectly(Objects.requireNonNull(leaderAddress()), message);
        } else if (message instanceof SpeedMessage.Retest retest && isFromLeader) {
            probe.hear(retest);
        } else if (message instanceof SpeedMessage.Verdicts(List<Integer> slow) && isFromLeader) {
            shared = Ratings.ofSlow(Set.copyOf(slow));
        }
    }

    private @Nullable Address leaderAddress() {
        Leader known = leader;
        return known == null ? null : known.address();
    }

    private void sendDirectly(Address to, SpeedMessage message) {
        transport.send(to, Service.SPEED, Label.NONE, SpeedMessage.CODEC.encode(message));
    }

    private void send(@Nullable Address to, SpeedMessage message) {
        if (to != null) {
            transport.sendEveryWay(to, Service.SPEED, SpeedMessage.CODEC.encode(message));
        }
    }
}
