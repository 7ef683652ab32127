package idem.verifier.rewrite;

import java.util.function.Supplier;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodNode;

/**
 * An entrance is a method that may have a frame at or beneath it which can't be suspended: an initializer, or a callback
 * of a library. A thread counts those that it is in, and looks at its stack only while there are any.
 *
 * <p>The count may be too high but never too low. An exception leaves it too high, which costs one look. A look that finds
 * nothing in the way sets it to zero, and it goes no lower: a frame that was entered before that look returns only after
 * all that were entered since.
 */
public final class Entrances {
    private Entrances() {}

    /** Begins a method with {@code enter}, and puts {@code leave} before each of its returns. Neither may use operands. */
    public static void bracket(MethodNode method, Supplier<InsnList> enter, Supplier<InsnList> leave) {
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            if (instruction.getOpcode() >= Opcodes.IRETURN && instruction.getOpcode() <= Opcodes.RETURN) {
                method.instructions.insertBefore(instruction, leave.get());
            }
        }
        method.instructions.insert(enter.get());
    }
}
