package idem.cluster.leader;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.RunRecord;
import idem.cluster.net.Address;
import idem.cluster.protocol.Reply;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Answers an operator's requests to drain and remove nodes. */
final class NodeDesk {
    private final Term term;
    private final SeatKeeper seats;

    NodeDesk(Term term, SeatKeeper seats) {
        this.term = term;
        this.seats = seats;
    }

    CompletableFuture<Reply> drain(Address address, boolean draining) {
        return term.read()
                .thenCompose(ledger -> ledger.roster()
                        .at(address)
                        .map(node -> commit(new Entry.Drain(node.disk(), draining)))
                        .orElseGet(() -> CompletableFuture.completedFuture(noSuchNode(address))));
    }

    /** A node that is down goes at once, on the operator's word. A live one goes when nothing depends on it. */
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
                return commit(new Entry.Remove(node.disk()));
            }
            if (ledger.roster().disks().stream().filter(NodeRecord::isLive).count() == 1) {
                return CompletableFuture.completedFuture(new Reply.Refused(address + " is the only live node"));
            }
            if (!node.draining()) {
                return term.commit(new Entry.Drain(node.disk(), true))
                        .thenApply(_ -> new Reply.NotYet("it is draining"));
            }
            return obstacle(node, ledger)
                    .map(why -> CompletableFuture.<Reply>completedFuture(new Reply.NotYet(why)))
                    .orElseGet(() -> commit(new Entry.Remove(node.disk())));
        });
    }

    private Optional<String> obstacle(NodeRecord node, Ledger ledger) {
        boolean votes = term.voter()
                .committedSeating()
                .map(seating ->
                        seating.seats().stream().anyMatch(seat -> seat.address().equals(node.address())))
                .orElse(true);
        if (votes) {
            return Optional.of("it is still a voter");
        }
        for (RunRecord run : ledger.running()) {
            if (run.state().course().shards().stream()
                    .anyMatch(shard -> shard.owner().node() == node.node())) {
                return Optional.of("it still runs shards of run " + run.id());
            }
        }
        Set<Integer> others = ledger.roster().disks().stream()
                .filter(other -> other.isLive() && other.disk() != node.disk())
                .map(NodeRecord::disk)
                .collect(Collectors.toSet());
        // Only a majority of a blob's holders is sure to have it, so one other holder may not be enough.
        return ledger.lastingBlobs().stream()
                .filter(blob -> blob.holders().contains(node.disk()))
                .filter(blob -> blob.holders().stream().filter(others::contains).count() < Math.min(2, others.size()))
                .findAny()
                .map(blob -> "too few other live nodes hold blob " + blob.sha256());
    }

    private CompletableFuture<Reply> commit(Entry entry) {
        return term.commit(entry).thenApply(_ -> new Reply.Done());
    }

    private static Reply noSuchNode(Address address) {
        return new Reply.Refused("no node is at " + address + "; `idem status` lists the nodes");
    }
}
