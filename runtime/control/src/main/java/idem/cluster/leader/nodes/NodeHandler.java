package idem.cluster.leader.nodes;

import idem.cluster.leader.Term;
import idem.cluster.leader.copies.CurrentPolicy;
import idem.cluster.leader.copies.LayerLocations;
import idem.cluster.leader.voters.VoterIndexes;
import idem.cluster.leader.voters.VoterReconfigurer;
import idem.cluster.ledger.CommandId;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.ledger.Roster;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.ReplicationPolicy;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers an operator's requests to drain and remove nodes, and a node's own to leave. */
public final class NodeHandler {
    private static final String STILL_VOTES =
            "it is still a voter, and stays one while too many others are down; start or remove those first";
    private static final String AWAITS_COPIES =
            "it is still a voter, and stays one until the saved files have been copied to the next voters; check that those have room";

    private final Term term;
    private final VoterReconfigurer replicas;
    private final DrainAudit audit;
    private final CurrentPolicy policy;
    private final LayerLocations layers;
    private final VoterIndexes voters;
    private final Calls calls;

    public NodeHandler(
            Term term,
            VoterReconfigurer replicas,
            DrainAudit audit,
            CurrentPolicy policy,
            LayerLocations layers,
            VoterIndexes voters,
            Calls calls) {
        this.term = term;
        this.replicas = replicas;
        this.audit = audit;
        this.policy = policy;
        this.layers = layers;
        this.voters = voters;
        this.calls = calls;
    }

    public CompletableFuture<Reply> drain(Address address, boolean draining, @Nullable CommandId id) {
        return term.read()
                .thenCompose(ledger -> ledger.roster()
                        .atOrForgotten(address)
                        .map(node -> setDraining(node, draining, id))
                        .orElseGet(() -> CompletableFuture.completedFuture(noSuchNode(address))));
    }

    public CompletableFuture<Reply> drained(Address address) {
        return term.read().thenCompose(ledger -> {
            NodeRecord node = ledger.roster().atOrForgotten(address).orElse(null);
            if (node == null) {
                return CompletableFuture.completedFuture(noSuchNode(address));
            }
            if (!node.draining()) {
                return CompletableFuture.completedFuture(new Reply.Refused(address + " is not draining any more"));
            }
            return unlessHeldUp(dependant(node, ledger), node, NodeHandler::done);
        });
    }

    /** Drains a node that was told to stop. If no server stays, the whole cluster is stopping, and nothing is handed over. */
    public CompletableFuture<Reply> leave(NodeIdentity who) {
        return term.read().thenCompose(ledger -> {
            Roster roster = ledger.roster();
            NodeRecord node = roster.at(who.address())
                    .filter(known -> known.who().equals(who))
                    .orElse(null);
            if (node != null && !node.draining()) {
                audit.commanded(node);
                return commit(new Entry.Leave(node.node())).thenApply(_ -> new Reply.NotYet("it is draining"));
            }
            return node != null && roster.disks().stream().anyMatch(other -> other.isServer() && other.stays())
                    ? unlessHeldUp(dutyOf(node, ledger), node, NodeHandler::done)
                    : done();
        });
    }

    /** A node that is down goes as soon as it has no replica, on the operator's word. A live one goes when nothing depends on it. */
    public CompletableFuture<Reply> remove(Address address, @Nullable CommandId id) {
        return remove(address, id, false);
    }

    private CompletableFuture<Reply> remove(Address address, @Nullable CommandId id, boolean changesAreCopied) {
        return term.read().thenCompose(ledger -> {
            // Another node may have taken the address since.
            if (id != null && ledger.commands().include(id.nonce())) {
                return CompletableFuture.completedFuture(new Reply.Done());
            }
            NodeRecord node = ledger.roster().atOrForgotten(address).orElse(null);
            if (node == null) {
                boolean known = ledger.roster().disks().stream()
                        .anyMatch(disk -> disk.address().equals(address));
                return CompletableFuture.completedFuture(known ? new Reply.Done() : noSuchNode(address));
            }
            replicas.release(address);
            if (!node.isLive()) {
                // It may be back at any moment, and the group may have come to need its replica by then.
                return votes(node)
                        ? CompletableFuture.completedFuture(new Reply.NotYet(whyItVotes()))
                        : commit(Entry.Once.of(id, new Entry.Remove(node.disk())));
            }
            if (ledger.roster().disks().stream()
                    .noneMatch(
                            other -> other.isLive() && !other.address().node().equals(address))) {
                return CompletableFuture.completedFuture(new Reply.Refused(address + " is the only live node"));
            }
            if (!node.draining()) {
                return setDraining(node, true, null).thenApply(_ -> new Reply.NotYet("it is draining"));
            }
            return unlessHeldUp(
                    obstacle(node, ledger),
                    node,
                    () -> changesAreCopied || !node.isServer()
                            ? commit(Entry.Once.of(id, new Entry.Remove(node.disk())))
                            : copyChangesAndRemove(address, id));
        });
    }

    /** Takes the {@code next} step of a node's leaving, unless there is an obstacle, or programs' logs would go with it. */
    private CompletableFuture<Reply> unlessHeldUp(
            Optional<String> obstacle, NodeRecord node, Supplier<CompletableFuture<Reply>> next) {
        return (obstacle.isPresent() || !node.isLive() ? CompletableFuture.completedFuture(obstacle) : logsOn(node))
                .thenCompose(found -> found.map(why -> CompletableFuture.<Reply>completedFuture(new Reply.NotYet(why)))
                        .orElseGet(next));
    }

    /** A server's attached worker stops with it. */
    private CompletableFuture<Optional<String>> logsOn(NodeRecord node) {
        NodeRecord computing = computingFor(node, term.ledger());
        return ownLogsOn(node)
                .thenCompose(found -> found.isPresent() || computing.equals(node) || !computing.isLive()
                        ? CompletableFuture.completedFuture(found)
                        : ownLogsOn(computing));
    }

    private static NodeRecord computingFor(NodeRecord node, Ledger ledger) {
        return node.workerAmong(ledger.roster().disks()).orElse(node);
    }

    private CompletableFuture<Optional<String>> ownLogsOn(NodeRecord node) {
        Set<Integer> staying = term.ledger().roster().disks().stream()
                .filter(NodeRecord::stays)
                .map(NodeRecord::node)
                .collect(Collectors.toSet());
        return calls.send(node.address(), new Request.UncopiedLogs(staying), Timeouts.ANSWER)
                .handleAsync(
                        (reply, _) -> reply instanceof Reply.UncopiedLogs(List<String> identities)
                                ? identities.stream()
                                        .flatMap(identity -> term.ledger().runWithIdentity(identity).stream())
                                        .findFirst()
                                        .map(run ->
                                                "too few of the nodes that stay have stored its part of the log of run "
                                                        + run.id())
                                : Optional.of("it has not said whether other nodes have its programs' logs"),
                        term.loop());
    }

    private static CompletableFuture<Reply> done() {
        return CompletableFuture.completedFuture(new Reply.Done());
    }

    private CompletableFuture<Reply> copyChangesAndRemove(Address address, @Nullable CommandId id) {
        return voters.copyChangesOf(address)
                .thenComposeAsync(
                        copied -> copied
                                ? remove(address, id, true)
                                : CompletableFuture.completedFuture(
                                        new Reply.NotYet("too few of the voters have copied its log of changes")),
                        term.loop());
    }

    private Optional<String> obstacle(NodeRecord node, Ledger ledger) {
        return votes(node) ? Optional.of(whyItVotes()) : dependant(node, ledger);
    }

    private String whyItVotes() {
        if (replicas.awaitsCopies()) {
            return AWAITS_COPIES;
        }
        List<Address> down = replicas.addresses().stream()
                .filter(voter -> term.ledger()
                        .roster()
                        .serverAt(voter)
                        .filter(NodeRecord::isLive)
                        .isEmpty())
                .toList();
        return down.isEmpty() ? STILL_VOTES : STILL_VOTES + " (down: " + down + ")";
    }

    private boolean votes(NodeRecord node) {
        if (replicas.isPartner(node.address())) {
            return true;
        }
        return term.voter()
                .committedConfiguration()
                .map(configuration -> configuration.replicas().stream()
                        .anyMatch(replica -> replica.address().equals(node.address())))
                .orElse(true);
    }

    /** Names something that would be rolled back, or left short of copies, if every draining node stopped now. */
    private Optional<String> dependant(NodeRecord node, Ledger ledger) {
        return node.standing() == NodeState.FORGOTTEN
                ? Optional.empty()
                : shardsOn(computingFor(node, ledger), ledger).or(() -> audit.obstacle(node));
    }

    /** Names something that a node which is leaving has yet to hand over. */
    private Optional<String> dutyOf(NodeRecord node, Ledger ledger) {
        if (replicas.isYetToRelieve(node.address(), ledger.roster())) {
            return Optional.of("it is still a voter");
        }
        return shardsOn(node, ledger)
                .or(() -> layersOn(node, ledger))
                .or(() -> node.isServer() ? audit.obstacle(node) : Optional.empty());
    }

    private Optional<String> layersOn(NodeRecord node, Ledger ledger) {
        ReplicationPolicy now = policy.of(ledger.roster());
        return ledger.layers().stream()
                .map(layer -> layers.liveHoldersOf(layer, now))
                .filter(holders -> holders.contains(node.disk())
                        && !now.checkpointAfterDrains().isMetBy(holders))
                .findAny()
                .map(_ -> "too few of the nodes that stay have the checkpoints on its disk");
    }

    private static Optional<String> shardsOn(NodeRecord node, Ledger ledger) {
        for (RunRecord run : ledger.running()) {
            if (run.state().execution().shards().stream()
                    .anyMatch(shard -> shard.owner().node() == node.node())) {
                return Optional.of("it still runs shards of run " + run.id());
            }
        }
        return Optional.empty();
    }

    private CompletableFuture<Reply> setDraining(NodeRecord node, boolean draining, @Nullable CommandId id) {
        if (draining) {
            audit.commanded(node);
        }
        // Their records are otherwise left alone, since each one's version says when its disk vanished.
        boolean earlierDisks = !draining
                && term.ledger().roster().disks().stream()
                        .filter(disk ->
                                disk.disk() != node.disk() && disk.address().equals(node.address()))
                        .anyMatch(disk -> disk.draining() && disk.standing() != NodeState.REMOVED);
        return commit(Entry.Once.of(id, new Entry.Drain(node.disk(), draining, earlierDisks)));
    }

    private CompletableFuture<Reply> commit(Entry entry) {
        return term.commit(entry).thenApply(_ -> new Reply.Done());
    }

    private static Reply noSuchNode(Address address) {
        return new Reply.Refused("no node is at " + address + "; `idem status` lists the nodes");
    }
}
