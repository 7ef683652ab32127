package idem.verifier.rewrite;

import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;

/** Applies every rewrite to a class. */
public final class Rewriter {
    private Rewriter() {}

    /** {@return the class file to load} */
    public static byte[] rewrite(ClassNode type) {
        if ("java/lang/Record".equals(type.superName)) {
            RawConstructor.addToRecord(type);
        }
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        type.accept(writer);
        return writer.toByteArray();
    }
}
