package idem.fuzzer.maze;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Sender;
import idem.api.Wiring;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;

/**
 * A different program for each seed. Its wired objects are stages, which work in rounds: an edge carries a round's requests and
 * then {@code end}. Every future is labelled with a round, and only those of earlier rounds are waited for, so a maze deadlocks only
 * when it is in trouble on purpose.
 */
public final class Maze implements Program {
    @Override
    public void wire(Wiring wiring) {
        Sizes settings = new Sizes(wiring.input(), "seed", "off", "rounds");
        Features features =
                Features.of(settings.getLong("seed", Long.MIN_VALUE, 1), settings.getLong("off", 0, 0), (int)
                        settings.getLong("rounds", 0, 0));
        Dice dice = new Dice(~features.seed());
        boolean wide = features.on(Features.WIDE) && dice.oneIn(5);
        int count = wide ? 20 + dice.below(70) : 1 + dice.below(10);
        int[] kinds = new int[count];
        List<Peer> peers = new ArrayList<>();
        List<List<Stage.Edge>> out = new ArrayList<>();
        List<List<Integer>> in = new ArrayList<>();
        for (int id = 0; id < count; id++) {
            kinds[id] = wide && id >= count - 2 ? (dice.oneIn(4) ? Stage.SELECTIVE : Stage.MERGED) : dice.below(5);
            kinds[id] = kinds[id] == 4 ? Stage.MERGED : kinds[id];
            peers.add(
                    kinds[id] == Stage.MERGED
                            ? wiring.declare("m" + id, Peer.Merging.class)
                            : wiring.declare("s" + id, Peer.class));
            out.add(new ArrayList<>());
            in.add(new ArrayList<>());
        }
        int density = 1 + dice.below(4);
        for (int to = 0; to < count; to++) {
            Stage.Keys keys = Stage.Keys.draw(dice, features);
            for (int from = 0; from < count; from++) {
                boolean back = from > to;
                boolean wanted = wide
                        ? (to >= count - 2
                                ? !back && !dice.oneIn(10)
                                : from == 0 ? dice.oneIn(2) : dice.oneIn(4 * count))
                        : back ? dice.oneIn(6) : dice.oneIn(density);
                if (from != to
                        && wanted
                        && (!back || features.on(Features.CYCLES))
                        && (kinds[to] != Stage.PLAIN || in.get(to).isEmpty())) {
                    in.get(to).add(from);
                    out.get(from).add(new Stage.Edge(peers.get(to), back, keys));
                }
            }
        }
        List<HeldFuture> first = new ArrayList<>();
        for (int left = features.on(Features.WIRING) ? dice.below(6) : 0; left > 0; left--) {
            Peer peer = peers.get(dice.below(count));
            if (!first.isEmpty() && dice.oneIn(3)) {
                peer.flatFuture(dice.next(), first.get(dice.below(first.size())).future(), -2, 0);
            } else {
                first.add(new HeldFuture(
                        -1, peer.ask(dice.next(), -1, new Value.Many(List.copyOf(first), new int[dice.below(600)]))));
            }
        }
        for (int id = 0; id < count; id++) {
            List<Sender> senders = new ArrayList<>();
            for (int from : in.get(id)) {
                senders.add(wiring.sender(peers.get(from)));
            }
            Publisher publisher = wiring.publisher("o" + id + "-*");
            Stage stage = kinds[id] == Stage.MERGED
                    ? new Stage.Merger(id, features, wide, out.get(id), senders, publisher)
                    : kinds[id] != Stage.PLAIN
                            ? new Stage.Chooser(id, features, wide, kinds[id], out.get(id), senders, publisher)
                            : new Stage(id, features, wide, kinds[id], out.get(id), senders, publisher);
            if (!first.isEmpty() && dice.oneIn(3)) {
                stage.hold(first.get(dice.below(first.size())));
            }
            if (id % 3 == 1) {
                stage.own = peers.get(id);
            }
            wiring.define(peers.get(id), stage);
        }
        for (Peer peer : peers) {
            peer.start(0);
        }
    }
}
