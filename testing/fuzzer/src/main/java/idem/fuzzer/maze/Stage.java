package idem.fuzzer.maze;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A wired object. It closes a round once every sender has ended it. */
class Stage extends Actor {
    static final int PLAIN = 0;
    static final int SELECTIVE = 1;
    static final int EXPLICIT = 2;
    static final int MERGED = 3;

    private final int id;
    private final int kind;
    private final boolean wide;
    private final List<Edge> edges;
    private final List<Sender> senders;
    private final Publisher publisher;
    final List<Sender> open = new ArrayList<>();
    int round;
    private boolean started;
    private int published;
    private int nesting;

    /** Round r has the keys from {@code base + r * span}, and {@code span} of them. */
    record Keys(long base, long span) {
        static Keys draw(Dice dice, Features features) {
            int way = dice.below(8);
            long all = features.rounds() + 2L;
            long span = way == 0 ? 1 : way == 1 ? 3 : way == 2 ? 100_000 : 1 + dice.below(2000);
            if (!features.on(Features.ODD_KEYS) || dice.oneIn(2)) {
                return new Keys(dice.below(3) * -span, span);
            }
            return switch (dice.below(6)) {
                case 0 -> new Keys(Long.MIN_VALUE, Long.MAX_VALUE / all * 2);
                case 1 -> new Keys(Long.MIN_VALUE, span);
                case 2 -> new Keys(Long.MAX_VALUE - features.rounds() * span + 1, span);
                case 3 -> new Keys(Integer.MAX_VALUE - span * (all / 2), span);
                case 4 -> new Keys(Integer.MIN_VALUE - span, span);
                default -> new Keys(-dice.below(1000), 1L << (30 + dice.below(26)));
            };
        }
    }

    /** An edge that leads back is a round ahead of its sender. */
    static final class Edge {
        final Peer peer;
        final boolean back;
        final Keys keys;
        int round;
        long key;

        Edge(Peer peer, boolean back, Keys keys) {
            this.peer = peer;
            this.back = back;
            this.keys = keys;
            key = keys.base();
        }

        long room() {
            return keys.base() + (round + 1L) * keys.span() - 1 - key;
        }
    }

    Stage(
            int id,
            Features features,
            boolean wide,
            int kind,
            List<Edge> edges,
            List<Sender> senders,
            Publisher publisher) {
        super(features, features.seed() * 1000 + id, 0);
        this.id = id;
        this.kind = kind;
        this.wide = wide;
        this.edges = edges;
        this.senders = senders;
        this.publisher = publisher;
    }

    @Override
    public void start(int key) {
        started = true;
        for (Edge edge : edges) {
            if (edge.back) {
                endRound(edge);
            }
        }
        begin();
        if (kind == EXPLICIT) {
            while (round < features.rounds()) {
                if (open.isEmpty()) {
                    closeRound();
                } else {
                    Idem.serve(open.get(dice.below(open.size())));
                    if (dice.oneIn(features.selfOdds())) {
                        Idem.self(Peer.class).flatLong(0, round, 0, true);
                        Idem.serve(new Sender(id));
                    }
                }
            }
        } else if (senders.isEmpty()) {
            step(0);
        }
    }

    @Override
    public void step(int key) {
        do {
            closeRound();
        } while (round < features.rounds() && dice.oneIn(2));
        if (round < features.rounds()) {
            Idem.self(Peer.class).step(0);
        }
    }

    @Override
    public void end(long key, int from) {
        open.remove(new Sender(from));
        if (open.isEmpty() && kind != EXPLICIT) {
            closeRound();
        }
    }

    private void begin() {
        fuel = wide ? 2 : 10;
        if (round < features.rounds()) {
            open.addAll(senders);
        }
    }

    private void closeRound() {
        fuel += 2;
        react(round);
        for (Edge edge : edges) {
            for (int left = dice.below(wide ? 2 : 4); left > 0; left--) {
                send(edge, round);
            }
            endRound(edge);
        }
        round++;
        begin();
        if (round == features.rounds()) {
            for (int left = features.waitOdds() == 0 ? 0 : dice.below(2 * features.kept()); left > 0; left--) {
                collect(round);
            }
            publisher.publish("o" + id + "-last", dice.next() + "\n");
        }
    }

    private void endRound(Edge edge) {
        if (edge.round >= features.rounds()) {
            return;
        }
        edge.peer.end(edge.key + edge.room(), id);
        edge.key += edge.room() + 1;
        edge.round++;
        if (edge.peer instanceof Peer.Merging merging) {
            if (edge.round < features.rounds()) {
                merging.mark(edge.key);
            } else if (!troubled(round)) {
                merging.close();
            }
        }
    }

    /** A stage in a long method leaves its calls to itself waiting. */
    @Override
    int labelOfOwn(int now) {
        return kind == EXPLICIT || senders.isEmpty() ? features.rounds() : round + 1;
    }

    @Override
    void sendOnward(int now) {
        if (!edges.isEmpty() && started) {
            fuel--;
            send(edges.get(dice.below(edges.size())), now);
        }
    }

    @Override
    @Nullable
    Future<Value> askOnward(int now) {
        Edge edge = edges.isEmpty() || !started ? null : edges.get(dice.below(edges.size()));
        return edge == null || edge.round != now || edge.back || now >= features.rounds()
                ? null
                : edge.peer.ask(edge.key, edge.round, value(now));
    }

    private void send(Edge edge, int now) {
        if (edge.round >= features.rounds()) {
            return;
        }
        Peer peer = edge.peer;
        if (dice.oneIn(2) && edge.room() > 0) {
            edge.key += (dice.next() >>> 1) % (edge.room() / 4 + 1);
        }
        switch (dice.below(10)) {
            case 0 -> peer.tell(edge.key, edge.round, value(now));
            case 1, 2 -> hold(new HeldFuture(edge.round, peer.ask(edge.key, edge.round, value(now))));
            case 3 -> hold(new HeldFuture(edge.round, peer.askFlat(edge.key, edge.round, dice.next())));
            case 4 -> {
                if (features.tableOdds() > 0) {
                    keep(new Value.Lent(edge.round, peer.table(edge.key, edge.round, dice.below(3000))));
                }
            }
            case 5 -> misuse(edge);
            default -> {
                int count = burstSize();
                edge.key = burst(
                        peer, edge.round, now, wide ? Math.min(count, 300) : count, edge.key, edge.room() / 2, true);
            }
        }
    }

    /** Each of these must fail, and change nothing. */
    @SuppressWarnings("NullAway")
    private void misuse(Edge edge) {
        if (edge.peer instanceof Peer.Merging merging && dice.oneIn(2)) {
            merging.mark(edge.key);
            if (!features.on(Features.MISUSE) || edge.key == Long.MIN_VALUE) {
                return;
            }
            try {
                switch (dice.below(4)) {
                    case 0 -> merging.mark(edge.key - 1);
                    case 1 -> merging.flatLong(edge.key - 1, 0, 0, true);
                    case 2 -> merging.ask(edge.key - 1, 0, value(0));
                    default ->
                        merging.flatFuture(
                                edge.key - 1,
                                held.isEmpty() ? null : held.get(0).future(),
                                0,
                                0);
                }
            } catch (IllegalStateException e) {
                dice.stir(e);
            }
        } else if (features.on(Features.MISUSE) && dice.oneIn(4)) {
            try {
                edge.peer.ask(edge.key, 0, tooDeep());
            } catch (IllegalArgumentException e) {
                dice.stir(e);
            }
        }
    }

    @Override
    public void tell(long key, int now, Value value) {
        super.tell(key, now, value);
        serveWithin(now);
    }

    @Override
    public void flatInt(int key, int now) {
        super.flatInt(key, now);
        if (dice.oneIn(10)) {
            serveWithin(now);
        }
    }

    private void serveWithin(int now) {
        if (features.on(Features.NESTED_SERVE)
                && started
                && now == round
                && !open.isEmpty()
                && nesting < 20
                && dice.oneIn(3)) {
            nesting++;
            try {
                Idem.serve(open.get(dice.below(open.size())));
            } catch (IllegalStateException e) {
                dice.stir(e);
            } finally {
                nesting--;
            }
        }
    }

    @Override
    void publish(int now) {
        if (published > 150) {
            return;
        }
        for (int left = dice.oneIn(40) ? 80 : 1; left > 0; left--) {
            try {
                String name = "o" + id + "-" + (dice.oneIn(10) ? dice.below(published + 1) : published++);
                publisher.publish(
                        name,
                        dice.oneIn(4)
                                ? new byte[dice.oneIn(2) ? 0 : dice.below(5000)]
                                : ("" + dice.next()).getBytes(StandardCharsets.UTF_8));
            } catch (IllegalArgumentException e) {
                dice.stir(e);
            }
        }
    }

    static final class Merger extends Stage implements Peer.Merging {
        Merger(int id, Features features, boolean wide, List<Edge> edges, List<Sender> senders, Publisher publisher) {
            super(id, features, wide, MERGED, edges, senders, publisher);
        }
    }

    static final class Chooser extends Stage implements Selective {
        private final int self;

        Chooser(
                int id,
                Features features,
                boolean wide,
                int kind,
                List<Edge> edges,
                List<Sender> senders,
                Publisher publisher) {
            super(id, features, wide, kind, edges, senders, publisher);
            self = id;
        }

        @Override
        public @Nullable Sender nextSender() {
            if (features.on(Features.SELF_IN_CHOICE) && !open.isEmpty() && dice.oneIn(4 * features.selfOdds())) {
                Idem.self(Peer.class).flatInt(0, round);
                if (dice.oneIn(2)) {
                    return new Sender(self);
                }
            }
            if (dice.oneIn(30) && troubled(round)) {
                if (dice.oneIn(2)) {
                    throw new IllegalStateException("undecided");
                }
                return new Sender(dice.below(12) - 1);
            }
            return open.isEmpty() ? null : open.get(dice.below(open.size()));
        }
    }
}
