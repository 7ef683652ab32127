package idem.verifier.runtime.kernel;

import static org.objectweb.asm.Type.DOUBLE_TYPE;
import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.Type.LONG_TYPE;
import static org.objectweb.asm.Type.VOID_TYPE;

import java.lang.invoke.MethodType;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/**
 * Writes {@code double run(double base, double ulp, int first, int count, double[] terms, long[] captures)}, which stores a
 * whole number of vectors of terms, and tries to find what they would add to a sum between {@code base} and twice that.
 *
 * <p>All doubles in that range are multiples of one {@code ulp}. So while a sum stays in it, each addition rounds its term
 * to such a multiple, whatever the sum is, and those multiples can be added exactly in any order. Each lane rounds its terms
 * by adding them to {@code base}. Only a tie depends on the sum, since it goes to the even neighbour. So each lane has a twin
 * that starts one ulp higher. A tie makes both even, and from then on they are no longer one ulp apart.
 *
 * <p>The result is NaN if there was a tie or a negative term. The caller must see that the sum stays in the range.
 */
final class VectorSum extends VectorLoop {
    static final String CLASS = "KernelOfSum";
    static final MethodType TYPE = MethodType.methodType(
            double.class, double.class, double.class, int.class, int.class, double[].class, long[].class);

    private static final int BASE = 0;
    private static final int ULP = 1;
    private static final int FIRST = 2;
    private static final int COUNT = 3;
    private static final int TERMS = 4;

    private int counters;
    private int sums;
    private int twins;

    /** Negative in each lane that has met a negative term. */
    private int signs;

    VectorSum(Type[] captures, List<Step> steps, VectorUnit unit) {
        super(CLASS, captures, steps, unit);
    }

    /** It has no branch but the loop's, since the first to be taken late would send it back to the interpreter. */
    @Override
    void writeBody(GeneratorAdapter code) {
        forbidInlining(code);
        code.loadArg(FIRST);
        super.writeStep(code, new Step(Operation.LANE, List.of(), 0), keepInt(code));
        counters = keepAs(code, LONGS);
        code.loadArg(BASE);
        spread(code, DOUBLE_TYPE);
        sums = keepAs(code, DOUBLES);
        loadCarried(code, sums, DOUBLES);
        applyScalar(code, "add", ULP);
        twins = keepAs(code, DOUBLES);
        code.push(0L);
        spread(code, LONG_TYPE);
        signs = keepAs(code, LONGS);

        code.push(0);
        int lane = keepInt(code);
        code.loadArg(COUNT);
        writeLoop(code, lane, keepInt(code), unit.lanes());

        loadCarried(code, sums, DOUBLES);
        applyScalar(code, "sub", BASE);
        reduce(code, DOUBLES, "ADD", DOUBLE_TYPE);
        // What is left of the twins' distance, once the ulp is taken off, is negative unless it is zero.
        loadCarried(code, twins, DOUBLES);
        loadCarried(code, sums, DOUBLES);
        code.invokeVirtual(DOUBLES, method("sub", DOUBLES, VECTOR));
        applyScalar(code, "sub", ULP);
        code.invokeVirtual(DOUBLES, method("abs", DOUBLES));
        code.invokeVirtual(DOUBLES, method("reinterpretAsLongs", LONGS));
        code.invokeVirtual(LONGS, method("neg", LONGS));
        addSigns(code);
        reduce(code, LONGS, "OR", LONG_TYPE);
        // A long of ones is a NaN.
        code.push(Long.SIZE - 1);
        code.visitInsn(Opcodes.LSHR);
        Operation.BITS_TO_DOUBLE.scalarInstruction().accept(code);
        code.visitInsn(Opcodes.DADD);
    }

    @Override
    void writeStep(GeneratorAdapter code, Step step, int lane) {
        if (step.operation() == Operation.LANE) {
            loadCarried(code, counters, LONGS);
        } else {
            super.writeStep(code, step, lane);
        }
    }

    @Override
    void endTurn(GeneratorAdapter code, int lane) {
        loadLastResult(code);
        code.loadArg(TERMS);
        code.loadLocal(lane);
        code.invokeVirtual(DOUBLES, method("intoArray", VOID_TYPE, Type.getType(double[].class), INT_TYPE));
        for (int total : List.of(sums, twins)) {
            loadCarried(code, total, DOUBLES);
            loadLastResult(code);
            code.invokeVirtual(DOUBLES, method("add", DOUBLES, VECTOR));
            code.storeLocal(total);
        }
        loadLastResult(code);
        if (steps.stream().anyMatch(step -> step.operation().isSelection())) {
            // A turn that adds nothing has the term -0.0, and this takes off its sign.
            code.push(0.0);
            code.invokeVirtual(DOUBLES, method("add", DOUBLES, DOUBLE_TYPE));
        }
        code.invokeVirtual(DOUBLES, method("reinterpretAsLongs", LONGS));
        addSigns(code);
        code.storeLocal(signs);
        loadCarried(code, counters, LONGS);
        code.push((long) unit.lanes());
        addScalar(code);
        code.storeLocal(counters);
    }

    @Override
    void loadCapture(GeneratorAdapter code, int capture) {
        unpackCapture(code, capture);
    }

    /** The JIT forgets the class of a vector that passes from one turn to the next, and could not inline its methods. */
    private void loadCarried(GeneratorAdapter code, int local, Type vector) {
        code.loadLocal(local);
        String element = vector.equals(LONGS) ? "Long" : "Double";
        code.checkCast(Type.getObjectType(VectorUnit.PACKAGE + element + unit.lanes() * Long.SIZE + "Vector"));
    }

    private void addSigns(GeneratorAdapter code) {
        loadCarried(code, signs, LONGS);
        code.invokeVirtual(LONGS, method("or", LONGS, VECTOR));
    }

    private static void applyScalar(GeneratorAdapter code, String operation, int argument) {
        code.loadArg(argument);
        code.invokeVirtual(DOUBLES, method(operation, DOUBLES, DOUBLE_TYPE));
    }

    private void reduce(GeneratorAdapter code, Type vector, String operator, Type result) {
        loadOperator(code, operator);
        code.invokeVirtual(vector, method("reduceLanes", result, unit.typeOfOperator(operator)));
    }
}
