package idem.verifier.runtime.kernel;

import static idem.verifier.runtime.kernel.VectorUnit.PACKAGE;
import static org.objectweb.asm.Type.DOUBLE_TYPE;
import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.Type.LONG_TYPE;
import static org.objectweb.asm.Type.VOID_TYPE;

import java.util.List;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * Writes {@code int run(int count, captures...)}, which does as many whole vectors as fit in every array, and returns the
 * first lane that is left. So it never throws. An int that is not held as a long is the same in all lanes, and stays a scalar.
 */
sealed class VectorLoop extends LaneLoop permits VectorSum {
    static final Type VECTOR = Type.getObjectType(PACKAGE + "Vector");
    static final Type LONGS = Type.getObjectType(PACKAGE + "LongVector");
    static final Type DOUBLES = Type.getObjectType(PACKAGE + "DoubleVector");
    private static final Type MASK = Type.getObjectType(PACKAGE + "VectorMask");
    private static final Type SPECIES = Type.getObjectType(PACKAGE + "VectorSpecies");
    private static final Type OPERATORS = Type.getObjectType(PACKAGE + "VectorOperators");
    private static final Type UNARY = Type.getObjectType(PACKAGE + "VectorOperators$Unary");
    static final Type BINARY = Type.getObjectType(PACKAGE + "VectorOperators$Binary");
    private static final int AVX_512_LANES = 8;

    final VectorUnit unit;

    VectorLoop(Type[] captures, List<Step> steps, VectorUnit unit) {
        this("Kernel", captures, steps, unit);
    }

    VectorLoop(String name, Type[] captures, List<Step> steps, VectorUnit unit) {
        super(unit.inside(), name, captures, steps);
        this.unit = unit;
    }

    @Override
    void writeBody(GeneratorAdapter code) {
        forbidInlining(code);
        Label done = code.newLabel();
        code.push(0);
        int lane = keepInt(code);
        code.loadArg(0);
        int end = keepInt(code);
        for (int capture = 0; capture < captures.length; capture++) {
            if (captures[capture].getSort() == Type.ARRAY) {
                loadCapture(code, capture);
                code.ifNull(done);
                loadCapture(code, capture);
                code.arrayLength();
                code.loadLocal(end);
                code.invokeStatic(Type.getType(Math.class), method("min", INT_TYPE, INT_TYPE, INT_TYPE));
                code.storeLocal(end);
            }
        }
        code.loadLocal(end);
        code.push(-unit.lanes());
        code.visitInsn(Opcodes.IAND);
        code.storeLocal(end);
        writeLoop(code, lane, end, unit.lanes());
        code.mark(done);
        code.loadLocal(lane);
    }

    @Override
    void writeStep(GeneratorAdapter code, Step step, int lane) {
        Type[] operands = step.operation().operands();
        Type result = holder(step.operation().result());
        switch (step.operation()) {
            case LANE -> {
                code.loadLocal(lane);
                code.visitInsn(Opcodes.I2L);
                spread(code, LONG_TYPE);
                code.push(1);
                code.invokeVirtual(LONGS, method("addIndex", LONGS, INT_TYPE));
            }
            case LOAD_LONG, LOAD_DOUBLE -> {
                loadSpecies(code, result);
                loadOperand(code, step, 0);
                code.loadLocal(lane);
                code.invokeStatic(result, method("fromArray", result, SPECIES, operands[0], INT_TYPE));
            }
            case STORE_LONG, STORE_DOUBLE -> {
                loadOperand(code, step, 1);
                loadOperand(code, step, 0);
                code.loadLocal(lane);
                code.invokeVirtual(holder(operands[1]), method("intoArray", VOID_TYPE, operands[0], INT_TYPE));
            }
            case INT_TO_LONG -> {
                loadOperand(code, step, 0);
                code.visitInsn(Opcodes.I2L);
                spread(code, LONG_TYPE);
            }
            case LONG_TO_DOUBLE -> convert(code, step);
            case BITS_TO_DOUBLE -> {
                loadOperand(code, step, 0);
                reinterpret(code);
            }
            case SELECT_LONG, SELECT_DOUBLE -> select(code, step);
            case EQUAL_LONGS, LESS_LONG, EQUAL_DOUBLES, LESS_DOUBLE, AT_MOST_DOUBLE -> {
                String operator = step.operation().vectorOperator;
                loadOperand(code, step, 0);
                loadOperator(code, operator);
                loadOperand(code, step, 1);
                code.invokeVirtual(holder(operands[0]), method("compare", MASK, unit.typeOfOperator(operator), VECTOR));
            }
            default -> applyOperator(code, step);
        }
    }

    @Override
    void spread(GeneratorAdapter code, Type scalar) {
        Type vector = holder(scalar);
        if (!vector.equals(scalar)) {
            loadSpecies(code, vector);
            code.swap(scalar, SPECIES);
            code.invokeStatic(vector, method("broadcast", vector, SPECIES, scalar));
        }
    }

    @Override
    void addScalar(GeneratorAdapter code) {
        code.invokeVirtual(LONGS, method("add", LONGS, LONG_TYPE));
    }

    @Override
    Type holder(Type scalar) {
        return switch (scalar.getSort()) {
            case Type.LONG -> LONGS;
            case Type.DOUBLE -> DOUBLES;
            case Type.BOOLEAN -> MASK;
            default -> scalar;
        };
    }

    /** Deep inside a caller, the JIT's limits on inlining would leave some vectors as objects. */
    static void forbidInlining(GeneratorAdapter code) {
        code.visitAnnotation("Ljdk/internal/vm/annotation/DontInline;", true).visitEnd();
    }

    private void select(GeneratorAdapter code, Step step) {
        Type type = step.operation().result();
        loadOperand(code, step, 2);
        loadOperand(code, step, 1);
        loadOperand(code, step, 0);
        if (!stepOf(step.operands().getFirst()).operation().operands()[0].equals(type)) {
            loadSpecies(code, holder(type));
            code.invokeVirtual(MASK, method("cast", MASK, SPECIES));
        }
        code.invokeVirtual(holder(type), method("blend", holder(type), VECTOR, MASK));
    }

    private void applyOperator(GeneratorAdapter code, Step step) {
        Type[] operands = step.operation().operands();
        Type vector = holder(operands[0]);
        loadOperand(code, step, 0);
        loadOperator(code, step.operation().vectorOperator);
        if (operands.length == 1) {
            code.invokeVirtual(vector, method("lanewise", vector, UNARY));
            return;
        }
        loadOperand(code, step, 1);
        boolean isShift = operands[1].equals(INT_TYPE);
        if (isShift) {
            code.visitInsn(Opcodes.I2L);
        }
        code.invokeVirtual(vector, method("lanewise", vector, BINARY, isShift ? LONG_TYPE : VECTOR));
    }

    /**
     * Before AVX-512 no instruction converts longs. So each half goes into the low bits of a double, the high one biased to
     * be positive, and what that added is taken off again. Only the last addition rounds, and it rounds the whole long.
     */
    private void convert(GeneratorAdapter code, Step step) {
        loadOperand(code, step, 0);
        if (unit.lanes() >= AVX_512_LANES) {
            loadOperator(code, "L2D");
            code.push(0);
            code.invokeVirtual(LONGS, method("convert", VECTOR, unit.typeOfOperator("L2D"), INT_TYPE));
            code.checkCast(DOUBLES);
            return;
        }
        applyToLongs(code, "LSHR", Integer.SIZE);
        applyToLongs(code, "XOR", Double.doubleToLongBits(0x1p84 + 0x1p63));
        reinterpret(code);
        code.push(0x1p84 + 0x1p63 + 0x1p52);
        code.invokeVirtual(DOUBLES, method("sub", DOUBLES, DOUBLE_TYPE));
        loadOperand(code, step, 0);
        applyToLongs(code, "AND", 0xFFFF_FFFFL);
        applyToLongs(code, "OR", Double.doubleToLongBits(0x1p52));
        reinterpret(code);
        code.invokeVirtual(DOUBLES, method("add", DOUBLES, VECTOR));
    }

    private void applyToLongs(GeneratorAdapter code, String operator, long operand) {
        loadOperator(code, operator);
        code.push(operand);
        code.invokeVirtual(LONGS, method("lanewise", LONGS, BINARY, LONG_TYPE));
    }

    final void loadOperator(GeneratorAdapter code, String name) {
        code.getStatic(OPERATORS, name, unit.typeOfOperator(name));
    }

    private static void loadSpecies(GeneratorAdapter code, Type vector) {
        code.getStatic(vector, "SPECIES_PREFERRED", SPECIES);
    }

    private static void reinterpret(GeneratorAdapter code) {
        code.invokeVirtual(LONGS, method("reinterpretAsDoubles", DOUBLES));
    }

    static Method method(String name, Type result, Type... parameters) {
        return new Method(name, result, parameters);
    }
}
