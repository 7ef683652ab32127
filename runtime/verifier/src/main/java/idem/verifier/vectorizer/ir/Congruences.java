package idem.verifier.vectorizer.ir;

import static idem.verifier.vectorizer.ir.Operation.ADD;
import static idem.verifier.vectorizer.ir.Operation.AND;
import static idem.verifier.vectorizer.ir.Operation.CONGRUENCE;
import static idem.verifier.vectorizer.ir.Operation.CONSTANT;
import static idem.verifier.vectorizer.ir.Operation.LONG_TO_INT;
import static idem.verifier.vectorizer.ir.Operation.MULTIPLY;
import static idem.verifier.vectorizer.ir.Operation.MULTIPLY_INTS;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.objectweb.asm.Type;

/** Finds linear congruential generators, like {@code java.util.Random}, however often an iteration draws from them. */
final class Congruences {
    private Congruences() {}

    /** {@return a variable's next value as one {@link Operation#CONGRUENCE}, if it can be made an {@link Induction}} */
    static Optional<Node> stepOf(Node variable, LoopBody body, Graph graph) {
        Node next = variable.next();
        boolean isInt = variable.first().variableType().getSort() != Type.LONG;
        long mask = lowBitsKeptBy(next);
        // A mask within an int keeps it an int. Otherwise the type must be the one that the step wraps to.
        boolean fitsType = next.is(AND) ? (!isInt || (mask >>> 31) == 0) : next.is(LONG_TO_INT) == isInt;
        if (variable.kind() != Kind.LONG || variable.stride() != null || !fitsType) {
            return Optional.empty();
        }
        long factor = 1;
        long addend = 0;
        List<Node> unmasked = new ArrayList<>();
        for (Node at = next; !at.equals(variable); at = at.operand(0)) {
            if (at.is(LONG_TO_INT) || at.is(AND)) {
                if (lowBitsKeptBy(at) == -1 || (mask & ~lowBitsKeptBy(at)) != 0) {
                    return Optional.empty();
                }
            } else if (at.operands().size() != 2 || !at.operand(1).is(CONSTANT)) {
                return Optional.empty();
            } else if (at.is(ADD)) {
                addend += factor * at.operand(1).value();
            } else if (at.is(MULTIPLY) || (at.is(MULTIPLY_INTS) && (mask >>> Integer.SIZE) == 0)) {
                factor *= at.operand(1).value();
            } else {
                return Optional.empty();
            }
            if (lowBitsKeptBy(at) == mask) {
                unmasked.clear();
            }
            unmasked.add(at.operand(0));
        }
        // Lanes don't mask the variable, since its first value may not be masked. So nothing may see its high bits.
        if (next.is(AND)
                && unmasked.stream()
                        .anyMatch(node -> body.where(user -> user.operands().contains(node))
                                        .size()
                                > 1)) {
            return Optional.empty();
        }
        Node step =
                graph.apply(CONGRUENCE, variable, graph.constant(factor), graph.constant(addend), graph.constant(mask));
        return Optional.of(next.is(LONG_TO_INT) ? graph.apply(LONG_TO_INT, step) : step);
    }

    /** {@return the mask of a cast to int or of an AND with low bits, and otherwise all ones} */
    private static long lowBitsKeptBy(Node node) {
        if (node.is(AND)
                && node.operand(1).is(CONSTANT)
                && Long.bitCount(node.operand(1).value() + 1) == 1) {
            return node.operand(1).value();
        }
        return node.is(LONG_TO_INT) ? 0xFFFF_FFFFL : -1;
    }
}
