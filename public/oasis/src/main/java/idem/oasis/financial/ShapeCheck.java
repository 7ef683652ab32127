package idem.oasis.financial;

import idem.api.InvalidInputException;
import java.util.BitSet;
import java.util.List;

/** Refuses the nodes for which Oasis pays something else than their terms say. It is given them from the bottom up. */
final class ShapeCheck {
    /**
     * One node.
     *
     * @param terms its own, by layer
     * @param layers how many its losses have
     * @param feeds how many links lead to it
     * @param inputs all those below it
     * @param direct whether inputs feed it, rather than other nodes
     * @param regrouping whether its links name inputs that other nodes have had
     */
    record Node(
            String name,
            List<Terms> terms,
            int layers,
            int feeds,
            int[] inputs,
            boolean direct,
            boolean regrouping,
            boolean top) {}

    private final String file;

    /** The inputs that have a deductible so far. */
    private final BitSet deducted = new BitSet();

    /** The inputs that a node with one layer has taken directly. */
    private final BitSet underOneLayer = new BitSet();

    /** Those that were then grouped anew. If they get layers, Oasis adds those up in that node, or loses some. */
    private final BitSet boundToOneLayer = new BitSet();

    ShapeCheck(String file) {
        this.file = file;
    }

    void check(Node node) {
        boolean idle = node.terms().stream().allMatch(Terms::changesNothing);
        boolean across = node.terms().size() < node.layers();
        if (across && (node.top() ? node.feeds() > 1 : !idle)) {
            throw refusal(node, "has terms across layers, which Oasis applies only in the last level, above one node");
        }
        boolean fromZero =
                node.terms().stream().flatMap(terms -> terms.steps().stream()).anyMatch(Step::paysFromZero);
        boolean deducts = node.terms().stream().anyMatch(Terms::deducts);
        for (int input : node.inputs()) {
            if (fromZero && deducted.get(input)) {
                throw refusal(
                        node, "has a step with trigger_start 0 above a deductible, which Oasis pays without a loss");
            }
            if (node.regrouping() && underOneLayer.get(input)) {
                boundToOneLayer.set(input);
            }
            if (node.layers() > 1 && boundToOneLayer.get(input)) {
                throw refusal(
                        node,
                        "has layers above items that were grouped anew, so Oasis needs them in the levels below too");
            }
            if (node.direct() && node.layers() == 1 && (!idle || node.feeds() > 1)) {
                underOneLayer.set(input);
            }
            deducted.set(input, deducts || deducted.get(input));
        }
    }

    private InvalidInputException refusal(Node node, String problem) {
        return new InvalidInputException(file, node.name() + " " + problem);
    }
}
