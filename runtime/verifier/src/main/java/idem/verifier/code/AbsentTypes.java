package idem.verifier.code;

import idem.verifier.ProgramLoader;
import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Libraries;
import java.util.Collection;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;

/**
 * Stands in for the types that libraries' members declare and the jar lacks, as it may an optional dependency. Plain Java
 * never loads those, but the reflection that copies and saves objects does. Code that uses one is trapped, so none has an instance.
 */
final class AbsentTypes {
    private AbsentTypes() {}

    /** {@return an empty class for each, by binary name} */
    static Map<String, byte[]> standIns(Collection<ClassNode> classes, Hierarchy hierarchy, Libraries libraries) {
        return classes.stream()
                .filter(type -> libraries.contains(type.name))
                .flatMap(AbsentTypes::declaredIn)
                .map(type -> type.getSort() == Type.ARRAY ? type.getElementType() : type)
                .filter(type -> type.getSort() == Type.OBJECT
                        && !ProgramLoader.isProvided(type.getClassName())
                        && hierarchy.find(type.getInternalName()) == null)
                .distinct()
                .collect(Collectors.toMap(Type::getClassName, AbsentTypes::emptyClass));
    }

    private static Stream<Type> declaredIn(ClassNode type) {
        return Stream.concat(
                type.fields.stream().map(field -> Type.getType(field.desc)),
                type.methods.stream()
                        .flatMap(method -> Stream.concat(
                                Stream.of(Type.getArgumentTypes(method.desc)),
                                Stream.of(Type.getReturnType(method.desc)))));
    }

    private static byte[] emptyClass(Type type) {
        var writer = new ClassWriter(0);
        int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL | Opcodes.ACC_SUPER | Opcodes.ACC_SYNTHETIC;
        writer.visit(Opcodes.V17, access, type.getInternalName(), null, Hierarchy.OBJECT, null);
        return writer.toByteArray();
    }
}
