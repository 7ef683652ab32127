package idem.verifier.suspension;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.VarInsnNode;

/**
 * Finds where a method's loops must poll. Every cycle has an edge that leads backwards, and each such edge gets a poll at
 * its target, except in an innermost loop of this shape with only brief instructions in it:
 *
 * <pre>
 * head: if (i &gt;= anything) goto out;  ...no other change to i...  i++;  goto head;
 * </pre>
 *
 * That ends within 2^32 turns even if the bound moves, since {@code i} rises and can never wrap. So does its mirror
 * image. With {@code i <= n} or a longer step, it does unless the bound is next to the end of {@code int}'s range. There
 * the bound passes through {@code Strand.watchBound}, a test that the JIT lifts out of the loop.
 */
final class Loops {
    private record BackEdge(int from, int to) {}

    /**
     * The test that ends a counted loop.
     *
     * @param overshoot how far past the bound the counter can get, if that might wrap it; otherwise 0
     */
    record Exit(JumpInsnNode test, int overshoot) {
        void watchBound(InsnList code) {
            code.insertBefore(test, new LdcInsnNode(overshoot));
            code.insertBefore(
                    test, new MethodInsnNode(Opcodes.INVOKESTATIC, Instructions.STRAND, "watchBound", "(II)I"));
        }
    }

    /**
     * @param polls the instructions that need a poll in front of them
     * @param watched the exits whose bounds must be watched
     */
    record Checks(Set<AbstractInsnNode> polls, List<Exit> watched) {}

    private final InsnList code;
    private final List<BackEdge> edges = new ArrayList<>();

    Loops(MethodNode method) {
        code = method.instructions;
        for (AbstractInsnNode instruction : code) {
            for (LabelNode target : Instructions.jumpTargets(instruction)) {
                if (code.indexOf(target) < code.indexOf(instruction)) {
                    edges.add(new BackEdge(code.indexOf(instruction), code.indexOf(target)));
                }
            }
        }
        method.tryCatchBlocks.forEach(this::addThrowingEdge);
    }

    boolean any() {
        return !edges.isEmpty();
    }

    /** @param brief whether an instruction surely ends soon, without a send or a suspension */
    Checks checks(Predicate<AbstractInsnNode> brief) {
        var checks = new Checks(new HashSet<>(), new ArrayList<>());
        for (BackEdge edge : edges) {
            Exit exit = isInnermost(edge) ? countedExit(edge, brief) : null;
            if (exit == null) {
                checks.polls().add(Instructions.executable(code.get(edge.to())));
            } else if (exit.overshoot() != 0) {
                checks.watched().add(exit);
            }
        }
        return checks;
    }

    /** javac lets a {@code finally} handler cover its own first instructions. Those can't throw, so that is no loop. */
    private void addThrowingEdge(TryCatchBlockNode block) {
        int handler = code.indexOf(block.handler);
        for (int at = code.indexOf(block.end) - 1; at >= Math.max(handler, code.indexOf(block.start)); at--) {
            AbstractInsnNode covered = code.get(at);
            if (covered.getOpcode() >= 0
                    && covered.getOpcode() != Opcodes.MONITOREXIT
                    && !(covered instanceof VarInsnNode)) {
                edges.add(new BackEdge(at, handler));
                return;
            }
        }
    }

    private boolean isInnermost(BackEdge loop) {
        return edges.stream()
                .allMatch(other -> other.equals(loop) || other.from() < loop.to() || other.from() > loop.from());
    }

    private @Nullable Exit countedExit(BackEdge loop, Predicate<AbstractInsnNode> brief) {
        AbstractInsnNode back = code.get(loop.from());
        // A label between the step and the jump would let some path skip the step.
        if (back.getOpcode() != Opcodes.GOTO
                || !(back.getPrevious() instanceof IincInsnNode step)
                || !(Instructions.executable(code.get(loop.to())) instanceof VarInsnNode counter)
                || counter.getOpcode() != Opcodes.ILOAD
                || counter.var != step.var) {
            return null;
        }
        for (int at = loop.to(); at < loop.from() - 1; at++) {
            if (changes(code.get(at), step.var) || !brief.test(code.get(at))) {
                return null;
            }
        }
        return exitOf(counter, step.incr, loop);
    }

    /** Follows the bound's expression, counting the operands above the counter, to the test that compares the two. */
    private @Nullable Exit exitOf(VarInsnNode counter, int step, BackEdge loop) {
        int above = 0;
        AbstractInsnNode next = Instructions.executable(counter.getNext());
        for (; !(next instanceof JumpInsnNode); next = Instructions.executable(next.getNext())) {
            int taken = operandsOf(next);
            if (taken < 0 || taken > above) {
                return null;
            }
            above += 1 - taken;
        }
        var test = (JumpInsnNode) next;
        if (code.indexOf(test.label) <= loop.from()) {
            return null;
        }
        boolean rises = above == 1 && step > 0;
        boolean falls = above == 1 && step < 0;
        return switch (test.getOpcode()) {
            case Opcodes.IF_ICMPGE -> rises ? new Exit(test, step - 1) : null;
            case Opcodes.IF_ICMPGT -> rises ? new Exit(test, step) : null;
            case Opcodes.IF_ICMPLE -> falls ? new Exit(test, step + 1) : null;
            case Opcodes.IF_ICMPLT -> falls ? new Exit(test, step) : null;
            case Opcodes.IFLT, Opcodes.IFLE -> above == 0 && step < 0 ? new Exit(test, 0) : null;
            default -> null;
        };
    }

    /** {@return how many operands the instruction turns into one, or -1 if it is not usual in a bound} */
    private static int operandsOf(AbstractInsnNode instruction) {
        int opcode = instruction.getOpcode();
        if (instruction instanceof MethodInsnNode call && !call.desc.endsWith(")V")) {
            return Type.getArgumentCount(call.desc) + (opcode == Opcodes.INVOKESTATIC ? 0 : 1);
        }
        return switch (opcode) {
            case Opcodes.GETSTATIC -> 0;
            case Opcodes.GETFIELD, Opcodes.ARRAYLENGTH -> 1;
            case Opcodes.IALOAD, Opcodes.AALOAD, Opcodes.IADD, Opcodes.ISUB, Opcodes.IMUL, Opcodes.IDIV -> 2;
            default -> opcode >= Opcodes.ICONST_M1 && opcode <= Opcodes.ALOAD ? 0 : -1;
        };
    }

    private static boolean changes(AbstractInsnNode instruction, int slot) {
        return switch (instruction) {
            case IincInsnNode step -> step.var == slot;
            case VarInsnNode access -> access.getOpcode() == Opcodes.ISTORE && access.var == slot;
            default -> false;
        };
    }
}
