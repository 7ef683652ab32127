package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.x86.Opcode.SHIFT_INTS;
import static idem.verifier.vectorizer.x86.Opcode.VADDPS;
import static idem.verifier.vectorizer.x86.Opcode.VCMPPS;
import static idem.verifier.vectorizer.x86.Opcode.VCVTDQ2PS;
import static idem.verifier.vectorizer.x86.Opcode.VCVTPD2PS;
import static idem.verifier.vectorizer.x86.Opcode.VDIVPS;
import static idem.verifier.vectorizer.x86.Opcode.VMAXPS;
import static idem.verifier.vectorizer.x86.Opcode.VMINPS;
import static idem.verifier.vectorizer.x86.Opcode.VMULPS;
import static idem.verifier.vectorizer.x86.Opcode.VPADDD;
import static idem.verifier.vectorizer.x86.Opcode.VPAND;
import static idem.verifier.vectorizer.x86.Opcode.VPANDN;
import static idem.verifier.vectorizer.x86.Opcode.VPCMPEQD;
import static idem.verifier.vectorizer.x86.Opcode.VPCMPGTD;
import static idem.verifier.vectorizer.x86.Opcode.VPMOVM2D;
import static idem.verifier.vectorizer.x86.Opcode.VPMULLD;
import static idem.verifier.vectorizer.x86.Opcode.VPOR;
import static idem.verifier.vectorizer.x86.Opcode.VPSUBD;
import static idem.verifier.vectorizer.x86.Opcode.VPXOR;
import static idem.verifier.vectorizer.x86.Opcode.VSQRTPS;
import static idem.verifier.vectorizer.x86.Opcode.VSUBPS;

import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import java.util.List;

/** As {@link VectorArithmetic}, for lanes of 32 bits. An instruction may broadcast a constant's low half or all of it, so the halves are equal. */
record PackedArithmetic(Routine code) {
    Vector compute(Node node, List<Vector> operands) {
        Vector x = operands.getFirst();
        Vector y = operands.getLast();
        boolean isFloat = node.operand(0).kind() == Kind.DOUBLE;
        return switch (node.operation()) {
            case LONG_TO_INT, DOUBLE_TO_FLOAT -> x;
            case ADD -> code.binary(isFloat ? VADDPS : VPADDD, x, y);
            case SUBTRACT -> code.binary(isFloat ? VSUBPS : VPSUBD, x, y);
            case MULTIPLY, MULTIPLY_INTS -> code.binary(isFloat ? VMULPS : VPMULLD, x, y);
            case DIVIDE -> code.binary(VDIVPS, x, y);
            case SQRT -> code.unary(VSQRTPS, x);
            case SMALL_TO_DOUBLE -> code.unary(VCVTDQ2PS, x);
            case AND, OR, XOR, NOT -> wide().compute(node, operands);
            case SHIFT_LEFT, SHIFT_RIGHT, SHIFT_RIGHT_UNSIGNED ->
                wide().shift(SHIFT_INTS, node.operation(), x, (int)
                        node.operand(1).value());
            case NEGATE -> code.binary(VPXOR, x, constant(Integer.MIN_VALUE));
            case ABS -> code.binary(VPAND, x, constant(Integer.MAX_VALUE));
            case MIN -> code.binary(VPOR, code.binary(VMINPS, x, y), code.binary(VMINPS, y, x));
            case MAX ->
                code.binary(
                        VPOR,
                        code.binary(VPAND, code.binary(VMAXPS, x, y), code.binary(VMAXPS, y, x)),
                        compare(VCMPPS, x, y, VectorArithmetic.UNORDERED));
            case EQUAL -> isFloat ? compare(VCMPPS, x, y, VectorArithmetic.EQUAL) : compare(VPCMPEQD, x, y);
            case LESS -> isFloat ? compare(VCMPPS, x, y, VectorArithmetic.LESS) : compare(VPCMPGTD, y, x);
            case AT_MOST -> compare(VCMPPS, x, y, VectorArithmetic.AT_MOST);
            case SELECT -> code.binary(VPOR, code.binary(VPAND, x, operands.get(1)), code.binary(VPANDN, x, y));
            default -> throw new IllegalArgumentException(node.operation() + " can't be packed");
        };
    }

    /** {@return an invariant in every lane of 32 bits, given it in every lane of 64} */
    Vector narrowed(Node invariant, Vector value) {
        boolean isFloat = invariant.kind() == Kind.DOUBLE;
        if (invariant.is(Operation.CONSTANT)) {
            long bits = invariant.value();
            return constant(isFloat ? Float.floatToRawIntBits((float) Double.longBitsToDouble(bits)) : (int) bits);
        }
        return wide().permute(isFloat ? code.unary(VCVTPD2PS, value) : value, _ -> 0);
    }

    Vector compare(Opcode opcode, Vector left, Vector right, int... predicate) {
        return wide().compare(opcode, VPMOVM2D, left, right, predicate);
    }

    private Vector constant(int bits) {
        return code.constant(Integer.toUnsignedLong(bits) * 0x1_0000_0001L);
    }

    private VectorArithmetic wide() {
        return new VectorArithmetic(code);
    }
}
