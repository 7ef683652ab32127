package idem.verifier.rewrite;

import idem.verifier.classes.Method;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnNode;

/** EJML hands large matrices to a pool of threads unless a switch says not to. Here the switch is always off. */
public final class Ejml {
    private Ejml() {}

    public static void adapt(Method method) {
        if (!method.owner().name.startsWith("org/ejml/")) {
            return;
        }
        for (AbstractInsnNode instruction : method.node().instructions.toArray()) {
            if (instruction instanceof FieldInsnNode read
                    && read.getOpcode() == Opcodes.GETSTATIC
                    && read.name.equals("USE_CONCURRENT")) {
                method.node().instructions.set(read, new InsnNode(Opcodes.ICONST_0));
            }
        }
    }
}
