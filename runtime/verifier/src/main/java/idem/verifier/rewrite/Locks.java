package idem.verifier.rewrite;

import idem.verifier.classes.Method;
import java.util.Set;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Removes a library's plain use of a {@code ReentrantLock}, as {@code synchronized} is: an object has one thread. */
public final class Locks {
    private static final Set<String> OWNERS =
            Set.of("java/util/concurrent/locks/ReentrantLock", "java/util/concurrent/locks/Lock");
    private static final Set<String> CALLS = Set.of("lock", "unlock");

    private Locks() {}

    public static void removeFrom(Method method) {
        InsnList code = method.node().instructions;
        for (AbstractInsnNode instruction : code.toArray()) {
            if (!(instruction instanceof MethodInsnNode call)
                    || !OWNERS.contains(call.owner)
                    || !call.desc.equals("()V")) {
                continue;
            }
            AbstractInsnNode copy = call.getPrevious();
            if (CALLS.contains(call.name)) {
                code.set(call, new InsnNode(Opcodes.POP));
            } else if (call.name.equals("<init>")
                    && copy.getOpcode() == Opcodes.DUP
                    && copy.getPrevious().getOpcode() == Opcodes.NEW) {
                code.remove(copy.getPrevious());
                code.remove(copy);
                code.set(call, new InsnNode(Opcodes.ACONST_NULL));
            }
        }
    }
}
