package idem.cluster.membership;

import idem.cluster.overlay.Grid;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.View;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.Label;
import idem.cluster.transport.Linger;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import idem.engine.wire.RecordCodec;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Spreads the leader's views between neighbours, so that the leader has no more peers than any other node.
 *
 * <p>The leader sends a new view along its row and its column, and each of those nodes sends it along its other line. So it
 * reaches everybody twice, in two hops. To make up for what is lost, each node also compares stamps with one neighbour after
 * another. That opens their connections before a run needs them, and keeps them warm.
 */
final class Gossip {
    /** At 1,000 nodes, this still comes round to each neighbour within half a minute. */
    private static final Duration GAP = Duration.ofMillis(400);

    private static final RecordCodec<Rumour> CODEC = RecordCodec.of(Rumour.class);

    sealed interface Rumour {}

    record Digest(View.Stamp stamp) implements Rumour {}

    record Update(View view, boolean passOn) implements Rumour {}

    /** The node whose views these are. It is called on the loop. */
    interface Holder {
        /** Returns null until the node has joined. */
        @Nullable
        View view();

        void adopt(View later);

        /** Hears, before it has joined, who is said to lead. */
        void hint(Leader leader);

        /** Hears from a node of another founding of the cluster. */
        void meet(Address node, View.Stamp theirs);
    }

    private final Transport transport;
    private final Address self;
    private final Directory directory;
    private final Holder holder;
    private final boolean crowded;
    private int turn;

    Gossip(Transport transport, Directory directory, Holder holder, Loop loop, boolean crowded) {
        this.transport = transport;
        this.self = Objects.requireNonNull(transport.self().address());
        this.directory = directory;
        this.holder = holder;
        this.crowded = crowded;
        transport.onMessage(
                Service.GOSSIP,
                (from, _, body) -> loop.execute(() -> hear(Objects.requireNonNull(from.address()), body)));
        loop.every(() -> GAP, this::compareWithNext);
    }

    /** Takes a whole view that this node has issued as the leader. */
    void publish(View whole) {
        View held = holder.view();
        if (held == null) {
            holder.hint(whole.leader());
            return;
        }
        View news = whole.after(held.stamp().version(), whole.changed());
        holder.adopt(news);
        Grid grid = transport.grid();
        sendTo(grid.neighboursOf(self), new Update(news, grid.isLarge()));
        byte[] direct = CODEC.encode(new Update(news, false));
        directory.live().stream()
                .filter(disk -> !grid.isWithinTwoHops(self, disk.address()))
                .forEach(disk -> transport.sendEveryWay(disk.address(), Service.GOSSIP, direct));
    }

    /** Shows a node which view this one has, if it has any. */
    void compareWith(Address node) {
        View held = holder.view();
        if (held != null) {
            sendTo(List.of(node), new Digest(held.stamp()));
        }
    }

    private void hear(Address from, byte[] body) {
        View held = holder.view();
        switch (CODEC.decode(body)) {
            case Digest(View.Stamp stamp) when held == null -> holder.hint(stamp.leader());
            case Update update when held == null -> holder.hint(update.view().leader());
            case Digest(View.Stamp stamp) -> reconcile(from, Objects.requireNonNull(held), stamp);
            case Update update -> take(from, Objects.requireNonNull(held), update);
        }
    }

    private void reconcile(Address with, View held, View.Stamp theirs) {
        if (theirs.history() != held.stamp().history()) {
            holder.meet(with, theirs);
        } else if (held.stamp().isAfter(theirs)) {
            sendTo(List.of(with), new Update(held.after(theirs.version(), directory.records()), false));
        } else if (theirs.isAfter(held.stamp())) {
            sendTo(List.of(with), new Digest(held.stamp()));
        }
    }

    private void take(Address from, View held, Update update) {
        View view = update.view();
        if (view.since() <= held.stamp().version()) {
            holder.adopt(view);
        } else if (transport.grid().areNeighbours(self, from)) {
            reconcile(from, held, view.stamp());
        }
        if (update.passOn()) {
            Grid grid = transport.grid();
            sendTo(
                    grid.neighboursOf(self).stream()
                            .filter(other -> !grid.areNeighbours(from, other))
                            .toList(),
                    new Update(view, false));
        }
    }

    /**
     * Suspected neighbours are called too, since one that has restarted may know of nobody who is left. Hundreds of nodes on
     * one machine could not hold a connection to each live neighbour.
     */
    private void compareWithNext() {
        View held = holder.view();
        if (held == null) {
            return;
        }
        Grid grid = transport.grid();
        List<Address> around = grid.surroundingsOf(self);
        if (around.isEmpty()) {
            return;
        }
        Address next = around.get(turn++ % around.size());
        boolean spared = crowded
                && grid.neighboursOf(self).contains(next)
                && !grid.judgesOf(self).contains(next);
        if (!spared && !directory.nodesAt(next).isEmpty()) {
            transport.send(next, Service.GOSSIP, Label.NONE, CODEC.encode(new Digest(held.stamp())), Linger.LONGEST);
        }
    }

    private void sendTo(List<Address> nodes, Rumour rumour) {
        byte[] body = CODEC.encode(rumour);
        nodes.forEach(node -> transport.send(node, Service.GOSSIP, Label.NONE, body));
    }
}
