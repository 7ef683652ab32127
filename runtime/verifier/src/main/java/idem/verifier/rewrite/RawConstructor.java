package idem.verifier.rewrite;

import idem.verifier.runtime.Records;
import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.MethodTooLargeException;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodNode;

/** Adds a constructor that sets each instance field from a parameter and does nothing else. */
final class RawConstructor {
    /** A method handle can call no constructor whose parameters, with {@code this}, take more. */
    private static final int MOST_WORDS = 254;

    private RawConstructor() {}

    /** Adds the constructor that {@link Records#rawConstructor} finds. */
    static void addToRecord(ClassNode record) {
        String descriptor = add(record, Opcodes.ACC_SYNTHETIC, Type.getType(Records.Raw.class));
        if (Type.getArgumentsAndReturnSizes(descriptor) >> 2 > MOST_WORDS) {
            throw new MethodTooLargeException(record.name, "<init>", descriptor, 0);
        }
    }

    /** {@return the descriptor of the constructor added} */
    static String add(ClassNode owner, int access, Type... unusedParameters) {
        List<FieldNode> fields = new ArrayList<>();
        List<Type> parameters = new ArrayList<>();
        for (FieldNode field : owner.fields) {
            if ((field.access & Opcodes.ACC_STATIC) == 0) {
                fields.add(field);
                parameters.add(Type.getType(field.desc));
            }
        }
        parameters.addAll(List.of(unusedParameters));
        String descriptor = Type.getMethodDescriptor(Type.VOID_TYPE, parameters.toArray(new Type[0]));
        MethodNode constructor = new MethodNode(Opcodes.ACC_PUBLIC | access, "<init>", descriptor, null, null);
        constructor.visitVarInsn(Opcodes.ALOAD, 0);
        constructor.visitMethodInsn(Opcodes.INVOKESPECIAL, owner.superName, "<init>", "()V", false);
        int slot = 1;
        for (FieldNode field : fields) {
            Type type = Type.getType(field.desc);
            constructor.visitVarInsn(Opcodes.ALOAD, 0);
            constructor.visitVarInsn(type.getOpcode(Opcodes.ILOAD), slot);
            constructor.visitFieldInsn(Opcodes.PUTFIELD, owner.name, field.name, field.desc);
            slot += type.getSize();
        }
        constructor.visitInsn(Opcodes.RETURN);
        constructor.visitMaxs(3, Type.getArgumentsAndReturnSizes(descriptor) >> 2);
        owner.methods.add(constructor);
        return descriptor;
    }
}
