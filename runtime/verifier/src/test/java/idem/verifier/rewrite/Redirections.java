package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Asks the rewriter itself what becomes of a program's call. */
public final class Redirections {
    private Redirections() {}

    /** {@return whether a call of the method is sent elsewhere, or is given other arguments} */
    public static boolean isRewritten(Hierarchy hierarchy, Method called) {
        MethodNode node = called.node();
        int opcode = called.is(Opcodes.ACC_STATIC)
                ? Opcodes.INVOKESTATIC
                : called.isVirtual() ? Opcodes.INVOKEVIRTUAL : Opcodes.INVOKESPECIAL;
        MethodInsnNode call = new MethodInsnNode(opcode, called.owner().name, node.name, node.desc);
        MethodNode caller = new MethodNode();
        caller.instructions.add(call);
        // An exception that is not thrown at once is passed on afterwards, which redirects nothing.
        caller.instructions.add(new InsnNode(Opcodes.ATHROW));
        new Calls(hierarchy, caller).rewrite(call);
        return caller.instructions.size() > 2
                || !call.owner.equals(called.owner().name)
                || !call.name.equals(node.name);
    }
}
