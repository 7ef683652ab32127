package idem.verifier.graph;

import idem.api.Merged;
import idem.api.Selective;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.util.ArrayList;
import java.util.List;

/** Who can send to whom, and the rule that no two senders compete for one serve. Linear in the graph's size. */
public final class Senders {
    private static final int SENDERS_SHOWN = 4;

    private final List<Node> nodes;
    private final int[][] senders;

    public Senders(List<Node> nodes) {
        this.nodes = nodes;
        int[] counts = new int[nodes.size()];
        for (int id = 0; id < nodes.size(); id++) {
            for (int callee : nodes.get(id).callees()) {
                counts[callee] += callee == id ? 0 : 1;
            }
        }
        senders = new int[nodes.size()][];
        for (int id = 0; id < nodes.size(); id++) {
            senders[id] = new int[counts[id]];
        }
        for (int id = nodes.size() - 1; id >= 0; id--) {
            for (int callee : nodes.get(id).callees()) {
                if (callee != id) {
                    senders[callee][--counts[callee]] = id;
                }
            }
        }
    }

    /** Returns the ids of the other objects that hold a reference to object {@code id}, ascending. */
    public int[] of(int id) {
        return senders[id];
    }

    /** Refuses each object that would serve two senders in whichever order their requests arrive. */
    public List<Refusal> races() {
        List<Refusal> refusals = new ArrayList<>();
        for (int id = 0; id < senders.length; id++) {
            Node node = nodes.get(id);
            if (wouldRace(senders[id].length, node.type(), node.state()) && node.isDefined()) {
                refusals.add(race(node, senders[id]));
            }
        }
        return refusals;
    }

    /** Tells whether the order of arrival would choose among an object's senders. */
    public static boolean wouldRace(int senders, Class<?> type, Object state) {
        return senders > 1 && !(state instanceof Selective) && !Merged.class.isAssignableFrom(type);
    }

    private Refusal race(Node node, int[] racers) {
        List<String> chain = new ArrayList<>();
        for (int i = 0; i < Math.min(racers.length, SENDERS_SHOWN); i++) {
            Node racer = nodes.get(racers[i]);
            chain.add(racer.name() + " is given a reference to " + node.name() + " at " + racer.location());
        }
        if (racers.length > SENDERS_SHOWN) {
            chain.add("and so are " + (racers.length - SENDERS_SHOWN) + " more");
        }
        return new Refusal(
                RefusalCode.RACING_SENDERS,
                node.location(),
                node.name() + " serves in arrival order, but both "
                        + nodes.get(racers[0]).name() + " and "
                        + nodes.get(racers[1]).name() + " can send to it",
                chain,
                "let " + node.type().getSimpleName() + " extend Merged, with a key first in each request, or let the"
                        + " object's class implement Selective and name each next sender");
    }
}
