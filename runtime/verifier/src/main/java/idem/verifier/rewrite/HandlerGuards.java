package idem.verifier.rewrite;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.JumpInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Passes each caught exception through {@link idem.verifier.runtime.Exceptions#caught}. The guards go after the end of
 * the method, outside every try block, because a compiler's {@code finally} handler may protect its own first
 * instruction, and would catch what its guard rethrows for ever.
 */
final class HandlerGuards {
    private HandlerGuards() {}

    /** @param mayProbe whether the method is of a library whose initializers are known to catch only in order to probe */
    static void addTo(MethodNode method, boolean mayProbe) {
        Map<LabelNode, LabelNode> guards = new HashMap<>();
        for (TryCatchBlockNode block : method.tryCatchBlocks) {
            FrameNode frame = frameAt(block.handler);
            String check = mayProbe || FailedInitializers.keepsFailure(block) ? "caughtByProbe" : "caught";
            // Class files before Java 6 have no frames, so each of their blocks has a guard for its own type.
            block.handler = frame == null
                    ? guard(method, block, null, check)
                    : guards.computeIfAbsent(block.handler, _ -> guard(method, block, frame, check));
        }
        // The block that keeps an initializer's failure is its last, and must also get what the other guards rethrow.
        List<TryCatchBlockNode> blocks = method.tryCatchBlocks;
        if (blocks.size() > 1 && FailedInitializers.keepsFailure(blocks.getLast())) {
            TryCatchBlockNode keeper = blocks.getLast();
            blocks.add(new TryCatchBlockNode(blocks.getFirst().handler, keeper.handler, keeper.handler, keeper.type));
        }
    }

    private static LabelNode guard(
            MethodNode method, TryCatchBlockNode block, @Nullable FrameNode frame, String check) {
        LabelNode guard = new LabelNode();
        method.instructions.add(guard);
        String type = block.type;
        if (frame != null) {
            type = (String) frame.stack.getFirst();
            method.instructions.add(
                    new FrameNode(Opcodes.F_NEW, frame.local.size(), frame.local.toArray(), 1, frame.stack.toArray()));
        }
        method.instructions.add(
                Substitutes.runtime("Exceptions", check, "(Ljava/lang/Throwable;)Ljava/lang/Throwable;"));
        if (type != null) {
            method.instructions.add(new TypeInsnNode(Opcodes.CHECKCAST, type));
        }
        method.instructions.add(new JumpInsnNode(Opcodes.GOTO, block.handler));
        return guard;
    }

    private static @Nullable FrameNode frameAt(LabelNode label) {
        for (AbstractInsnNode at = label; at != null && at.getOpcode() < 0; at = at.getNext()) {
            if (at instanceof FrameNode frame) {
                return frame;
            }
        }
        return null;
    }
}
