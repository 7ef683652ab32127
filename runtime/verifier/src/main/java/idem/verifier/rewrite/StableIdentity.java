package idem.verifier.rewrite;

import static idem.verifier.rewrite.Substitutes.RUNTIME;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InsnList;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.VarInsnNode;

/** Overrides the {@code hashCode} and {@code toString} that a program's class would inherit from the JDK. */
public final class StableIdentity {
    /** The name of the field that holds an object's identity hash, and of the method that assigns it. */
    public static final String IDENTITY = "identity$";

    static final String MARKER = RUNTIME + "Identified";

    private static final int ACCESS = Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNTHETIC;

    private StableIdentity() {}

    /** Rewrites a class whose superclass is the JDK's. Its subclasses inherit the result. */
    static void addTo(ClassNode root, Hierarchy hierarchy) {
        root.interfaces.add(MARKER);
        if (root.superName.equals("java/lang/Enum") || root.superName.equals("java/lang/Record")) {
            return;
        }
        if ((root.access & Opcodes.ACC_SYNTHETIC) == 0) {
            addIdentity(root);
        }
        Method hash = selected(root, "hashCode", "()I", hierarchy);
        if (hash != null && !hash.isProgram()) {
            MethodVisitor code = override(root, "hashCode", "()I");
            if (describesContent(hash)) {
                Substitutes.runtime("Hashes", "byContent", Calls.HASH).accept(code);
            } else {
                code.visitMethodInsn(Opcodes.INVOKEVIRTUAL, root.name, IDENTITY, "()I", false);
            }
            code.visitInsn(Opcodes.IRETURN);
        }
        Method text = selected(root, "toString", "()Ljava/lang/String;", hierarchy);
        if (text != null && describesContent(text)) {
            MethodVisitor code = override(root, "toString", "()Ljava/lang/String;");
            Substitutes.runtime("Texts", "byContent", Calls.TEXT).accept(code);
            code.visitInsn(Opcodes.ARETURN);
        }
    }

    /** {@return whether a {@code hashCode} or {@code toString} is that of one of the JDK's collections} */
    static boolean describesContent(Method method) {
        return method.owner().name.startsWith("java/util/")
                && !method.owner().name.endsWith("Exception");
    }

    private static @Nullable Method selected(ClassNode root, String name, String descriptor, Hierarchy hierarchy) {
        return hierarchy.select(
                root.name, Objects.requireNonNull(hierarchy.resolve(Hierarchy.OBJECT, name, descriptor)));
    }

    private static void addIdentity(ClassNode root) {
        root.visitField(Opcodes.ACC_PRIVATE | Opcodes.ACC_SYNTHETIC, IDENTITY, "I", null, null);
        for (MethodNode method : root.methods) {
            if (method.name.equals("<init>")) {
                InsnList birth = new InsnList();
                birth.add(new VarInsnNode(Opcodes.ALOAD, 0));
                birth.add(Substitutes.runtime("Constants", "identityAtBirth", "()I"));
                birth.add(new FieldInsnNode(Opcodes.PUTFIELD, root.name, IDENTITY, "I"));
                method.instructions.insert(birth);
            }
        }
        MethodVisitor code = override(root, IDENTITY, "()I");
        code.visitInsn(Opcodes.DUP);
        code.visitFieldInsn(Opcodes.GETFIELD, root.name, IDENTITY, "I");
        Substitutes.runtime("Hashes", "identity", "(I)I").accept(code);
        code.visitInsn(Opcodes.DUP_X1);
        code.visitFieldInsn(Opcodes.PUTFIELD, root.name, IDENTITY, "I");
        code.visitInsn(Opcodes.IRETURN);
    }

    private static MethodVisitor override(ClassNode root, String name, String descriptor) {
        MethodVisitor code = root.visitMethod(ACCESS, name, descriptor, null, null);
        code.visitVarInsn(Opcodes.ALOAD, 0);
        return code;
    }
}
