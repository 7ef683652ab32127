package idem.fuzzer.maze;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Selective;
import idem.api.Sender;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What stages and children do with a request. {@code fuel} bounds what one request can set off. */
class Actor extends Holder implements Peer {
    final int generation;
    private final List<Peer> children = new ArrayList<>();
    private long childKey;
    private Node @Nullable [] graph;
    int fuel;
    /** The wiring's reference to this object, if it was given that. */
    @Nullable
    Peer own;

    /** A state of so many small objects is checkpointed in pages. */
    private static final class Node {
        @Nullable
        HeldFuture held;

        @Nullable
        Peer child;
        /** It is never read, and is there to give checkpoints a graph to follow. */
        @SuppressWarnings("UnusedVariable")
        @Nullable
        Node next;

        long value;
    }

    public record ChildArguments(Features features, long seed, int generation, int round, Value gift, int fuel) {}

    Actor(Features features, long seed, int generation) {
        super(features, seed);
        this.generation = generation;
        if (features.on(Features.GRAPH) && generation == 0 && dice.oneIn(25)) {
            graph = new Node[5000];
            for (int i = 0; i < graph.length; i++) {
                graph[i] = new Node();
            }
        }
    }

    @Override
    public void start(int key) {}

    @Override
    public void step(int key) {}

    @Override
    public void end(long key, int from) {}

    @Override
    public void flatInt(int key, int round) {
        dice.stir(key);
        flat(round);
    }

    @Override
    public void flatLong(long key, int round, double x, boolean b) {
        dice.stir(key + Double.doubleToLongBits(x) + (b ? 1 : 0));
        flat(round);
    }

    @Override
    public void flatFuture(long key, Future<Value> future, int label, int round) {
        dice.stir(key);
        if (label < round && dice.oneIn(8 * features.waitOdds())) {
            await(future, round, 1);
        } else if (dice.oneIn(16) && label >= -1) {
            hold(new HeldFuture(label, future));
        }
        flat(round);
    }

    private void flat(int round) {
        if (dice.oneIn(features.flatReactOdds())) {
            react(round);
            if (dice.oneIn(4) && troubled(round)) {
                throw new IllegalStateException("flat " + dice.next());
            }
        }
    }

    @Override
    public void tell(long key, int round, Value value) {
        absorb(value, round, 1);
        react(round);
        if (dice.oneIn(2) && troubled(round)) {
            throw new IllegalStateException("told " + dice.next());
        }
    }

    @Override
    public Future<Value> ask(long key, int round, Value value) {
        absorb(value, round, 1);
        return answer(round);
    }

    @Override
    public Future<Value> askFlat(long key, int round, long x) {
        dice.stir(x);
        return answer(round);
    }

    @Override
    public Future<Value.Table> table(long key, int round, int size) {
        if (!tables.isEmpty() && dice.oneIn(3 * features.forwardOdds())) {
            Value.Lent other = tables.get(dice.below(tables.size()));
            if (other.round() < round - 1) {
                return other.future();
            }
        }
        return Future.of(Tasks.makeTable(dice.next() << 16 | size));
    }

    @SuppressWarnings("NullAway") // Now and then it returns null on purpose.
    private Future<Value> answer(int round) {
        react(round);
        if (dice.oneIn(20)) {
            throw new ArithmeticException(
                    "asked " + dice.next() + (dice.oneIn(3 * features.bulkOdds()) ? "x".repeat(900) : ""));
        }
        if (features.on(Features.MISUSE) && dice.oneIn(60)) {
            return dice.oneIn(2) ? null : Future.of(tooDeep());
        }
        if (dice.oneIn(features.forwardOdds())) {
            int way = dice.below(4);
            Future<Value> onward = way == 0 ? askOnward(round) : null;
            if (onward != null) {
                return onward;
            }
            if (way == 1 && features.childOdds() > 0 && generation < 4 && fuel-- > 0) {
                return spawn(round).ask(++childKey, round, value(round));
            }
            if (way == 2 && features.taskOdds() > 0) {
                return task();
            }
            if (!held.isEmpty()) {
                HeldFuture other = held.get(dice.below(held.size()));
                if (other.round() < round || troubled(round)) {
                    return other.future();
                }
            }
        }
        return Future.of(value(round));
    }

    @Nullable
    Future<Value> askOnward(int round) {
        return null;
    }

    int labelOfOwn(int round) {
        return round + 1;
    }

    void sendOnward(int round) {}

    void publish(int round) {}

    void react(int round) {
        if (features.on(Features.SPIN) && dice.oneIn(10)) {
            for (int left = dice.below(400); left > 0; left--) {
                dice.next();
            }
        }
        if (dice.oneIn(features.waitOdds())) {
            collect(round);
        }
        if (dice.oneIn(features.tableOdds())) {
            readTable(round);
        }
        if (graph != null) {
            stirGraph(graph, round);
        }
        if (dice.oneIn(features.publishOdds())) {
            publish(round);
        }
        if (fuel <= 0) {
            return;
        }
        if (generation < 4 && dice.oneIn(features.childOdds())) {
            fuel--;
            useChild(round);
        }
        if (dice.oneIn(features.taskOdds())) {
            fuel--;
            if (features.tableOdds() > 0 && dice.oneIn(3)) {
                keep(new Value.Lent(round - 1, Idem.task(Tasks::makeTable, dice.next() << 16 | dice.below(3000))));
            } else if (dice.oneIn(5)) {
                await(task(), round, 1);
            } else {
                hold(new HeldFuture(round - 1, task()));
            }
        }
        if (dice.oneIn(features.selfOdds())) {
            fuel--;
            callSelf(round);
        }
        if (dice.oneIn(3)) {
            sendOnward(round);
        }
    }

    void callSelf(int round) {
        Peer self = own != null ? own : Idem.self(Peer.class);
        switch (dice.below(5)) {
            case 0 -> self.tell(dice.next(), round, value(round));
            case 1 -> hold(new HeldFuture(labelOfOwn(round), self.ask(dice.next(), round, value(round))));
            case 2 -> {
                if (self instanceof Peer.Merging merging) {
                    merging.mark(dice.next());
                    merging.close();
                }
            }
            default -> burst(self, round, round, dice.below(5), dice.next(), 0, true);
        }
    }

    /** Sends flat requests whose keys rise from {@code key} by at most {@code room} in all, and returns the last key. */
    long burst(Peer to, int round, int now, int count, long key, long room, boolean intKeys) {
        int way = dice.below(4);
        long gap = count == 0 ? 0 : room / count;
        boolean clumped = dice.oneIn(3);
        HeldFuture one =
                held.isEmpty() ? new HeldFuture(-1, Future.of(new Value.Num(1))) : held.get(dice.below(held.size()));
        if (features.on(Features.CALLBACKS) && dice.oneIn(8)) {
            long at = key;
            IntStream.range(0, count).forEach(i -> to.flatLong(at, round, i, true));
            return key;
        }
        for (int i = 0; i < count; i++) {
            if (gap > 0 && !(clumped && !dice.oneIn(40))) {
                key += (dice.next() >>> 1) % (gap + 1);
            }
            if (way == 0 && intKeys && key == (int) key) {
                to.flatInt((int) key, round);
            } else if (way <= 1) {
                to.flatLong(key, round, i == 3 ? Double.NaN : i * 0.25, i % 3 == 0);
            } else {
                to.flatFuture(key, one.future(), one.round(), round);
            }
            if (way == 3 && !held.isEmpty() && dice.oneIn(12)) {
                one = held.get(dice.below(held.size()));
            }
            if (dice.oneIn(150)) {
                way = dice.below(4);
            }
            if (dice.oneIn(300 * features.waitOdds())) {
                collect(now);
            }
        }
        return key;
    }

    int burstSize() {
        return dice.oneIn(features.burstOdds())
                ? dice.below(generation == 0 ? features.burst() : 1 + features.burst() / 8)
                : dice.below(6);
    }

    private void stirGraph(Node[] graph, int round) {
        Node node = graph[dice.below(dice.oneIn(2) ? 8 : graph.length)];
        dice.stir(node.value);
        node.value = dice.next();
        if (node.held != null) {
            hold(node.held);
            node.held = dice.oneIn(2) ? null : node.held;
        } else if (!held.isEmpty()) {
            node.held = held.get(dice.below(held.size()));
        }
        if (node.child != null) {
            node.child.flatLong(++childKey, round, 1, false);
            node.child = dice.oneIn(3) ? null : node.child;
        } else if (!children.isEmpty()) {
            node.child = children.remove(dice.below(children.size()));
        }
        node.next = dice.oneIn(2) ? new Node() : graph[dice.below(graph.length)];
    }

    private Future<Value> task() {
        return Idem.task(Tasks::compute, (Value) new Value.Text(
                "",
                new byte[dice.oneIn(features.bulkOdds()) ? dice.below(9000) : 3],
                Optional.of(new Value.Num(dice.next()))));
    }

    private Peer spawn(int round) {
        ChildArguments arguments = new ChildArguments(
                features, dice.next(), generation + 1, round, value(round), Math.max(0, Math.min(fuel / 2, 6)));
        return dice.oneIn(3)
                ? Idem.spawn(Peer.Merging.class, Actor::newMergedChild, arguments)
                : Idem.spawn(Peer.class, Actor::newChild, arguments);
    }

    private void useChild(int round) {
        boolean old = !children.isEmpty() && dice.oneIn(2);
        Peer child = old ? children.get(dice.below(children.size())) : spawn(round);
        for (int left = dice.below(3); left > 0; left--) {
            childKey += dice.below(2);
            switch (dice.below(6)) {
                case 0 -> child.tell(childKey, round, value(round));
                case 1 -> hold(new HeldFuture(round, child.ask(childKey, round, value(round))));
                case 2 -> await(child.ask(childKey, round, value(round)), round, 1);
                case 3 -> keep(new Value.Lent(round, child.table(childKey, round, dice.below(3000))));
                default -> childKey = burst(child, round, round, burstSize(), childKey, 100, true);
            }
        }
        if (!old && dice.oneIn(2)) {
            children.add(child);
            if (children.size() > 3) {
                Peer dropped = children.remove(dice.below(children.size()));
                if (dropped instanceof Peer.Merging merging && dice.oneIn(2)) {
                    merging.close();
                }
            }
        }
    }

    private static Actor newChild(ChildArguments arguments) {
        boolean odd = arguments.features().on(Features.ODD_CHILDREN)
                && arguments.features().troubleOdds() > 0
                && arguments.seed() % 5 == 0
                && 2 * arguments.round() >= arguments.features().rounds();
        Actor child = odd
                ? new RandomChooser(arguments)
                : new Actor(arguments.features(), arguments.seed(), arguments.generation());
        child.initialize(arguments);
        return child;
    }

    private static MergedChild newMergedChild(ChildArguments arguments) {
        MergedChild child = new MergedChild(arguments);
        ((Actor) child).initialize(arguments);
        return child;
    }

    /** A constructor may send and spawn, but not wait. */
    private void initialize(ChildArguments arguments) {
        fuel = arguments.fuel();
        if (arguments.gift() instanceof Value.Many many) {
            for (HeldFuture one : many.held()) {
                hold(one);
            }
        }
        if (dice.oneIn(features.selfOdds())) {
            Idem.self(Peer.class).tell(0, arguments.round(), value(arguments.round()));
        }
        if (fuel > 0 && generation < 4 && dice.oneIn(4)) {
            fuel--;
            hold(new HeldFuture(arguments.round(), spawn(arguments.round()).askFlat(childKey, arguments.round(), 1)));
        }
        if (dice.oneIn(3) && troubled(arguments.round())) {
            throw new IllegalStateException("stillborn");
        }
    }

    private static final class MergedChild extends Actor implements Peer.Merging {
        MergedChild(ChildArguments arguments) {
            super(arguments.features(), arguments.seed(), arguments.generation());
        }
    }

    /** A child that names senders at random. */
    private static final class RandomChooser extends Actor implements Selective {
        RandomChooser(ChildArguments arguments) {
            super(arguments.features(), arguments.seed(), arguments.generation());
        }

        @Override
        public @Nullable Sender nextSender() {
            if (features.on(Features.SELF_IN_CHOICE) && dice.oneIn(3) && fuel-- > 0) {
                Idem.self(Peer.class).flatInt(0, 0);
            }
            return dice.oneIn(8) ? null : new Sender(dice.below(4) - 1);
        }
    }
}
