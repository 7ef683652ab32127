package idem.verifier.graph;

import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.LineNumberNode;

/** Locations in the form that refusals use. */
final class SourceLines {
    private SourceLines() {}

    /** Returns the line of {@code instruction}, or the class's name if it was compiled without lines. */
    static String of(ClassNode owner, @Nullable AbstractInsnNode instruction) {
        for (AbstractInsnNode at = instruction; at != null && owner.sourceFile != null; at = at.getPrevious()) {
            if (at instanceof LineNumberNode line) {
                return owner.sourceFile + ":" + line.line;
            }
        }
        return owner.name.replace('/', '.');
    }
}
