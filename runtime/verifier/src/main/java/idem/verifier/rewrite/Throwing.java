package idem.verifier.rewrite;

import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Code that throws a plain {@link Error}. That counts as the program's exception and not as the machine's failure, so a
 * run has one outcome. Its message should be one of {@link idem.verifier.runtime.Unavailable}, so that no handler hides it.
 */
public final class Throwing {
    /** What the code needs on the operand stack. */
    public static final int STACK_WORDS = 3;

    private static final String ERROR = "java/lang/Error";

    private Throwing() {}

    public static InsnList error(String message) {
        InsnList trap = new InsnList();
        trap.add(new TypeInsnNode(Opcodes.NEW, ERROR));
        trap.add(new InsnNode(Opcodes.DUP));
        trap.add(new LdcInsnNode(message));
        trap.add(new MethodInsnNode(Opcodes.INVOKESPECIAL, ERROR, "<init>", "(Ljava/lang/String;)V"));
        trap.add(new InsnNode(Opcodes.ATHROW));
        return trap;
    }
}
