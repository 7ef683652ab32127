package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import java.util.HashSet;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Finds the tests by which C2 might count a method's loops, for {@link OpaqueOperands}. A test of longs is its {@code lcmp}. */
final class LoopTests {
    private final InsnList code;
    private final Set<AbstractInsnNode> usual = new HashSet<>();
    private final Set<AbstractInsnNode> unusual = new HashSet<>();

    LoopTests(InsnList code) {
        this.code = code;
        for (AbstractInsnNode instruction : code) {
            if (instruction instanceof JumpInsnNode back && code.indexOf(back.label) < code.indexOf(back)) {
                survey(back);
            }
        }
    }

    /** {@return whether this is the first comparison by order that leaves a loop, as in {@code for (...; i < n; ...)}} */
    boolean isUsual(AbstractInsnNode test) {
        return usual.contains(test);
    }

    /**
     * {@return whether this is in a loop, and may test a counter for equality, or is the test of a {@code do} loop} A
     * division tests its divisor for equality with zero.
     */
    boolean isUnusual(AbstractInsnNode test) {
        return unusual.contains(test);
    }

    private void survey(JumpInsnNode back) {
        Set<Integer> changed = new HashSet<>();
        for (AbstractInsnNode at = back.label; !at.equals(back); at = at.getNext()) {
            if (at instanceof IincInsnNode step) {
                changed.add(step.var);
            } else if (at.getOpcode() == Opcodes.ISTORE || at.getOpcode() == Opcodes.LSTORE) {
                changed.add(((VarInsnNode) at).var);
            }
        }
        boolean hasUsualTest = false;
        for (AbstractInsnNode at = back.label; !at.equals(back); at = at.getNext()) {
            if (mayTestForEquality(at, changed)) {
                unusual.add(testOf(at));
            } else if (!hasUsualTest
                    && comparesTwo(at)
                    && code.indexOf(((JumpInsnNode) at).label) > code.indexOf(back)) {
                hasUsualTest = true;
                usual.add(testOf(at));
            }
        }
        if (comparesTwo(back) || (comparesWithZero(back) && mayBeCounter(back.getPrevious(), changed))) {
            unusual.add(testOf(back));
        }
    }

    private static boolean mayTestForEquality(AbstractInsnNode instruction, Set<Integer> changed) {
        return switch (instruction.getOpcode()) {
            case Opcodes.IF_ICMPEQ, Opcodes.IF_ICMPNE -> true;
            case Opcodes.IFEQ, Opcodes.IFNE ->
                comparesTwo(instruction) || mayBeCounter(instruction.getPrevious(), changed);
            case Opcodes.IDIV, Opcodes.IREM, Opcodes.LDIV, Opcodes.LREM, Opcodes.TABLESWITCH, Opcodes.LOOKUPSWITCH ->
                mayBeCounter(instruction.getPrevious(), changed);
            default -> false;
        };
    }

    /** A method of the program's may be a test of the counter, once it is inlined. */
    private static boolean mayBeCounter(AbstractInsnNode producer, Set<Integer> changed) {
        return switch (producer) {
            case VarInsnNode local -> changed.contains(local.var);
            // As in i-- != 0.
            case IincInsnNode _ -> true;
            case MethodInsnNode call -> call.desc.endsWith(")Z") && !Hierarchy.isPlatform(call.owner);
            default ->
                Set.of(Opcodes.IADD, Opcodes.ISUB, Opcodes.LADD, Opcodes.LSUB).contains(producer.getOpcode());
        };
    }

    private static boolean comparesWithZero(AbstractInsnNode jump) {
        return jump.getOpcode() >= Opcodes.IFEQ && jump.getOpcode() <= Opcodes.IFLE;
    }

    static boolean comparesInts(AbstractInsnNode jump) {
        return jump.getOpcode() >= Opcodes.IF_ICMPEQ && jump.getOpcode() <= Opcodes.IF_ICMPLE;
    }

    private static boolean comparesLongs(AbstractInsnNode jump) {
        return comparesWithZero(jump) && jump.getPrevious().getOpcode() == Opcodes.LCMP;
    }

    private static boolean comparesTwo(AbstractInsnNode jump) {
        return comparesInts(jump) || comparesLongs(jump);
    }

    private static AbstractInsnNode testOf(AbstractInsnNode instruction) {
        return comparesLongs(instruction) ? instruction.getPrevious() : instruction;
    }
}
