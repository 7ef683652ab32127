package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.x86.Opcode.ARITHMETIC_SHIFT;
import static idem.verifier.vectorizer.x86.Opcode.LOGICAL_SHIFT;
import static idem.verifier.vectorizer.x86.Opcode.VADDPD;
import static idem.verifier.vectorizer.x86.Opcode.VBLENDVPD;
import static idem.verifier.vectorizer.x86.Opcode.VCMPPD;
import static idem.verifier.vectorizer.x86.Opcode.VCVTPD2PS;
import static idem.verifier.vectorizer.x86.Opcode.VCVTPS2PD;
import static idem.verifier.vectorizer.x86.Opcode.VCVTQQ2PD;
import static idem.verifier.vectorizer.x86.Opcode.VCVTTPD2QQ;
import static idem.verifier.vectorizer.x86.Opcode.VDIVPD;
import static idem.verifier.vectorizer.x86.Opcode.VFMADD213PD;
import static idem.verifier.vectorizer.x86.Opcode.VMAXPD;
import static idem.verifier.vectorizer.x86.Opcode.VMINPD;
import static idem.verifier.vectorizer.x86.Opcode.VMULPD;
import static idem.verifier.vectorizer.x86.Opcode.VPADDQ;
import static idem.verifier.vectorizer.x86.Opcode.VPAND;
import static idem.verifier.vectorizer.x86.Opcode.VPANDN;
import static idem.verifier.vectorizer.x86.Opcode.VPBLENDD;
import static idem.verifier.vectorizer.x86.Opcode.VPCMPEQQ;
import static idem.verifier.vectorizer.x86.Opcode.VPCMPGTQ;
import static idem.verifier.vectorizer.x86.Opcode.VPERMD;
import static idem.verifier.vectorizer.x86.Opcode.VPMOVM2Q;
import static idem.verifier.vectorizer.x86.Opcode.VPMULDQ;
import static idem.verifier.vectorizer.x86.Opcode.VPMULLD;
import static idem.verifier.vectorizer.x86.Opcode.VPMULLQ;
import static idem.verifier.vectorizer.x86.Opcode.VPMULUDQ;
import static idem.verifier.vectorizer.x86.Opcode.VPOR;
import static idem.verifier.vectorizer.x86.Opcode.VPSLLVQ;
import static idem.verifier.vectorizer.x86.Opcode.VPSRAVQ;
import static idem.verifier.vectorizer.x86.Opcode.VPSRLVQ;
import static idem.verifier.vectorizer.x86.Opcode.VPSUBQ;
import static idem.verifier.vectorizer.x86.Opcode.VPTERNLOGQ;
import static idem.verifier.vectorizer.x86.Opcode.VPXOR;
import static idem.verifier.vectorizer.x86.Opcode.VROUNDPD;
import static idem.verifier.vectorizer.x86.Opcode.VSQRTPD;
import static idem.verifier.vectorizer.x86.Opcode.VSUBPD;

import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.x86.Instruction.Form;
import idem.verifier.vectorizer.x86.Operand.Register;
import java.math.BigInteger;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** Chooses the instructions for each operation on values. A lane that is true has all its bits set. */
record VectorArithmetic(Routine code) {
    /** The predicates of {@link Opcode#VCMPPD}. Only the last holds for a NaN. */
    static final int EQUAL = 0;

    static final int LESS = 1;
    static final int AT_MOST = 2;
    static final int UNORDERED = 3;

    /** The modes of {@link Opcode#VROUNDPD}. */
    private static final int TO_NEAREST = 8;

    private static final int DOWN = 9;
    private static final int UP = 10;
    private static final int TO_ZERO = 11;

    /** Near this double, adding 1 to the value adds 1 to the bits. */
    private static final double SHIFTER = 0x1.8p52;

    Vector compute(Node node, List<Vector> operands) {
        Vector x = operands.getFirst();
        Vector y = operands.getLast();
        boolean isDouble = node.operand(0).kind() == Kind.DOUBLE;
        return switch (node.operation()) {
            case ADD -> code.binary(isDouble ? VADDPD : VPADDQ, x, y);
            case SUBTRACT -> code.binary(isDouble ? VSUBPD : VPSUBQ, x, y);
            case MULTIPLY -> isDouble ? code.binary(VMULPD, x, y) : multiply(x, y);
            case MULTIPLY_INTS -> code.binary(VPMULDQ, x, y);
            case DIVIDE ->
                isDouble ? code.binary(VDIVPD, x, y) : divide(x, node.operand(1).value());
            case REMAINDER ->
                code.binary(VPSUBQ, x, multiply(divide(x, node.operand(1).value()), y));
            // A quotient of ints that is not whole is too far from a whole number to be rounded to one.
            case DIVIDE_INTS -> truncate(code.binary(VDIVPD, smallToDouble(x), smallToDouble(y)));
            case AND -> code.binary(VPAND, x, y);
            case OR -> code.binary(VPOR, x, y);
            case XOR -> code.binary(VPXOR, x, y);
            case NOT -> not(x);
            case SHIFT_LEFT, SHIFT_RIGHT, SHIFT_RIGHT_UNSIGNED ->
                node.operand(1).is(Operation.CONSTANT)
                        ? shift(node.operation(), x, (int) node.operand(1).value())
                        : shiftEach(node.operation(), x, y);
            case NEGATE -> code.binary(VPXOR, x, code.constant(Long.MIN_VALUE));
            case ABS -> code.binary(VPAND, x, code.constant(Long.MAX_VALUE));
            case SQRT -> code.unary(VSQRTPD, x);
            case FLOOR -> code.unary(VROUNDPD, x, DOWN);
            case CEIL -> code.unary(VROUNDPD, x, UP);
            case RINT -> code.unary(VROUNDPD, x, TO_NEAREST);
            // These instructions give their second operand for two zeros or a NaN, so both orders are combined.
            case MIN -> code.binary(VPOR, code.binary(VMINPD, x, y), code.binary(VMINPD, y, x));
            case MAX ->
                code.binary(
                        VPOR,
                        code.binary(VPAND, code.binary(VMAXPD, x, y), code.binary(VMAXPD, y, x)),
                        compare(VCMPPD, x, y, UNORDERED));
            case FMA -> multiplyAdd(x, operands.get(1), y);
            case LONG_TO_INT -> toInt(x);
            case LONG_TO_DOUBLE -> longToDouble(x);
            case SMALL_TO_DOUBLE -> smallToDouble(x);
            case DOUBLE_TO_INT -> zeroIfNaN(x, truncate(clamp(x, Integer.MIN_VALUE, Integer.MAX_VALUE)));
            case DOUBLE_TO_LONG -> zeroIfNaN(x, doubleToLong(x));
            case DOUBLE_TO_FLOAT -> fromFloats(code.unary(VCVTPD2PS, x));
            case FLOAT_FROM_BITS -> fromFloats(pack(x, 0));
            case FLOAT_TO_BITS -> toInt(permute(code.unary(VCVTPD2PS, x), part -> part / 2));
            case FROM_BITS, TO_BITS -> x;
            case EQUAL -> isDouble ? compare(VCMPPD, x, y, EQUAL) : compare(VPCMPEQQ, x, y);
            case LESS -> isDouble ? compare(VCMPPD, x, y, LESS) : compare(VPCMPGTQ, y, x);
            case AT_MOST -> compare(VCMPPD, x, y, AT_MOST);
            case OUT_OF_BOUNDS -> isOutOfBounds(x, y);
            case SELECT -> select(x, operands.get(1), y);
            default -> throw new IllegalArgumentException(node.operation() + " has no form in vectors");
        };
    }

    Vector not(Vector mask) {
        return code.binary(VPXOR, mask, code.constant(-1));
    }

    Vector toInt(Vector longs) {
        return code.binary(VPMULDQ, longs, code.constant(1));
    }

    /** Widens the floats in a vector's lower half. */
    Vector fromFloats(Vector floats) {
        return code.compute(
                Form.REGISTERS, List.of(floats), at -> code.assembler.vector(VCVTPS2PD, at.result(), 0, at.last()));
    }

    /** {@return one half of each lane, side by side in the vector's lower half} */
    Vector pack(Vector words, int half) {
        return permute(words, part -> part % code.width.lanes() * 2 + half);
    }

    /** @param source gives, for each 32-bit part of the result, which part of the vector it is */
    Vector permute(Vector vector, IntUnaryOperator source) {
        List<Long> order = IntStream.range(0, code.width.lanes())
                .mapToObj(
                        lane -> source.applyAsInt(2 * lane) + ((long) source.applyAsInt(2 * lane + 1) << Integer.SIZE))
                .toList();
        return code.compute(
                Form.REGISTERS,
                List.of(code.constant(order), vector),
                at -> code.assembler.vector(VPERMD, at.result(), at.register(0), at.last()));
    }

    /** An index is out of bounds just if it, or its distance from the last element, is negative. */
    Vector isOutOfBounds(Vector index, Vector length) {
        Vector distance = code.binary(VPADDQ, not(index), length);
        return compare(VPCMPGTQ, code.constant(0), code.binary(VPOR, index, distance));
    }

    Vector compare(Opcode opcode, Vector left, Vector right, int... predicate) {
        return compare(opcode, VPMOVM2Q, left, right, predicate);
    }

    /** @param widening what makes a vector of AVX-512's mask, which depends on the size of the lanes */
    Vector compare(Opcode opcode, Opcode widening, Vector left, Vector right, int... predicate) {
        if (!isWide()) {
            return code.binary(opcode, left, right, predicate);
        }
        return code.compute(Form.LAST_ANYWHERE, List.of(left, right), at -> {
            code.assembler.vector(opcode, Assembler.K1, at.register(0), at.last());
            code.assembler.bytes(predicate);
            code.assembler.vector(widening, at.result(), 0, new Register(Assembler.K1));
        });
    }

    Vector multiply(Vector x, Vector y) {
        if (isWide()) {
            return code.binary(VPMULLQ, x, y);
        }
        Vector ofLows = code.binary(VPMULUDQ, x, y);
        if (y.literal == null) {
            Vector crossed =
                    code.binary(VPADDQ, code.binary(VPMULUDQ, highHalf(x), y), code.binary(VPMULUDQ, x, highHalf(y)));
            return code.binary(VPADDQ, ofLows, shift(Operation.SHIFT_LEFT, crossed, Integer.SIZE));
        }
        // With the factor's halves swapped, one instruction gives both crossed products, each in a half of the lane.
        Vector crossed = code.binary(VPMULLD, x, code.constant(Long.rotateLeft(y.literal, Integer.SIZE)));
        Vector upper = code.binary(VPAND, crossed, code.constant(-1L << Integer.SIZE));
        return code.binary(
                VPADDQ, code.binary(VPADDQ, ofLows, upper), shift(Operation.SHIFT_LEFT, crossed, Integer.SIZE));
    }

    /**
     * Multiplies the dividend's magnitude by the reciprocal of a divisor above 1, which is rounded up to 64 bits. That adds less than
     * one part in the divisor to any quotient of up to 2^63, and so never reaches the next whole number.
     */
    private Vector divide(Vector x, long divisor) {
        int bits = Long.SIZE - Long.numberOfLeadingZeros(divisor - 1);
        long reciprocal = BigInteger.ONE
                .shiftLeft(Long.SIZE - 1 + bits)
                .add(BigInteger.valueOf(divisor - 1))
                .divide(BigInteger.valueOf(divisor))
                .longValue();
        Vector sign = compare(VPCMPGTQ, code.constant(0), x);
        Vector size = negatedIf(sign, x);
        Vector low = code.constant(reciprocal);
        Vector high = code.constant(reciprocal >>> Integer.SIZE);
        Vector sizeHigh = highHalf(size);
        Vector first =
                code.binary(VPADDQ, code.binary(VPMULUDQ, sizeHigh, low), highHalf(code.binary(VPMULUDQ, size, low)));
        Vector second = code.binary(
                VPADDQ, code.binary(VPMULUDQ, size, high), code.binary(VPAND, first, code.constant(0xFFFF_FFFFL)));
        Vector carries = code.binary(VPADDQ, highHalf(first), highHalf(second));
        Vector product = code.binary(VPADDQ, code.binary(VPMULUDQ, sizeHigh, high), carries);
        return negatedIf(sign, shift(Operation.SHIFT_RIGHT_UNSIGNED, product, bits - 1));
    }

    private Vector negatedIf(Vector mask, Vector x) {
        return code.binary(VPSUBQ, code.binary(VPXOR, x, mask), mask);
    }

    Vector multiplyAdd(Vector x, Vector y, Vector addend) {
        return overwrite(VFMADD213PD, List.of(x, y, addend));
    }

    Vector shift(Operation shift, Vector x, int count) {
        if (shift == Operation.SHIFT_RIGHT && !isWide()) {
            return extendSign(shift(Operation.SHIFT_RIGHT_UNSIGNED, x, count), code.constant(Long.MIN_VALUE >>> count));
        }
        return shift(shift == Operation.SHIFT_RIGHT ? ARITHMETIC_SHIFT : LOGICAL_SHIFT, shift, x, count);
    }

    Vector shift(Opcode opcode, Operation shift, Vector x, int count) {
        int direction = switch (shift) {
            case SHIFT_LEFT -> 6;
            case SHIFT_RIGHT -> 4;
            default -> 2;
        };
        return code.compute(Form.REGISTERS, List.of(x), at -> {
            code.assembler.vector(opcode, direction, at.result(), at.last());
            code.assembler.bytes(count);
        });
    }

    private Vector shiftEach(Operation shift, Vector x, Vector counts) {
        if (shift != Operation.SHIFT_RIGHT) {
            return code.binary(shift == Operation.SHIFT_LEFT ? VPSLLVQ : VPSRLVQ, x, counts);
        }
        return isWide()
                ? code.binary(VPSRAVQ, x, counts)
                : extendSign(
                        code.binary(VPSRLVQ, x, counts), code.binary(VPSRLVQ, code.constant(Long.MIN_VALUE), counts));
    }

    private Vector extendSign(Vector x, Vector signBit) {
        return code.binary(VPSUBQ, code.binary(VPXOR, x, signBit), signBit);
    }

    Vector select(Vector mask, Vector ifTrue, Vector ifFalse) {
        return isWide()
                ? overwrite(VPTERNLOGQ, List.of(mask, ifFalse, ifTrue), 0xAC)
                : selectBySign(mask, ifTrue, ifFalse);
    }

    /** This is only for AVX2. */
    Vector selectBySign(Vector signed, Vector ifNegative, Vector otherwise) {
        return code.compute(Form.LAST_ANYWHERE, List.of(otherwise, signed, ifNegative), at -> {
            code.assembler.vector(VBLENDVPD, at.result(), at.register(0), at.last());
            code.assembler.bytes(at.register(1) << 4);
        });
    }

    private Vector overwrite(Opcode opcode, List<Vector> operands, int... immediate) {
        return code.compute(opcode, Form.OVERWRITES_FIRST, operands, at -> {
            code.assembler.vector(opcode, at.result(), at.register(1), at.last());
            code.assembler.bytes(immediate);
        });
    }

    private Vector smallToDouble(Vector x) {
        return code.binary(VSUBPD, code.binary(VPADDQ, x, code.doubleConstant(SHIFTER)), code.doubleConstant(SHIFTER));
    }

    /** Converts doubles whose magnitude is under 2^51. */
    private Vector truncate(Vector x) {
        Vector shifted = code.binary(VADDPD, code.unary(VROUNDPD, x, TO_ZERO), code.doubleConstant(SHIFTER));
        return code.binary(VPSUBQ, shifted, code.doubleConstant(SHIFTER));
    }

    /**
     * Before AVX-512 no instruction converts longs. So each half goes into the low bits of a double, the high one biased to
     * be positive, and what that added is taken off again. Only the last addition rounds, and it rounds the whole long.
     */
    private Vector longToDouble(Vector x) {
        if (isWide()) {
            return code.unary(VCVTQQ2PD, x);
        }
        Vector high = code.binary(VPXOR, highHalf(x), code.doubleConstant(0x1p84 + 0x1p63));
        Vector low = code.binary(VPBLENDD, x, code.doubleConstant(0x1p52), 0b1010_1010);
        return code.binary(VADDPD, code.binary(VSUBPD, high, code.doubleConstant(0x1p84 + 0x1p63 + 0x1p52)), low);
    }

    /** Both ways give the least long for what is too great, and its complement is the greatest. */
    private Vector doubleToLong(Vector x) {
        Vector isTooGreat = compare(VCMPPD, code.doubleConstant(0x1p63), x, AT_MOST);
        if (isWide()) {
            return code.binary(VPXOR, code.unary(VCVTTPD2QQ, x), isTooGreat);
        }
        Vector clamped = clamp(x, -0x1p63, 0x1p63);
        Vector high = code.unary(VROUNDPD, code.binary(VMULPD, clamped, code.doubleConstant(0x1p-32)), TO_ZERO);
        Vector low = code.binary(VSUBPD, clamped, code.binary(VMULPD, high, code.doubleConstant(0x1p32)));
        Vector whole = code.binary(VPADDQ, shift(Operation.SHIFT_LEFT, truncate(high), Integer.SIZE), truncate(low));
        return code.binary(VPXOR, whole, isTooGreat);
    }

    private Vector clamp(Vector x, double least, double greatest) {
        return code.binary(VMINPD, code.binary(VMAXPD, x, code.doubleConstant(least)), code.doubleConstant(greatest));
    }

    private Vector zeroIfNaN(Vector tested, Vector result) {
        return code.binary(VPANDN, compare(VCMPPD, tested, tested, UNORDERED), result);
    }

    private Vector highHalf(Vector x) {
        return shift(Operation.SHIFT_RIGHT_UNSIGNED, x, Integer.SIZE);
    }

    private boolean isWide() {
        return code.width == Width.AVX512;
    }
}
