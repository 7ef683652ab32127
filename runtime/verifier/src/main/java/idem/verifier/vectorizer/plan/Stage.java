package idem.verifier.vectorizer.plan;

import static idem.verifier.vectorizer.ir.Operation.CONSTANT;
import static idem.verifier.vectorizer.ir.Operation.ITERATION;
import static idem.verifier.vectorizer.ir.Operation.LOAD;
import static idem.verifier.vectorizer.ir.Operation.LOAD_NEXT;
import static idem.verifier.vectorizer.ir.Operation.PHI;
import static idem.verifier.vectorizer.ir.Operation.REPEAT;
import static idem.verifier.vectorizer.ir.Operation.RESULT;
import static idem.verifier.vectorizer.ir.Operation.STORE_NEXT;

import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.objectweb.asm.Type;

/**
 * A part of a loop's body that runs for a whole block of iterations before the next part does. Stages pass values in
 * columns, which have an entry for each iteration.
 *
 * @param nodes what it computes, in order
 * @param invariants those that it uses
 * @param inputs what it reads from columns
 * @param outputs what it writes to columns
 */
public record Stage(
        boolean isVector, List<Node> nodes, List<Node> invariants, List<Node> inputs, SortedSet<Node> outputs) {
    /** In a longer stage the arithmetic takes more time than the loads and stores. */
    private static final int MOST_SHORT_NODES = 64;

    public List<Node> where(Predicate<Node> test) {
        return nodes.stream().filter(test).toList();
    }

    /** {@return whether it has few nodes, and shares no column with another stage} */
    boolean isShortAndSelfContained() {
        return nodes.size() <= MOST_SHORT_NODES
                && inputs.isEmpty()
                && outputs.stream().allMatch(output -> output.is(Operation.SUM));
    }

    /** {@return whether it only computes elements of arrays of longs or doubles from such elements, in a few steps} */
    public boolean isElementwise() {
        return isShortAndSelfContained()
                && nodes.stream().anyMatch(Node::isStore)
                && nodes.stream().allMatch(node -> switch (node.operation()) {
                    case LOAD_NEXT, STORE_NEXT -> node.elementType().getSize() == 2;
                    case LOAD, PHI, LOOP, REPEAT, STOP, SUM -> false;
                    default -> true;
                });
    }

    /** {@return what it computes directly in an inner loop, apart from that loop's own value and phis} */
    public List<Node> bodyOf(Node loop) {
        return where(node -> loop.equals(node.scope()) && !node.isLoop() && !node.is(PHI));
    }

    public List<Node> phisOf(Node loop) {
        return where(node -> loop.equals(node.scope()) && node.is(PHI));
    }

    /** {@return the arrays that it loads from or stores into, with their types} */
    public SortedMap<Node, Type> arrays() {
        SortedMap<Node, Type> arrays = new TreeMap<>();
        where(node -> node.isStore() || node.is(LOAD) || node.is(LOAD_NEXT))
                .forEach(access -> arrays.put(access.operand(0), Type.getType(access.symbol())));
        return arrays;
    }

    /** {@return what a vector stage is told before each block: invariants, and where its counters begin} */
    public SortedSet<Node> parameters() {
        SortedSet<Node> parameters = new TreeSet<>(invariants);
        parameters.removeIf(node -> node.is(CONSTANT) || node.kind() == Kind.REFERENCE);
        parameters.addAll(where(Node::isCarried));
        where(node -> node.is(LOAD_NEXT) || node.is(STORE_NEXT)).forEach(access -> parameters.add(access.operand(1)));
        return parameters;
    }

    /** {@return whether a node is the same in all lanes, like the counter of a {@link Operation#REPEAT}} */
    public static boolean isUniform(Node node) {
        Set<Node> seen = new HashSet<>();
        for (var pending = new ArrayDeque<>(List.of(node)); !pending.isEmpty(); ) {
            Node part = pending.pop();
            if (part.isInvariant() || !seen.add(part)) {
                continue;
            }
            if (part.is(PHI) && part.operand(0).is(REPEAT)) {
                pending.addAll(List.of(part.first(), part.next()));
            } else if (part.is(ITERATION) || part.is(RESULT) || part.isLoop()) {
                return false;
            } else {
                pending.addAll(part.operands());
            }
        }
        return true;
    }
}
