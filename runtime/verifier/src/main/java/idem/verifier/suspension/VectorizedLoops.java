package idem.verifier.suspension;

import idem.verifier.classes.Method;
import idem.verifier.rewrite.LoopVerdict;
import idem.verifier.rewrite.LoopVerdict.Scalar;
import idem.verifier.rewrite.SumLoop;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/**
 * Chooses the counted loops in which a kernel may take the turns between two polls. Such a loop polls at the same values
 * of its counter as without a kernel, and saves the same frame, so nothing shows whether a kernel ran or how wide it was.
 */
final class VectorizedLoops {
    /** These keep the calls of kernels from taking a method over the JVM's limit. */
    private static final int MOST_INSTRUCTIONS = 3000;

    private static final int MOST_LOOPS = 16;

    private final CallGraph graph;
    private final Map<AbstractInsnNode, LoopVerdict> byJumpBack = new HashMap<>();

    /** It must see the methods before any is rewritten. */
    VectorizedLoops(CallGraph graph, Map<ProgramMethod, Loops.Checks> checks) {
        this.graph = graph;
        checks.forEach((method, own) -> own.counters()
                .forEach((back, counter) -> byJumpBack.put(back, judge(method, own, (JumpInsnNode) back, counter))));
    }

    @Nullable
    SumLoop endingAt(AbstractInsnNode jumpBack) {
        return byJumpBack.get(jumpBack) instanceof SumLoop sum ? sum : null;
    }

    /** {@return every loop of the program, by class and then in the order of its code} */
    List<LoopReport> report() {
        List<LoopReport> report = new ArrayList<>();
        for (ProgramMethod method : graph.methods()) {
            Map<AbstractInsnNode, LoopVerdict> byHead = new HashMap<>();
            var loops = new Loops(method.code);
            for (JumpInsnNode back : loops.jumpsBack()) {
                byHead.put(
                        Instructions.executable(back.label),
                        byJumpBack.getOrDefault(back, new Scalar(loops.whyNotCounted(back))));
            }
            var named = new Method(method.owner, method.code);
            byHead.entrySet().stream()
                    .sorted(Map.Entry.comparingByKey(Comparator.comparingInt(method.code.instructions::indexOf)))
                    .forEach(loop -> report.add(
                            new LoopReport(named.toString(), named.location(loop.getKey()), loop.getValue())));
        }
        return report;
    }

    private LoopVerdict judge(ProgramMethod method, Loops.Checks own, JumpInsnNode back, Loops.Counter counter) {
        if (method.isInitializer()) {
            return new Scalar("it is in a constructor or an initializer");
        } else if (method.code.instructions.size() > MOST_INSTRUCTIONS
                || own.counters().size() > MOST_LOOPS) {
            return new Scalar("its method is too long");
        } else if (counter.step() != 1) {
            return new Scalar("its counter does not rise by 1");
        } else if (own.polls().contains(Instructions.executable(back.label))) {
            return new Scalar("it is the very start of an outer loop or of a recursive method");
        }
        return SumLoop.judge(new Method(method.owner, method.code), back, this::target);
    }

    private @Nullable Method target(MethodInsnNode call) {
        ProgramMethod called = graph.declared(call);
        if (called == null || called.isInitializer()) {
            return null;
        }
        boolean isOnlyTarget = call.getOpcode() == Opcodes.INVOKESTATIC
                || (call.getOpcode() == Opcodes.INVOKEVIRTUAL
                        && graph.targets(call).size() == 1);
        return isOnlyTarget ? new Method(called.owner, called.code) : null;
    }
}
