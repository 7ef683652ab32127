package idem.verifier.vectorizer.plan;

import idem.verifier.vectorizer.ir.Graph;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.objectweb.asm.Type;

/**
 * Finds short stages over arrays of ints and floats that can be <i>packed</i> into lanes of 32 bits, of which a vector has twice as many.
 *
 * <p>A packed lane holds its node's value cut to an int, or rounded to a float. It is <i>exact</i> if that has lost nothing. An
 * operation can be packed if its own lane follows from its operands' lanes: a sum of longs always does, and one of doubles if
 * they are exact.
 */
final class Packing {
    /** Each is kept in a register. */
    private static final int MOST_SUMS = 4;

    private final Set<Node> exact = new HashSet<>();

    private Packing() {}

    static boolean suits(Stage stage) {
        if (!stage.isShortAndSelfContained()
                || stage.outputs().size() > MOST_SUMS
                || stage.arrays().isEmpty()) {
            return false;
        }
        var packing = new Packing();
        stage.invariants().stream().filter(Packing::isExactInvariant).forEach(packing.exact::add);
        for (Node node : stage.nodes()) {
            if (!packing.canPack(node)) {
                return false;
            } else if (packing.isExact(node)) {
                packing.exact.add(node);
            }
        }
        return true;
    }

    private boolean canPack(Node node) {
        List<Node> operands = node.operands();
        return switch (node.operation()) {
            case LOAD_NEXT, STORE_NEXT ->
                List.of(Type.INT_TYPE, Type.FLOAT_TYPE).contains(node.elementType());
            case SUM -> node.operand(0).variableType().equals(Type.INT_TYPE);
            case LONG_TO_INT, DOUBLE_TO_FLOAT, MULTIPLY_INTS, AND, OR, XOR, NOT, SELECT -> true;
            case ADD, SUBTRACT, MULTIPLY -> node.kind() == Kind.LONG || exact.containsAll(operands);
            case DIVIDE -> node.kind() == Kind.DOUBLE && exact.containsAll(operands);
            case SQRT, SMALL_TO_DOUBLE, NEGATE, ABS, MIN, MAX, EQUAL, LESS, AT_MOST -> exact.containsAll(operands);
            case SHIFT_LEFT -> node.operand(1).is(Operation.CONSTANT);
            case SHIFT_RIGHT -> node.operand(1).is(Operation.CONSTANT) && exact.contains(node.operand(0));
            case SHIFT_RIGHT_UNSIGNED ->
                node.operand(1).is(Operation.CONSTANT)
                        && node.operand(0).is(Operation.AND)
                        && node.operand(0).operand(1).isConstant(0xFFFF_FFFFL);
            default -> false;
        };
    }

    private boolean isExact(Node packed) {
        return switch (packed.operation()) {
            case LOAD_NEXT, LONG_TO_INT, DOUBLE_TO_FLOAT, SHIFT_RIGHT, EQUAL, LESS, AT_MOST -> true;
            case AND, OR, XOR, NOT, SELECT, NEGATE, ABS, MIN, MAX -> exact.containsAll(packed.operands());
            default -> packed.kind() == Kind.LONG && Graph.bitsOf(packed) <= Integer.SIZE;
        };
    }

    private static boolean isExactInvariant(Node node) {
        if (node.is(Operation.CONSTANT) && node.kind() == Kind.DOUBLE) {
            double value = Double.longBitsToDouble(node.value());
            return (float) value == value;
        }
        return switch (node.operation()) {
            case LOCAL, FIELD, STATIC -> node.variableType().getSort() <= Type.FLOAT;
            case LOAD -> node.elementType().getSort() <= Type.FLOAT;
            case DOUBLE_TO_FLOAT -> true;
            default -> node.kind() == Kind.BOOLEAN || (node.kind() == Kind.LONG && Graph.bitsOf(node) <= Integer.SIZE);
        };
    }
}
