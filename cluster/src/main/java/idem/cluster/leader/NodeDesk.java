package idem.cluster.leader;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.transport.Address;
import idem.engine.ports.BlobRef;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Answers an operator's requests to drain and remove nodes. */
final class NodeDesk {
    private static final String STILL_VOTES =
            "it is still a voter, and stays one while too many others are down; start or remove those first";

    private final Term term;
    private final SeatKeeper seats;
    /** What each disk held at its latest survey. A recorded holder may have lost its copy, or never have got it. */
    private final Map<Integer, Set<String>> seen = new ConcurrentHashMap<>();

    NodeDesk(Term term, SeatKeeper seats) {
        this.term = term;
        this.seats = seats;
    }

    /** May be called from any thread. */
    void surveyed(int disk, Set<String> held) {
        seen.put(disk, held);
    }

    CompletableFuture<Reply> drain(Address address, boolean draining) {
        return term.read()
                .thenCompose(ledger -> ledger.roster()
                        .at(address)
                        .map(node -> setDraining(node, draining))
                        .orElseGet(() -> CompletableFuture.completedFuture(noSuchNode(address))));
    }

    CompletableFuture<Reply> drained(Address address) {
        return term.read().thenApply(ledger -> {
            NodeRecord node = ledger.roster().at(address).orElse(null);
            if (node == null) {
                return noSuchNode(address);
            }
            if (!node.draining()) {
                return new Reply.Refused(address + " is not draining any more");
            }
            return dependant(node, ledger).<Reply>map(Reply.NotYet::new).orElseGet(Reply.Done::new);
        });
    }

    /** A node that is down goes as soon as it has no seat, on the operator's word. A live one goes when nothing depends on it. */
    CompletableFuture<Reply> remove(Address address) {
        return term.read().thenCompose(ledger -> {
            NodeRecord node = ledger.roster().at(address).orElse(null);
            if (node == null) {
                boolean known = ledger.roster().disks().stream()
                        .anyMatch(disk -> disk.address().equals(address));
                return CompletableFuture.completedFuture(known ? new Reply.Done() : noSuchNode(address));
            }
            seats.release(address);
            if (!node.isLive()) {
                // It may be back at any moment, and the group may have come to need its seat by then.
                return votes(node)
                        ? CompletableFuture.completedFuture(new Reply.NotYet(STILL_VOTES))
                        : commit(new Entry.Remove(node.disk()));
            }
            if (ledger.roster().disks().stream().filter(NodeRecord::isLive).count() == 1) {
                return CompletableFuture.completedFuture(new Reply.Refused(address + " is the only live node"));
            }
            if (!node.draining()) {
                return setDraining(node, true).thenApply(_ -> new Reply.NotYet("it is draining"));
            }
            return obstacle(node, ledger)
                    .map(why -> CompletableFuture.<Reply>completedFuture(new Reply.NotYet(why)))
                    .orElseGet(() -> commit(new Entry.Remove(node.disk())));
        });
    }

    private Optional<String> obstacle(NodeRecord node, Ledger ledger) {
        return votes(node) ? Optional.of(STILL_VOTES) : dependant(node, ledger);
    }

    private boolean votes(NodeRecord node) {
        return term.voter()
                .committedSeating()
                .map(seating ->
                        seating.seats().stream().anyMatch(seat -> seat.address().equals(node.address())))
                .orElse(true);
    }

    /** Names something that would be rolled back, or left short of copies, if every draining node stopped now. */
    private Optional<String> dependant(NodeRecord node, Ledger ledger) {
        for (RunRecord run : ledger.running()) {
            if (run.state().course().shards().stream()
                    .anyMatch(shard -> shard.owner().node() == node.node())) {
                return Optional.of("it still runs shards of run " + run.id());
            }
        }
        Map<Integer, String> staying = ledger.roster().disks().stream()
                .filter(other -> other.isLive() && !other.draining())
                .collect(Collectors.toMap(NodeRecord::disk, other -> other.who().machine()));
        Set<String> onNode = node.isLive() ? seen.get(node.disk()) : null;
        if (node.isLive() && onNode == null) {
            return Optional.of("its disk has not been surveyed yet");
        }
        // Only a majority of a blob's holders is sure to have it, so one other holder may not be enough.
        int needed = Math.clamp(Set.copyOf(staying.values()).size(), 1, 2);
        for (BlobRef blob : ledger.lastingBlobs()) {
            // Waiting to see copies of what was saved after the survey could go on for as long as the run does.
            boolean mustBeSeen = onNode == null || onNode.contains(blob.sha256());
            Stream<String> machines = blob.holders().stream()
                    .filter(disk -> staying.containsKey(disk) && (!mustBeSeen || wasSeen(blob, disk)))
                    .map(staying::get);
            if (blob.holders().contains(node.disk()) && machines.distinct().count() < needed) {
                return Optional.of("too few of the nodes that stay hold blob " + blob.sha256());
            }
        }
        return Optional.empty();
    }

    private boolean wasSeen(BlobRef blob, int disk) {
        return seen.getOrDefault(disk, Set.of()).contains(blob.sha256());
    }

    /** Forgets the surveys made so far, which may be from before the latest results, or before a loss. */
    private CompletableFuture<Reply> setDraining(NodeRecord node, boolean draining) {
        if (draining && !node.draining()) {
            seen.clear();
        }
        return commit(new Entry.Drain(node.disk(), draining));
    }

    private CompletableFuture<Reply> commit(Entry entry) {
        return term.commit(entry).thenApply(_ -> new Reply.Done());
    }

    private static Reply noSuchNode(Address address) {
        return new Reply.Refused("no node is at " + address + "; `idem status` lists the nodes");
    }
}
