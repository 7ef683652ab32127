package idem.verifier.rewrite;

import idem.verifier.runtime.Exceptions;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LineNumberNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Marks the code that was compiled without debug information, so that its frames can be told from those of generated code,
 * which reports pass over. Passing over a program's frame would find its caller only if that happens to be on the stack.
 */
public final class UnknownLines {
    private UnknownLines() {}

    /** Call it before any method is added to the class. */
    public static void mark(ClassNode type) {
        boolean named = type.sourceFile != null;
        if (!named) {
            type.sourceFile = type.name.replace('/', '.');
        }
        type.methods.forEach(method -> mark(method, named));
    }

    private static void mark(MethodNode method, boolean named) {
        boolean numbered = false;
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            if (instruction instanceof LineNumberNode number) {
                number.line = named && number.line > 0 ? number.line : Exceptions.UNKNOWN_LINE;
                numbered = true;
            } else if (!numbered && instruction.getOpcode() >= 0) {
                var start = new LabelNode();
                method.instructions.insert(new LineNumberNode(Exceptions.UNKNOWN_LINE, start));
                method.instructions.insert(start);
                numbered = true;
            }
        }
    }
}
