package idem.verifier.runtime.kernel;

import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * All that a kernel can do. Each has one exact result, apart from which NaN it is, and none can tell NaNs apart or see
 * another lane. Each also has instructions in AVX2, since one that had none would make the whole loop allocate vectors.
 */
public enum Operation {
    INT_CONSTANT("()I"),
    LONG_CONSTANT("()J"),
    DOUBLE_CONSTANT("()D"),
    LANE("()J"),
    LOAD_LONG("([J)J", Opcodes.LALOAD, ""),
    LOAD_DOUBLE("([D)D", Opcodes.DALOAD, ""),
    STORE_LONG("([JJ)V", Opcodes.LASTORE, ""),
    STORE_DOUBLE("([DD)V", Opcodes.DASTORE, ""),
    INT_TO_LONG("(I)J", Opcodes.I2L, ""),
    LONG_TO_DOUBLE("(J)D", Opcodes.L2D, ""),
    BITS_TO_DOUBLE("(J)D", "java/lang/Double", "longBitsToDouble", ""),
    ADD_LONGS("(JJ)J", Opcodes.LADD, "ADD"),
    SUBTRACT_LONGS("(JJ)J", Opcodes.LSUB, "SUB"),
    MULTIPLY_LONGS("(JJ)J", Opcodes.LMUL, "MUL"),
    NEGATE_LONG("(J)J", Opcodes.LNEG, "NEG"),
    AND("(JJ)J", Opcodes.LAND, "AND"),
    OR("(JJ)J", Opcodes.LOR, "OR"),
    XOR("(JJ)J", Opcodes.LXOR, "XOR"),
    SHIFT_LEFT("(JI)J", Opcodes.LSHL, "LSHL"),
    SHIFT_RIGHT("(JI)J", Opcodes.LSHR, "ASHR"),
    SHIFT_RIGHT_UNSIGNED("(JI)J", Opcodes.LUSHR, "LSHR"),
    MIN_OF_LONGS("(JJ)J", "java/lang/Math", "min", "MIN"),
    MAX_OF_LONGS("(JJ)J", "java/lang/Math", "max", "MAX"),
    ADD_DOUBLES("(DD)D", Opcodes.DADD, "ADD"),
    SUBTRACT_DOUBLES("(DD)D", Opcodes.DSUB, "SUB"),
    MULTIPLY_DOUBLES("(DD)D", Opcodes.DMUL, "MUL"),
    DIVIDE_DOUBLES("(DD)D", Opcodes.DDIV, "DIV"),
    NEGATE_DOUBLE("(D)D", Opcodes.DNEG, "NEG"),
    MIN_OF_DOUBLES("(DD)D", "java/lang/Math", "min", "MIN"),
    MAX_OF_DOUBLES("(DD)D", "java/lang/Math", "max", "MAX"),
    ABS("(D)D", "java/lang/Math", "abs", "ABS"),
    SQRT("(D)D", "java/lang/Math", "sqrt", "SQRT"),
    EQUAL_LONGS("(JJ)Z", Opcodes.NOP, "EQ"),
    LESS_LONG("(JJ)Z", Opcodes.NOP, "LT"),
    EQUAL_DOUBLES("(DD)Z", Opcodes.NOP, "EQ"),
    LESS_DOUBLE("(DD)Z", Opcodes.NOP, "LT"),
    AT_MOST_DOUBLE("(DD)Z", Opcodes.NOP, "LE"),
    SELECT_LONG("(ZJJ)J", Opcodes.NOP, ""),
    SELECT_DOUBLE("(ZDD)D", Opcodes.NOP, "");

    /** The name of its field in {@code VectorOperators}, or nothing if it takes other code. */
    final String vectorOperator;

    private final String descriptor;
    private final int opcode;
    private final String owner;
    private final String method;

    Operation(String descriptor) {
        this(descriptor, Opcodes.LDC, "");
    }

    Operation(String descriptor, int opcode, String vectorOperator) {
        this(descriptor, opcode, "", "", vectorOperator);
    }

    Operation(String descriptor, String owner, String method, String vectorOperator) {
        this(descriptor, Opcodes.INVOKESTATIC, owner, method, vectorOperator);
    }

    Operation(String descriptor, int opcode, String owner, String method, String vectorOperator) {
        this.descriptor = descriptor;
        this.opcode = opcode;
        this.owner = owner;
        this.method = method;
        this.vectorOperator = vectorOperator;
    }

    /** {@return whether {@code instruction} does this to one lane} */
    public boolean matches(AbstractInsnNode instruction) {
        return instruction.getOpcode() == opcode
                && (!(instruction instanceof MethodInsnNode call)
                        || (call.owner.equals(owner) && call.name.equals(method) && call.desc.equals(descriptor)));
    }

    public Type[] operands() {
        return Type.getArgumentTypes(descriptor);
    }

    public Type result() {
        return Type.getReturnType(descriptor);
    }

    boolean isCondition() {
        return result().equals(Type.BOOLEAN_TYPE);
    }

    /** {@return whether it gives its second operand where the first holds, and elsewhere its third} */
    boolean isSelection() {
        return this == SELECT_LONG || this == SELECT_DOUBLE;
    }

    AbstractInsnNode scalarInstruction() {
        return method.isEmpty() ? new InsnNode(opcode) : new MethodInsnNode(opcode, owner, method, descriptor);
    }
}
