package idem.verifier.rewrite;

import idem.api.data.Accessors;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.RecordComponentNode;

/**
 * Has each record with an accessor of its own implement {@link Accessors}. The calls by which JSON and tables are written are then plain
 * bytecode, which is checked, suspended and keyed for reuse like any other.
 */
public final class OwnAccessors implements Function<String, byte @Nullable []> {
    private static final Method CALL_EACH = Method.getMethod("Object[] callEachAccessor()");
    private static final Type OBJECT = Type.getType(Object.class);

    private final Function<String, byte @Nullable []> jar;

    /** Takes the program's class files, by binary name. */
    public OwnAccessors(Function<String, byte @Nullable []> jar) {
        this.jar = jar;
    }

    @Override
    public byte @Nullable [] apply(String name) {
        byte[] classFile = jar.apply(name);
        try {
            return classFile == null ? null : rewrite(classFile);
        } catch (RuntimeException _) {
            // The check parses it next, and says what is wrong with it.
            return classFile;
        }
    }

    private static byte[] rewrite(byte[] classFile) {
        var reader = new ClassReader(classFile);
        if (!"java/lang/Record".equals(reader.getSuperName())) {
            return classFile;
        }
        var type = new ClassNode();
        reader.accept(type, 0);
        if (type.recordComponents == null
                || type.recordComponents.stream().noneMatch(component -> hasOwnAccessor(type, component))) {
            return classFile;
        }
        type.interfaces.add(Type.getInternalName(Accessors.class));
        addCalls(type);
        var writer = new ClassWriter(0);
        type.accept(writer);
        return writer.toByteArray();
    }

    private static boolean hasOwnAccessor(ClassNode type, RecordComponentNode component) {
        MethodNode accessor = accessorOf(type, component);
        return accessor != null && !returnsField(accessor, component);
    }

    /** One of Kotlin's data classes has none. */
    private static @Nullable MethodNode accessorOf(ClassNode type, RecordComponentNode component) {
        return type.methods.stream()
                .filter(method -> method.name.equals(component.name)
                        && method.desc.equals("()" + component.descriptor)
                        && (method.access & Opcodes.ACC_STATIC) == 0)
                .findAny()
                .orElse(null);
    }

    private static boolean returnsField(MethodNode accessor, RecordComponentNode component) {
        List<AbstractInsnNode> code = Arrays.stream(accessor.instructions.toArray())
                .filter(instruction -> instruction.getOpcode() >= 0)
                .toList();
        return code.size() == 3
                && code.getFirst().getOpcode() == Opcodes.ALOAD
                && code.get(1) instanceof FieldInsnNode read
                && read.name.equals(component.name);
    }

    private static void addCalls(ClassNode type) {
        Type self = Type.getObjectType(type.name);
        var code = new GeneratorAdapter(Opcodes.ACC_PUBLIC | Opcodes.ACC_SYNTHETIC, CALL_EACH, null, null, type);
        code.push(type.recordComponents.size());
        code.newArray(OBJECT);
        int at = 0;
        for (RecordComponentNode component : type.recordComponents) {
            Type returned = Type.getType(component.descriptor);
            code.dup();
            code.push(at++);
            code.loadThis();
            if (hasOwnAccessor(type, component)) {
                code.invokeVirtual(self, new Method(component.name, "()" + component.descriptor));
            } else {
                code.getField(self, component.name, returned);
            }
            code.valueOf(returned);
            code.arrayStore(OBJECT);
        }
        code.returnValue();
        code.visitMaxs(5, 1);
    }
}
