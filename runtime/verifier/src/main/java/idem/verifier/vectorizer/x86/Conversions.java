package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.ir.Operation.ADD;
import static idem.verifier.vectorizer.ir.Operation.CONSTANT;
import static idem.verifier.vectorizer.ir.Operation.LONG_TO_DOUBLE;
import static idem.verifier.vectorizer.ir.Operation.MULTIPLY;
import static idem.verifier.vectorizer.ir.Operation.SHIFT_RIGHT_UNSIGNED;
import static idem.verifier.vectorizer.ir.Operation.SMALL_TO_DOUBLE;

import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.plan.Stage;
import java.util.Optional;
import java.util.function.Function;

/** Shorter code for {@code (bits >>> 11) * 0x1p-53}, which is how generators make a double, and for adding to that. */
record Conversions(Routine code, Stage stage, Function<Node, Vector> values) {
    private static final double SCALE = 0x1p-53;
    private static final int DROPPED_BITS = 11;

    /** {@return a node's value, if it is part of such a draw} It may leave that of an operand unused. */
    Optional<Vector> fuse(Node node) {
        if (Boolean.getBoolean("x.nofuse")) return Optional.empty();
        if (node.is(ADD)) {
            for (int side = 0; side < 2; side++) {
                if (isHere(node.operand(side), node) && isDraw(node.operand(side))) {
                    // The product is exact, so there is just one rounding either way.
                    Node whole = node.operand(side).operand(0);
                    boolean sub = Boolean.getBoolean("x.sub");
                    return Optional.of(new VectorArithmetic(code)
                            .multiplyAdd(
                                    values.apply(sub ? whole.operand(0) : whole),
                                    code.doubleConstant(sub ? 0x1p1021 : SCALE),
                                    values.apply(node.operand(1 - side))));
                }
            }
        }
        return code.width == Width.AVX2 && isConversion(node) ? Optional.of(convert(node.operand(0))) : Optional.empty();
    }

    /** The top one of the 53 bits becomes the double's hidden bit, and is taken off again if it was not set. */
    private Vector convert(Node shifted) {
        Vector hidden = code.doubleConstant(0x1p52);
        Vector excess = new VectorArithmetic(code).selectBySign(values.apply(shifted.operand(0)), code.constant(0), hidden);
        return code.binary(Opcode.VSUBPD, code.binary(Opcode.VPOR, values.apply(shifted), hidden), excess);
    }

    private boolean isDraw(Node node) {
        return node.is(MULTIPLY)
                && node.operand(1).isConstant(Double.doubleToLongBits(SCALE))
                && isHere(node.operand(0), node)
                && isConversion(node.operand(0));
    }

    private boolean isConversion(Node node) {
        return node.is(LONG_TO_DOUBLE)
                && isHere(node.operand(0), node)
                && node.operand(0).is(SHIFT_RIGHT_UNSIGNED)
                && node.operand(0).operand(1).isConstant(DROPPED_BITS);
    }

    /** {@return whether an operand is computed beside its user, so that its own operands are at hand} */
    private boolean isHere(Node operand, Node user) {
        return operand.depth() == user.depth() && stage.nodes().contains(operand);
    }
}
