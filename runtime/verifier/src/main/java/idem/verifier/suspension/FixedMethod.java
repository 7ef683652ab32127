package idem.verifier.suspension;

import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/** Rewrites a method that never saves its frame: an initializer, or one that would grow too large. */
final class FixedMethod {
    private FixedMethod() {}

    /** Keeps it open to being aborted, and returns whether that changed it. */
    static boolean guard(ProgramMethod method, Plan plan) {
        InsnList code = method.code.instructions;
        int size = code.size();
        for (AbstractInsnNode at : plan.polls(method)) {
            InsnList poll = Instructions.tell("pollInPlace");
            Loops.Counter counter = plan.counterOf(method, at);
            if (counter != null) {
                var skip = new LabelNode();
                poll.insert(counter.skipUnlessDue(skip));
                poll.add(skip);
            }
            code.insertBefore(at, poll);
        }
        return code.size() != size;
    }

    /** Pins the context while the method runs, since {@link StackCheck} would take its frame for one that can be saved. */
    static void pin(MethodNode method) {
        InsnList code = method.instructions;
        for (AbstractInsnNode instruction : code.toArray()) {
            if (Instructions.isReturn(instruction)) {
                code.insertBefore(instruction, Instructions.tell("unpin"));
            }
        }
        var start = new LabelNode();
        var handler = new LabelNode();
        code.insert(start);
        code.insert(Instructions.tell("pin"));
        code.add(handler);
        code.add(Instructions.tell("unpin"));
        code.add(new InsnNode(Opcodes.ATHROW));
        method.tryCatchBlocks.add(new TryCatchBlockNode(start, handler, handler, null));
    }
}
