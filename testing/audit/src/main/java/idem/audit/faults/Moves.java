package idem.audit.faults;

import idem.audit.record.Observation;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.local.LocalNode;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.Address;
import idem.cluster.transport.Faults;
import idem.engine.run.Phase;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Faults that strike just as a shard has moved of its own accord, before a commit is likely to have covered the move. */
record Moves(Site site, Copies copies) {
    private static final Duration TIME_TO_MOVE = Duration.ofSeconds(10);

    /** A shard's former owner and its new one. */
    private record Move(LocalNode from, LocalNode to) {}

    void kill() throws IOException, InterruptedException {
        List<LocalNode> victims = oneEndOrBoth(provoke());
        site.injector().kill(victims);
        site.linger(0, 3_000);
        site.injector().restart(victims);
    }

    void pause() throws IOException, InterruptedException {
        List<LocalNode> victims = oneEndOrBoth(provoke());
        site.injector().pause(victims);
        site.linger(500, 4_000);
        site.injector().resume(victims);
    }

    void cut() throws IOException, InterruptedException {
        List<LocalNode> victims = oneEndOrBoth(provoke());
        Set<Address> rest =
                site.others(victims).stream().map(LocalNode::address).collect(Collectors.toSet());
        site.injector()
                .setLinks(victims, Faults.NONE.withCuts(rest, site.random().nextBoolean() ? rest : Set.of()));
        site.linger(1_000, 4_000);
        site.injector().setLinks(victims, Faults.NONE);
    }

    /** The former owner loses its disk, and the new one dies with what it had fetched. */
    void wipe() throws IOException, InterruptedException {
        Move move = provoke();
        List<LocalNode> both = List.of(move.from(), move.to());
        site.injector().kill(both);
        site.injector().wipe(move.from());
        site.injector().restart(both);
        site.awaitWhole();
        copies.awaitRepair();
    }

    void restartAll() throws IOException, InterruptedException {
        var _ = provoke();
        site.injector().kill(site.cluster().nodes());
        site.injector().restart(site.cluster().nodes());
    }

    private List<LocalNode> oneEndOrBoth(Move move) {
        return switch (site.random().nextInt(3)) {
            case 0 -> List.of(move.from());
            case 1 -> List.of(move.to());
            default -> List.of(move.from(), move.to());
        };
    }

    /** Empties some nodes, and offers them again. Nothing promises a move then, so any two nodes may have to do. */
    private Move provoke() throws InterruptedException {
        List<LocalNode> idle = site.draw(Math.max(2, site.cluster().nodes().size() / 3));
        idle.forEach(node -> site.client().drain(node.address(), true));
        site.linger(1_500, 2_500);
        idle.forEach(node -> site.client().drain(node.address(), false));
        long untilMs = site.logbook().nowMs() + TIME_TO_MOVE.toMillis();
        ClusterStatus before = site.client().status();
        while (site.logbook().nowMs() < untilMs) {
            Thread.sleep(20);
            ClusterStatus after = site.client().status();
            Optional<Move> move = movesBetween(before, after).findFirst();
            if (move.isPresent()) {
                site.logbook().add(new Observation.Moved(site.logbook().nowMs()));
                return move.get();
            }
            before = after;
        }
        return new Move(idle.getFirst(), idle.getLast());
    }

    private Stream<Move> movesBetween(ClusterStatus before, ClusterStatus after) {
        return before.runs().stream()
                .flatMap(was -> after.runs().stream()
                        .filter(is -> is.id() == was.id()
                                && is.phase() == Phase.RUNNING
                                && is.recoveries() == was.recoveries())
                        .flatMap(is -> moveBetween(was, is, after).stream()));
    }

    private Optional<Move> moveBetween(RunStatus was, RunStatus is, ClusterStatus status) {
        for (int shard = 0; shard < Math.min(was.owners().size(), is.owners().size()); shard++) {
            Optional<LocalNode> from = nodeNumbered(was.owners().get(shard), status);
            Optional<LocalNode> to = nodeNumbered(is.owners().get(shard), status);
            if (from.isPresent() && to.isPresent() && !from.equals(to)) {
                return Optional.of(new Move(from.get(), to.get()));
            }
        }
        return Optional.empty();
    }

    private Optional<LocalNode> nodeNumbered(int number, ClusterStatus status) {
        return status.live().stream()
                .filter(node -> node.node() == number)
                .map(NodeRecord::address)
                .map(site.cluster()::nodeAt)
                .findFirst();
    }
}
