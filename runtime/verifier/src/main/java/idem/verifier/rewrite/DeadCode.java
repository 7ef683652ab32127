package idem.verifier.rewrite;

import idem.verifier.classes.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;
import org.objectweb.asm.tree.analysis.BasicInterpreter;
import org.objectweb.asm.tree.analysis.Frame;

/** Deletes the instructions that no path leads to. The stack map frames that remain only lose edges, so they hold. */
public final class DeadCode {
    private DeadCode() {}

    public static void removeFrom(Method method) {
        MethodNode node = method.node();
        Frame<?>[] frames = framesOf(method);
        AbstractInsnNode[] instructions = node.instructions.toArray();
        for (int i = 0; i < instructions.length; i++) {
            if (frames[i] == null && !(instructions[i] instanceof LabelNode)) {
                node.instructions.remove(instructions[i]);
            }
        }
        node.tryCatchBlocks.removeIf(DeadCode::isEmpty);
        // These may name ranges and blocks that are gone.
        node.localVariables = null;
        node.visibleLocalVariableAnnotations = null;
        node.invisibleLocalVariableAnnotations = null;
    }

    /** {@return the frame before each instruction, or null for one that no path leads to} */
    public static Frame<?>[] framesOf(Method method) {
        return method.analyze(new BasicInterpreter());
    }

    private static boolean isEmpty(TryCatchBlockNode block) {
        for (AbstractInsnNode at = block.start; at != null && !at.equals(block.end); at = at.getNext()) {
            if (at.getOpcode() >= 0) {
                return false;
            }
        }
        return true;
    }
}
