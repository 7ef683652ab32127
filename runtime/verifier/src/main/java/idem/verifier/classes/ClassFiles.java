package idem.verifier.classes;

import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.LimitExceededException;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;

/** Writes classes. ASM limits the work that it does for one method, and does not say which method passed the limit. */
public final class ClassFiles {
    /** ASM's own limits are passed by a method of a few hundred formulas. */
    private static final int MAX_MEMORY_BYTES = 256 << 20;

    private static final long MAX_OPERATIONS = 5_000_000_000L;

    private ClassFiles() {}

    /** {@return the class file} A method that is too large for the JVM or for ASM causes a {@link MethodTooLargeException}. */
    public static byte[] write(ClassNode type, ClassWriter writer) {
        writer.setComputeLimits(MAX_MEMORY_BYTES, MAX_OPERATIONS);
        var progress = new ClassVisitor(Opcodes.ASM9, writer) {
            int methods;

            @Override
            public MethodVisitor visitMethod(
                    int access, String name, String descriptor, String signature, String[] exceptions) {
                methods++;
                return super.visitMethod(access, name, descriptor, signature, exceptions);
            }
        };
        try {
            type.accept(progress);
        } catch (LimitExceededException _) {
            throw new Method(type, type.methods.get(progress.methods - 1)).tooLarge();
        }
        return writer.toByteArray();
    }
}
