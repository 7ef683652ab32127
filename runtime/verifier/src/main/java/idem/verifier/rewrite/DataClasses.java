package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Turns Kotlin's data classes of {@code val}s, among them its pairs and triples, into the records that {@code @JvmRecord} would have
 * made of them. So they are values if their components are, with no rule of their own, and are then checked like any record.
 */
public final class DataClasses implements Function<String, byte @Nullable []> {
    private static final String RECORD = "java/lang/Record";

    private final Function<String, byte @Nullable []> jar;

    /** Takes the program's class files, by binary name. */
    public DataClasses(Function<String, byte @Nullable []> jar) {
        this.jar = jar;
    }

    @Override
    public byte @Nullable [] apply(String name) {
        byte[] classFile = jar.apply(name);
        if (classFile == null || !mayBeOne(classFile)) {
            return classFile;
        }
        var type = new ClassNode();
        new ClassReader(classFile).accept(type, 0);
        List<FieldNode> fields = type.fields.stream()
                .filter(field -> (field.access & Opcodes.ACC_STATIC) == 0)
                .toList();
        if (!isDataClass(type, fields)) {
            return classFile;
        }
        type.version = Math.max(type.version & 0xFFFF, Opcodes.V16);
        type.access |= Opcodes.ACC_RECORD;
        type.superName = RECORD;
        fields.forEach(field -> type.visitRecordComponent(field.name, field.desc, field.signature));
        type.methods.stream()
                .filter(method -> method.name.equals("<init>"))
                .forEach(DataClasses::callRecordsConstructor);
        var writer = new ClassWriter(0);
        type.accept(writer);
        return writer.toByteArray();
    }

    /** Spares all other classes a second parse. */
    private static boolean mayBeOne(byte[] classFile) {
        return new String(classFile, StandardCharsets.ISO_8859_1).contains("copy$default");
    }

    private static boolean isDataClass(ClassNode type, List<FieldNode> fields) {
        StringBuilder parameters = new StringBuilder("(");
        fields.forEach(field -> parameters.append(field.desc));
        return Hierarchy.OBJECT.equals(type.superName)
                && (type.access & Opcodes.ACC_FINAL) != 0
                && (type.version & 0xFFFF) >= Opcodes.V1_8
                && type.visibleAnnotations != null
                && type.visibleAnnotations.stream().anyMatch(annotation -> annotation.desc.equals("Lkotlin/Metadata;"))
                && fields.stream().allMatch(field -> (field.access & Opcodes.ACC_FINAL) != 0)
                && declares(type, "<init>", parameters + ")V")
                && declares(type, "copy", parameters + ")L" + type.name + ";");
    }

    private static boolean declares(ClassNode type, String name, String descriptor) {
        return type.methods.stream().anyMatch(method -> method.name.equals(name) && method.desc.equals(descriptor));
    }

    /** Any other call of {@code Object}'s constructor there is for a {@code new Object()}. */
    private static void callRecordsConstructor(MethodNode constructor) {
        for (AbstractInsnNode instruction : constructor.instructions) {
            if (instruction instanceof MethodInsnNode call
                    && call.owner.equals(Hierarchy.OBJECT)
                    && call.name.equals("<init>")
                    && call.getPrevious().getOpcode() == Opcodes.ALOAD) {
                call.owner = RECORD;
            }
        }
    }
}
