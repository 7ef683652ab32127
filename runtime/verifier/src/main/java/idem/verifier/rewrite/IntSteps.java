package idem.verifier.rewrite;

import static idem.verifier.rewrite.KernelSteps.asInt;

import idem.verifier.runtime.kernel.Operation;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Does arithmetic on ints with steps on longs, so that all of a kernel's vectors have the same number of lanes. */
record IntSteps(KernelSteps steps) {
    private static final long LOW_HALF = 0xFFFF_FFFFL;

    /** {@return the instruction's result, or null if it is not arithmetic on ints that a kernel can do} */
    @Nullable
    Symbol apply(AbstractInsnNode instruction, List<? extends Symbol> operands) {
        if (instruction.getOpcode() == Opcodes.L2I && operands.getFirst().is(Type.LONG_TYPE)) {
            return cut(operands.getFirst(), Integer.SIZE);
        } else if (operands.isEmpty() || !operands.stream().allMatch(operand -> operand.is(Type.INT_TYPE))) {
            return null;
        }
        Symbol first = steps.widen(operands.getFirst());
        Symbol second = operands.getLast();
        return switch (instruction.getOpcode()) {
            case Opcodes.I2L -> first;
            case Opcodes.I2D -> steps.add(Operation.LONG_TO_DOUBLE, first);
            case Opcodes.I2B -> cut(first, Byte.SIZE);
            case Opcodes.I2S -> cut(first, Short.SIZE);
            case Opcodes.I2C -> asInt(steps.add(Operation.AND, first, steps.longConstant(Character.MAX_VALUE)));
            case Opcodes.INEG -> cut(steps.add(Operation.NEGATE_LONG, first), Integer.SIZE);
            case Opcodes.IINC ->
                wrapping(Operation.ADD_LONGS, first, steps.intConstant(((IincInsnNode) instruction).incr));
            case Opcodes.IADD -> wrapping(Operation.ADD_LONGS, first, second);
            case Opcodes.ISUB -> wrapping(Operation.SUBTRACT_LONGS, first, second);
            case Opcodes.IMUL -> wrapping(Operation.MULTIPLY_LONGS, first, second);
            case Opcodes.IAND -> inRange(Operation.AND, first, second);
            case Opcodes.IOR -> inRange(Operation.OR, first, second);
            case Opcodes.IXOR -> inRange(Operation.XOR, first, second);
            case Opcodes.ISHL, Opcodes.ISHR, Opcodes.IUSHR -> shift(instruction.getOpcode(), first, second);
            case Opcodes.INVOKESTATIC -> call((MethodInsnNode) instruction, first, second);
            default -> null;
        };
    }

    private @Nullable Symbol call(MethodInsnNode call, Symbol first, Symbol second) {
        return switch (call.owner + "." + call.name + call.desc) {
            case "java/lang/Math.min(II)I" -> inRange(Operation.MIN_OF_LONGS, first, second);
            case "java/lang/Math.max(II)I" -> inRange(Operation.MAX_OF_LONGS, first, second);
            default -> null;
        };
    }

    private @Nullable Symbol shift(int opcode, Symbol value, Symbol count) {
        OptionalInt literal = steps.literalInt(count);
        if (literal.isEmpty()) {
            return null;
        }
        Symbol bits = steps.intConstant(literal.getAsInt() & (Integer.SIZE - 1));
        return switch (opcode) {
            case Opcodes.ISHR -> asInt(steps.add(Operation.SHIFT_RIGHT, value, bits));
            case Opcodes.ISHL -> cut(steps.add(Operation.SHIFT_LEFT, value, bits), Integer.SIZE);
            default -> {
                Symbol unsigned = steps.add(Operation.AND, value, steps.longConstant(LOW_HALF));
                yield cut(steps.add(Operation.SHIFT_RIGHT_UNSIGNED, unsigned, bits), Integer.SIZE);
            }
        };
    }

    private Symbol inRange(Operation operation, Symbol first, Symbol second) {
        return asInt(steps.add(operation, first, steps.widen(second)));
    }

    private Symbol wrapping(Operation operation, Symbol first, Symbol second) {
        return cut(steps.add(operation, first, steps.widen(second)), Integer.SIZE);
    }

    /** Keeps a long's low bits, and extends their sign. */
    private Symbol cut(Symbol value, int bits) {
        Symbol rest = steps.intConstant(Long.SIZE - bits);
        return asInt(steps.add(Operation.SHIFT_RIGHT, steps.add(Operation.SHIFT_LEFT, value, rest), rest));
    }
}
