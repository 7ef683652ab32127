package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.ir.Operation.ADD;
import static idem.verifier.vectorizer.ir.Operation.LONG_TO_DOUBLE;
import static idem.verifier.vectorizer.ir.Operation.MULTIPLY;
import static idem.verifier.vectorizer.ir.Operation.SHIFT_RIGHT_UNSIGNED;
import static idem.verifier.vectorizer.x86.Opcode.VPOR;
import static idem.verifier.vectorizer.x86.Opcode.VSUBPD;

import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.plan.Stage;
import java.util.Optional;
import java.util.function.Function;

/**
 * Shorter code for {@code (bits >>> 11) * 0x1p-53}, which is how generators draw a double, and for adding to that. The
 * product is exact, so fusing it with the sum changes no rounding.
 *
 * <p>A number under 2^53 has the bits of its own product with the least double, which half of the time is subnormal. So a
 * processor that multiplies those quickly needs no conversion at all.
 */
record UniformDraws(Routine code, Stage stage, Function<Node, Vector> values) {
    private static final int DROPPED_BITS = 11;
    private static final double SCALE = 0x1p-53;

    /** {@return a node's value, if it is such a draw or sum} That leaves the values of some earlier nodes unused. */
    Optional<Vector> compute(Node node) {
        if (isDraw(node)) {
            // Zen 5 is quick with subnormals in a fused product, but not in a plain one.
            return Optional.of(sumOf(node, code.doubleConstant(0)));
        }
        for (int side = 0; side < 2 && node.is(ADD); side++) {
            Node term = node.operand(side);
            if (isBeside(term, node) && isDraw(term)) {
                return Optional.of(sumOf(term, values.apply(node.operand(1 - side))));
            }
        }
        return Optional.empty();
    }

    private Vector sumOf(Node draw, Vector addend) {
        Vector scale = code.doubleConstant(Processor.HAS_FAST_SUBNORMALS ? SCALE / Double.MIN_VALUE : SCALE);
        return new VectorArithmetic(code).multiplyAdd(unscaled(draw), scale, addend);
    }

    private Vector unscaled(Node draw) {
        Node converted = draw.operand(0);
        Node shifted = converted.operand(0);
        if (Processor.HAS_FAST_SUBNORMALS) {
            return values.apply(shifted);
        } else if (code.width == Width.AVX512) {
            return values.apply(converted);
        }
        // The top bit is taken to be set, as a double's hidden bit, and is subtracted again if it was not.
        Vector hidden = code.doubleConstant(0x1p52);
        Vector excess =
                new VectorArithmetic(code).selectBySign(values.apply(shifted.operand(0)), code.constant(0), hidden);
        return code.binary(VSUBPD, code.binary(VPOR, values.apply(shifted), hidden), excess);
    }

    private boolean isDraw(Node node) {
        if (!node.is(MULTIPLY)
                || !node.operand(0).is(LONG_TO_DOUBLE)
                || !node.operand(1).isConstant(Double.doubleToLongBits(SCALE))) {
            return false;
        }
        Node shifted = node.operand(0).operand(0);
        return shifted.is(SHIFT_RIGHT_UNSIGNED)
                && shifted.operand(1).isConstant(DROPPED_BITS)
                && isBeside(node.operand(0), node)
                && isBeside(shifted, node);
    }

    /** {@return whether a node is computed in the same loop and stage as its user, so that its own operands are at hand} */
    private boolean isBeside(Node node, Node user) {
        return node.depth() == user.depth() && stage.nodes().contains(node);
    }
}
