package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.ir.Operation.ADD;
import static idem.verifier.vectorizer.ir.Operation.CONSTANT;
import static idem.verifier.vectorizer.ir.Operation.LONG_TO_INT;
import static idem.verifier.vectorizer.ir.Operation.MULTIPLY;
import static idem.verifier.vectorizer.ir.Operation.SHIFT_RIGHT_UNSIGNED;
import static idem.verifier.vectorizer.ir.Operation.XOR;
import static idem.verifier.vectorizer.x86.Opcode.VPADDQ;
import static idem.verifier.vectorizer.x86.Opcode.VPAND;
import static idem.verifier.vectorizer.x86.Opcode.VPCMPEQQ;
import static idem.verifier.vectorizer.x86.Opcode.VPCMPGTQ;
import static idem.verifier.vectorizer.x86.Opcode.VPXOR;
import static idem.verifier.vectorizer.x86.UnrolledLoop.STRIP;

import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.x86.Operand.Memory;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Strength reduction of {@code (z ^ z >>> k) * c}, where {@code z} rises by one in each iteration. That is how SplitMix and
 * MurmurHash begin on a counter, and it takes nine instructions with AVX2. Here it takes two.
 *
 * <p>While {@code z >>> k} stays the same, the product is the sum of those of the low four bits and of the rest. The first
 * part repeats in each strip of 16 iterations, and is kept in a table. The second changes once in a strip, at a place that each
 * lane has for itself.
 */
final class CounterHash {
    /** With a shorter shift, {@code z >>> k} would change in most loops. */
    private static final int LEAST_SHIFT = 24;

    private final Routine code;
    private final VectorArithmetic arithmetic;
    private final int shift;
    private final Vector start;
    private final Vector shifted;
    private final Vector factor;

    /** For each place in a strip, the product of the low bits, and the lanes in which those have carried by then. */
    private final List<Vector> lowParts = new ArrayList<>();

    private final List<Vector> carries = new ArrayList<>();

    /** The product of the other bits before and after the carry, and the counter that the latter is for. */
    private final Memory before;

    private final Memory after;
    private final Memory counter;

    /** @param values has the loop's variables as they are at first */
    CounterHash(Routine code, Node product, VectorBody values) {
        this.code = code;
        arithmetic = new VectorArithmetic(code);
        Node hashed = product.operand(0).operand(0);
        shift = (int) product.operand(0).operand(1).operand(1).value();
        start = hashed.is(ADD)
                ? code.binary(VPADDQ, values.only(hashed.operand(0)), values.only(hashed.operand(1)))
                : values.only(hashed);
        shifted = arithmetic.shift(SHIFT_RIGHT_UNSIGNED, start, shift);
        factor = values.only(product.operand(1));
        before = code.newSlot();
        after = code.newSlot();
        counter = code.newSlot();
    }

    /** {@return whether a node of a counted loop is such a product} */
    static boolean matches(Node product) {
        if (!product.is(MULTIPLY)
                || !product.operand(1).is(CONSTANT)
                || !product.operand(0).is(XOR)) {
            return false;
        }
        Node hashed = product.operand(0).operand(0);
        Node shifted = product.operand(0).operand(1);
        return shifted.is(SHIFT_RIGHT_UNSIGNED)
                && shifted.operand(0).equals(hashed)
                && shifted.operand(1).is(CONSTANT)
                && shifted.operand(1).value() >= LEAST_SHIFT
                && risesByOne(hashed);
    }

    private static boolean risesByOne(Node node) {
        Node phi = node.is(ADD) && node.operand(1).depth() < node.depth() ? node.operand(0) : node;
        Node stride = phi.stride();
        return stride != null && stride.isConstant(1) && !phi.next().is(LONG_TO_INT);
    }

    /** {@return the lanes in which {@code z >>> k} stays the same for so many iterations} */
    Vector holdsFor(Vector count) {
        Vector last = arithmetic.shift(SHIFT_RIGHT_UNSIGNED, code.binary(VPADDQ, start, count), shift);
        return arithmetic.compare(VPCMPEQQ, last, shifted);
    }

    /** Writes what precedes the first strip. */
    void writeStart() {
        Vector firstLow = lowBits(start);
        for (int place = 0; place < STRIP; place++) {
            Vector low = code.binary(VPADDQ, firstLow, code.constant(place));
            lowParts.add(arithmetic.multiply(lowBits(code.binary(VPXOR, low, shifted)), factor));
            carries.add(arithmetic.compare(VPCMPGTQ, low, code.constant(STRIP - 1)));
        }
        Vector following = code.binary(VPADDQ, start, code.constant(STRIP));
        code.write(before, highPart(start));
        code.write(after, highPart(following));
        code.write(counter, following);
    }

    /** Writes the start of a strip, and returns what writes the product for a place in it. */
    IntFunction<Vector> beginStrip() {
        Vector uncarried = code.read(before);
        Vector carried = code.read(after);
        Vector following = code.binary(VPADDQ, code.read(counter), code.constant(STRIP));
        code.write(before, carried);
        code.write(after, highPart(following));
        code.write(counter, following);
        return place ->
                code.binary(VPADDQ, arithmetic.select(carries.get(place), carried, uncarried), lowParts.get(place));
    }

    private Vector lowBits(Vector value) {
        return code.binary(VPAND, value, code.constant(STRIP - 1));
    }

    private Vector highPart(Vector z) {
        return arithmetic.multiply(code.binary(VPAND, code.binary(VPXOR, z, shifted), code.constant(-STRIP)), factor);
    }
}
