package idem.verifier.suspension;

import idem.verifier.classes.Method;
import idem.verifier.rewrite.SumLoop;
import java.util.HashMap;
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
    private final Map<AbstractInsnNode, SumLoop> byJumpBack = new HashMap<>();

    VectorizedLoops(CallGraph graph, Map<ProgramMethod, Loops.Checks> checks) {
        this.graph = graph;
        checks.forEach(this::search);
    }

    @Nullable
    SumLoop endingAt(AbstractInsnNode jumpBack) {
        return byJumpBack.get(jumpBack);
    }

    private void search(ProgramMethod method, Loops.Checks checks) {
        if (method.isInitializer()
                || method.code.instructions.size() > MOST_INSTRUCTIONS
                || checks.counters().size() > MOST_LOOPS) {
            return;
        }
        checks.counters().forEach((poll, counter) -> {
            var back = (JumpInsnNode) poll;
            // A poll for an outer loop or a recursion may be at the same head, and then happens in every turn.
            if (counter.step() == 1 && !checks.polls().contains(Instructions.executable(back.label))) {
                if (SumLoop.judge(new Method(method.owner, method.code), back, this::target) instanceof SumLoop sum) {
                    byJumpBack.put(back, sum);
                }
            }
        });
    }

    private @Nullable Method target(MethodInsnNode call) {
        ProgramMethod called = graph.declared(call);
        if (called == null || called.isInitializer()) {
            return null;
        }
        boolean isOnlyTarget = call.getOpcode() == Opcodes.INVOKESTATIC
                || (call.getOpcode() == Opcodes.INVOKEVIRTUAL && graph.targets(call).size() == 1);
        return isOnlyTarget ? new Method(called.owner, called.code) : null;
    }
}
