package idem.verifier.suspension;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.IincInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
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
 * head: if (anything) goto out;  ...no other change to i...  i++;  goto head;
 * </pre>
 *
 * with any step. A poll in each of its turns would cost more than the turn, so its {@link Counter}
 * chooses a few.
 */
final class Loops {
    private record BackEdge(int from, int to) {}

    /** A loop's counter. The loop polls once in each stretch of the counter's range, so most loops never do. */
    record Counter(int slot, int step) {
        private static final int STRETCH = 1 << 18;

        /** {@return code that jumps unless this turn polls} Loops tend to begin near 0, so that is far from a poll. */
        InsnList skipUnlessDue(LabelNode skip) {
            var code = new InsnList();
            code.add(new VarInsnNode(Opcodes.ILOAD, slot));
            code.add(new LdcInsnNode(STRETCH / 2));
            code.add(new InsnNode(Opcodes.IADD));
            code.add(new LdcInsnNode(STRETCH - 1));
            code.add(new InsnNode(Opcodes.IAND));
            code.add(new LdcInsnNode(Math.abs(step)));
            code.add(new JumpInsnNode(Opcodes.IF_ICMPGE, skip));
            return code;
        }
    }

    /**
     * @param polls the instructions that need a poll in front of them
     * @param counters for those of them that poll only in some turns
     */
    record Checks(Set<AbstractInsnNode> polls, Map<AbstractInsnNode, Counter> counters) {}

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
        var checks = new Checks(new HashSet<>(), new HashMap<>());
        for (BackEdge edge : edges) {
            if (isInnermost(edge) && isStepped(edge, brief)) {
                // The JIT knows a counted loop by the test at its head, so this poll is in front of the jump back.
                AbstractInsnNode back = code.get(edge.from());
                var step = (IincInsnNode) back.getPrevious();
                checks.polls().add(back);
                checks.counters().put(back, new Counter(step.var, step.incr));
            } else {
                checks.polls().add(Instructions.executable(code.get(edge.to())));
            }
        }
        return checks;
    }

    /** {@return whether a loop begins by comparing with a bound the counter that it ends by stepping} */
    boolean isCounted(JumpInsnNode back) {
        return back.getPrevious() instanceof IincInsnNode step
                && Instructions.executable(back.label) instanceof VarInsnNode counter
                && counter.getOpcode() == Opcodes.ILOAD
                && counter.var == step.var
                && hasExit(counter, step.incr, new BackEdge(code.indexOf(back), code.indexOf(back.label)));
    }

    /** {@return those that close a loop} The guard of a handler jumps back too, but only once. */
    List<JumpInsnNode> jumpsBack() {
        return edges.stream()
                .map(edge -> code.get(edge.from()))
                .filter(JumpInsnNode.class::isInstance)
                .map(JumpInsnNode.class::cast)
                .filter(jump -> code.indexOf(jump.label) < code.indexOf(jump) && isReachedFromItsTarget(jump))
                .toList();
    }

    /** {@return the code with which a loop loads a counter and the bound that it must stay under, if that calls nothing} */
    List<AbstractInsnNode> rangeOf(JumpInsnNode back) {
        List<AbstractInsnNode> range = new ArrayList<>();
        int operands = 0;
        AbstractInsnNode at = Instructions.executable(back.label);
        for (; !(at instanceof MethodInsnNode) && operandsOf(at) >= 0; at = at.getNext()) {
            operands += 1 - operandsOf(at);
            range.add(at);
        }
        boolean mirrored = at.getOpcode() == Opcodes.SWAP;
        Set<Integer> exits = mirrored ? Set.of(Opcodes.IF_ICMPLT) : Set.of(Opcodes.IF_ICMPGE, Opcodes.IF_ICMPGT);
        boolean isExit = (mirrored ? at.getNext() : at) instanceof JumpInsnNode test
                && exits.contains(test.getOpcode())
                && code.indexOf(test.label) > code.indexOf(back);
        return isExit && operands == 2 ? range : List.of();
    }

    private static boolean isReachedFromItsTarget(JumpInsnNode jump) {
        Set<AbstractInsnNode> seen = new HashSet<>();
        List<AbstractInsnNode> pending = new ArrayList<>(List.of(jump.label));
        while (!pending.isEmpty()) {
            AbstractInsnNode at = pending.removeLast();
            if (seen.add(at)) {
                pending.addAll(Instructions.jumpTargets(at));
                if (Instructions.fallsThrough(at) && at.getNext() != null) {
                    pending.add(at.getNext());
                }
            }
        }
        return seen.contains(jump);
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

    private boolean isStepped(BackEdge loop, Predicate<AbstractInsnNode> brief) {
        AbstractInsnNode back = code.get(loop.from());
        // A label between the step and the jump would let some path skip the step.
        if (back.getOpcode() != Opcodes.GOTO || !(back.getPrevious() instanceof IincInsnNode step) || step.incr == 0) {
            return false;
        }
        for (int at = loop.to(); at < loop.from() - 1; at++) {
            if (changes(code.get(at), step.var) || !brief.test(code.get(at))) {
                return false;
            }
        }
        AbstractInsnNode first = code.get(loop.to());
        while (!(first instanceof JumpInsnNode test)) {
            first = first.getNext();
        }
        return code.indexOf(test.label) > loop.from();
    }

    /** Follows the bound's expression, counting the operands above the counter, to the test that compares the two. */
    private boolean hasExit(VarInsnNode counter, int step, BackEdge loop) {
        int above = 0;
        AbstractInsnNode next = Instructions.executable(counter.getNext());
        boolean mirrored = false;
        for (; !(next instanceof JumpInsnNode); next = Instructions.executable(next.getNext())) {
            if (next.getOpcode() == Opcodes.SWAP && next.getNext() instanceof JumpInsnNode) {
                mirrored = true;
                continue;
            }
            int taken = operandsOf(next);
            if (taken < 0 || taken > above) {
                return false;
            }
            above += 1 - taken;
        }
        var test = (JumpInsnNode) next;
        if (code.indexOf(test.label) <= loop.from()) {
            return false;
        }
        int rise = mirrored ? -step : step;
        return switch (test.getOpcode()) {
            case Opcodes.IF_ICMPGE, Opcodes.IF_ICMPGT -> above == 1 && rise > 0;
            case Opcodes.IF_ICMPLE, Opcodes.IF_ICMPLT -> above == 1 && rise < 0;
            case Opcodes.IFLT, Opcodes.IFLE -> above == 0 && step < 0 && !mirrored;
            default -> false;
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
