package idem.verifier.rewrite;

import idem.verifier.runtime.kernel.Operation;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.analysis.Frame;

/**
 * A conditional jump in a kernel. Every lane computes both ways, and then keeps the values of one.
 *
 * @param jumpsIf the value of the condition for which the jump is taken
 */
record Branch(Symbol condition, boolean jumpsIf, KernelSteps steps) {
    static boolean isComparison(AbstractInsnNode instruction) {
        return instruction.getOpcode() >= Opcodes.LCMP && instruction.getOpcode() <= Opcodes.DCMPG;
    }

    /**
     * Pops the operands of a jump, or those of the comparison in front of it, which has not been run.
     *
     * @return null unless they are ints, longs or doubles
     */
    static @Nullable Branch pop(JumpInsnNode jump, Frame<Symbol> frame, KernelSteps steps) {
        int opcode = jump.getOpcode();
        if (opcode > Opcodes.IF_ICMPLE) {
            return null;
        }
        boolean ofTwoInts = opcode >= Opcodes.IF_ICMPEQ;
        int test = ofTwoInts ? opcode - Opcodes.IF_ICMPEQ + Opcodes.IFEQ : opcode;
        Symbol right = ofTwoInts || isComparison(jump.getPrevious()) ? frame.pop() : steps.intConstant(0);
        Symbol left = frame.pop();
        if (left.is(Type.INT_TYPE) && right.is(Type.INT_TYPE)) {
            return ofLongs(test, steps.widen(left), steps.widen(right), steps);
        } else if (left.is(Type.LONG_TYPE) && right.is(Type.LONG_TYPE)) {
            return ofLongs(test, left, right, steps);
        } else if (left.is(Type.DOUBLE_TYPE) && right.is(Type.DOUBLE_TYPE)) {
            return ofDoubles(test, jump.getPrevious().getOpcode() == Opcodes.DCMPG, left, right, steps);
        }
        return null;
    }

    /** {@return a label that both ways from a jump come to, or null if one may return first} All jumps must be forwards. */
    static @Nullable AbstractInsnNode joinOf(JumpInsnNode jump, InsnList code) {
        AbstractInsnNode join = jump.label;
        for (AbstractInsnNode at = jump; !at.equals(join); at = at.getNext()) {
            if (at.getOpcode() >= Opcodes.IRETURN && at.getOpcode() <= Opcodes.RETURN) {
                return null;
            } else if (at instanceof JumpInsnNode later && code.indexOf(later.label) > code.indexOf(join)) {
                join = later.label;
            }
        }
        return join;
    }

    Symbol select(Symbol jumped, Symbol fellThrough) {
        return jumpsIf ? steps.select(condition, jumped, fellThrough) : steps.select(condition, fellThrough, jumped);
    }

    /** Makes {@code fellThrough} the frame at the join. */
    void merge(Frame<Symbol> jumped, Frame<Symbol> fellThrough) {
        for (int slot = 0; slot < jumped.getLocals(); slot++) {
            fellThrough.setLocal(slot, select(jumped.getLocal(slot), fellThrough.getLocal(slot)));
        }
        for (int depth = 0; depth < jumped.getStackSize(); depth++) {
            fellThrough.setStack(depth, select(jumped.getStack(depth), fellThrough.getStack(depth)));
        }
    }

    private static Branch ofLongs(int test, Symbol left, Symbol right, KernelSteps steps) {
        return switch (test) {
            case Opcodes.IFEQ, Opcodes.IFNE ->
                new Branch(steps.add(Operation.EQUAL_LONGS, left, right), test == Opcodes.IFEQ, steps);
            case Opcodes.IFLT, Opcodes.IFGE ->
                new Branch(steps.add(Operation.LESS_LONG, left, right), test == Opcodes.IFLT, steps);
            default -> new Branch(steps.add(Operation.LESS_LONG, right, left), test == Opcodes.IFGT, steps);
        };
    }

    /** Each condition is false of a NaN, so it must be the one that leaves out the side on which the JVM counts NaNs. */
    private static Branch ofDoubles(int test, boolean nanIsGreater, Symbol left, Symbol right, KernelSteps steps) {
        return switch (test) {
            case Opcodes.IFEQ, Opcodes.IFNE ->
                new Branch(steps.add(Operation.EQUAL_DOUBLES, left, right), test == Opcodes.IFEQ, steps);
            case Opcodes.IFLT, Opcodes.IFGE ->
                nanIsGreater
                        ? new Branch(steps.add(Operation.LESS_DOUBLE, left, right), test == Opcodes.IFLT, steps)
                        : new Branch(steps.add(Operation.AT_MOST_DOUBLE, right, left), test == Opcodes.IFGE, steps);
            default ->
                nanIsGreater
                        ? new Branch(steps.add(Operation.AT_MOST_DOUBLE, left, right), test == Opcodes.IFLE, steps)
                        : new Branch(steps.add(Operation.LESS_DOUBLE, right, left), test == Opcodes.IFGT, steps);
        };
    }
}
