package idem.examples.tangle;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Sender;
import idem.api.Wiring;
import idem.examples.common.Dice;
import idem.examples.common.Sizes;
import idem.examples.tangle.Peer.Claim;
import idem.examples.tangle.Peer.Note;
import java.util.ArrayList;
import java.util.List;

/** Draws a graph of players, mergers and helpers from {@code seed}. */
public final class Tangle implements Program {
    @Override
    public void wire(Wiring wiring) {
        var sizes = new Sizes(wiring.input(), "seed", "task_odds");
        Habits habits = Habits.of(sizes.getLong("seed", 0, 1), sizes.get("task_odds", 0, 0));
        var dice = new Dice(~habits.seed());
        int playerCount = 2 + dice.below(4);
        int sharedCount = playerCount + dice.below(3);
        int count = sharedCount + dice.below(6);

        List<Peer> peers = new ArrayList<>();
        List<List<Peer>> helpers = new ArrayList<>();
        List<List<Sender>> senders = new ArrayList<>();
        for (int id = 0; id < count; id++) {
            helpers.add(new ArrayList<>());
            senders.add(new ArrayList<>());
            if (id < playerCount) {
                peers.add(wiring.declare("player-" + id, Peer.Playing.class));
            } else if (id < sharedCount) {
                peers.add(wiring.declare("merger-" + id, Peer.Merging.class));
            } else {
                peers.add(wiring.declare("helper-" + id, Peer.class));
                helpers.get(dice.below(id)).add(peers.get(id));
            }
        }

        List<List<Player.Target>> targets = new ArrayList<>();
        for (int from = 0; from < playerCount; from++) {
            targets.add(new ArrayList<>());
            for (int to = 0; to < sharedCount; to++) {
                if (to == (from + 1) % playerCount || (to != from && dice.oneIn(2))) {
                    targets.get(from).add(new Player.Target(to, peers.get(to)));
                    senders.get(to).add(wiring.sender(peers.get(from)));
                }
            }
        }

        List<Claim> claims = askFirst(peers, dice);
        for (int id = 0; id < count; id++) {
            List<Publisher> publishers = List.of(wiring.publisher("object-" + id + "-*"));
            Reactor object = id < playerCount
                    ? new Player(id, habits, helpers.get(id), publishers, targets.get(id), senders.get(id))
                    : id < sharedCount
                            ? new Reactor.Merger(id, habits, helpers.get(id), publishers)
                            : new Reactor(id, habits, helpers.get(id), publishers);
            if (dice.oneIn(3)) {
                object.hold(dice.pick(claims));
            }
            wiring.define(peers.get(id), object);
        }
        for (int id = 0; id < playerCount; id++) {
            ((Peer.Playing) peers.get(id)).play(0);
        }
    }

    /** Sends the wiring's own requests, in a round before the first, each with the futures of those before it. */
    private static List<Claim> askFirst(List<Peer> peers, Dice dice) {
        List<Claim> claims = new ArrayList<>();
        for (int left = 1 + dice.below(4); left > 0; left--) {
            var note = new Note(-1, Habits.rank(-1, 1 + claims.size()), dice.next(), new int[0], List.copyOf(claims));
            claims.add(new Claim(-1, note.rank(), dice.pick(peers).ask(-1, note)));
        }
        return claims;
    }
}
