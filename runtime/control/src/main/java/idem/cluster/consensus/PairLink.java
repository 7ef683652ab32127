package idem.cluster.consensus;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.RaftRelays;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a third node to pass on the calls between two voters whose link is broken. A larger group has a majority without any
 * one link, but a pair could not even elect the leader that would give the third a replica. It is thread-safe.
 *
 * <p>Only the path changes. The third node may lose a call or hold it up, as any network may.
 */
final class PairLink {
    private static final Duration GAP = Duration.ofMillis(500);
    private static final Logger LOG = LoggerFactory.getLogger(PairLink.class);

    private final Address self;
    private final List<Address> firstVoters;
    private final Calls calls;
    private final RaftRelays raftRelays;
    private final Loop loop;
    private final Set<Address> beingTried = new HashSet<>();
    private List<Address> fellows = List.of();

    PairLink(Address self, List<Address> firstVoters, Calls calls, Loop loop) {
        this.self = self;
        this.firstVoters = firstVoters;
        this.calls = calls;
        this.loop = loop;
        raftRelays = calls.raftRelays();
    }

    /** Takes the configurations of this node's replicas. A detour lasts only while one has a pair, and the link stays broken. */
    synchronized void review(List<VoterConfiguration> configurations, boolean leaderless) {
        List<Address> now = configurations.stream()
                .flatMap(configuration -> Stream.of(configuration.replicas(), configuration.outgoing()))
                .map(replicas -> replicas.stream().map(VoterId::address).toList())
                .filter(nodes -> nodes.size() == 2 && nodes.contains(self))
                .flatMap(List::stream)
                .filter(node -> !node.equals(self))
                .toList();
        fellows.stream().filter(fellow -> !now.contains(fellow)).forEach(raftRelays::goDirectly);
        fellows = now;
        for (Address fellow : now) {
            if ((leaderless || raftRelays.to(fellow).isPresent()) && beingTried.add(fellow)) {
                var _ = firstToReach(fellow, List.of(fellow))
                        .thenCompose(direct -> direct.isPresent()
                                ? CompletableFuture.completedFuture(Optional.<Address>empty())
                                : firstToReach(fellow, thirdNodes(fellow)))
                        .thenAcceptAsync(goBetween -> found(fellow, goBetween), loop);
            }
        }
    }

    private List<Address> thirdNodes(Address fellow) {
        return Stream.of(raftRelays.to(fellow).stream(), raftRelays.candidates().stream(), firstVoters.stream())
                .flatMap(nodes -> nodes)
                .filter(node -> !node.equals(self) && !node.equals(fellow))
                .distinct()
                .toList();
    }

    private CompletableFuture<Optional<Address>> firstToReach(Address fellow, List<Address> hops) {
        CompletableFuture<Optional<Address>> first = new CompletableFuture<>();
        Request greeting = new Request.Identify();
        CompletableFuture<?>[] answers = hops.stream()
                .map(hop -> calls.send(
                                hop,
                                hop.equals(fellow) ? greeting : new Request.PassOn(fellow, greeting),
                                Timeouts.ANSWER)
                        .thenAccept(reply -> {
                            if (reply instanceof Reply.Identified) {
                                first.complete(Optional.of(hop));
                            }
                        }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> first.complete(Optional.empty()));
        return first;
    }

    private synchronized void found(Address fellow, Optional<Address> goBetween) {
        if (goBetween.isEmpty() || !fellows.contains(fellow)) {
            raftRelays.goDirectly(fellow);
        } else {
            if (raftRelays.to(fellow).isEmpty()) {
                LOG.info("{}: the other voter, {}, answers only through {}", self, fellow, goBetween.get());
            }
            raftRelays.use(goBetween.get(), fellow);
        }
        loop.after(GAP, () -> rested(fellow));
    }

    private synchronized void rested(Address fellow) {
        beingTried.remove(fellow);
    }
}
