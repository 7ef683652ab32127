package idem.verifier.rewrite;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Spells out a record's generated {@code hashCode} and {@code toString}, so that its components' are the stable ones. */
final class RecordMethods {
    private static final String BUILDER = "java/lang/StringBuilder";

    private RecordMethods() {}

    static void rewrite(ClassNode owner, MethodNode method, InvokeDynamicInsnNode site) {
        if (site.name.equals("equals")) {
            return;
        }
        List<Handle> components = new ArrayList<>();
        for (int i = 2; i < site.bsmArgs.length; i++) {
            components.add((Handle) site.bsmArgs[i]);
        }
        MethodNode code = new MethodNode();
        int record = method.maxLocals;
        code.visitVarInsn(Opcodes.ASTORE, record);
        if (site.name.equals("hashCode")) {
            hash(code, record, components);
        } else {
            text(code, record, components, simpleNameOf(owner));
        }
        method.instructions.insertBefore(site, code.instructions);
        method.instructions.remove(site);
    }

    private static String simpleNameOf(ClassNode type) {
        return type.innerClasses.stream()
                .filter(inner -> inner.name.equals(type.name) && inner.innerName != null)
                .map(inner -> inner.innerName)
                .findAny()
                .orElse(type.name.substring(type.name.lastIndexOf('/') + 1));
    }

    private static void hash(MethodNode code, int record, List<Handle> components) {
        code.visitInsn(Opcodes.ICONST_0);
        for (Handle component : components) {
            code.visitIntInsn(Opcodes.BIPUSH, 31);
            code.visitInsn(Opcodes.IMUL);
            load(code, record, component);
            switch (component.getDesc().charAt(0)) {
                case 'L', '[' -> Substitutes.runtime("Hashes", "of", Calls.HASH).accept(code);
                case 'J' -> hashPrimitive(code, "Long", component);
                case 'D' -> hashPrimitive(code, "Double", component);
                case 'F' -> hashPrimitive(code, "Float", component);
                case 'Z' -> hashPrimitive(code, "Boolean", component);
                default -> {}
            }
            code.visitInsn(Opcodes.IADD);
        }
    }

    private static void hashPrimitive(MethodNode code, String box, Handle component) {
        code.visitMethodInsn(
                Opcodes.INVOKESTATIC, "java/lang/" + box, "hashCode", "(" + component.getDesc() + ")I", false);
    }

    private static void text(MethodNode code, int record, List<Handle> components, String name) {
        code.visitTypeInsn(Opcodes.NEW, BUILDER);
        code.visitInsn(Opcodes.DUP);
        code.visitLdcInsn(name + "[");
        code.visitMethodInsn(Opcodes.INVOKESPECIAL, BUILDER, "<init>", "(Ljava/lang/String;)V", false);
        String separator = "";
        for (Handle component : components) {
            code.visitLdcInsn(separator + component.getName() + "=");
            append(code, "Ljava/lang/String;");
            load(code, record, component);
            switch (component.getDesc().charAt(0)) {
                case 'L', '[' -> {
                    Substitutes.runtime("Texts", "of", Calls.TEXT).accept(code);
                    append(code, "Ljava/lang/String;");
                }
                case 'B', 'S' -> append(code, "I");
                default -> append(code, component.getDesc());
            }
            separator = ", ";
        }
        code.visitLdcInsn("]");
        append(code, "Ljava/lang/String;");
        code.visitMethodInsn(Opcodes.INVOKEVIRTUAL, BUILDER, "toString", "()Ljava/lang/String;", false);
    }

    private static void append(MethodNode code, String type) {
        code.visitMethodInsn(Opcodes.INVOKEVIRTUAL, BUILDER, "append", "(" + type + ")L" + BUILDER + ";", false);
    }

    private static void load(MethodNode code, int record, Handle component) {
        code.visitVarInsn(Opcodes.ALOAD, record);
        code.visitFieldInsn(Opcodes.GETFIELD, component.getOwner(), component.getName(), component.getDesc());
    }
}
