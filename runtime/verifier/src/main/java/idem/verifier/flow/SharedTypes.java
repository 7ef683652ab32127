package idem.verifier.flow;

import idem.verifier.classes.Hierarchy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.signature.SignatureReader;
import org.objectweb.asm.signature.SignatureVisitor;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldNode;

/** Says, from declared types, what a shared field can lead to, and what a shared object can be cast to. */
final class SharedTypes {
    private static final Set<String> ABOVE_ARRAYS =
            Set.of(Hierarchy.OBJECT, "java/io/Serializable", "java/lang/Cloneable");

    private final Hierarchy hierarchy;
    private final Set<String> constantClasses;
    private final Map<Cast, Boolean> casts = new HashMap<>();

    private record Cast(String declared, String type) {}

    /**
     * Takes the program's classes that static initializers instantiate. No other class has a shared instance. The set must be
     * complete before the first question.
     */
    SharedTypes(Hierarchy hierarchy, Set<String> constantClasses) {
        this.hierarchy = hierarchy;
        this.constantClasses = constantClasses;
    }

    /** {@return what the field holds, or nothing if that can't change} */
    List<Shared> of(String origin, FieldNode field) {
        Reader reader = new Reader(origin);
        new SignatureReader(field.signature == null ? field.desc : field.signature).acceptType(reader);
        return reader.shared();
    }

    boolean mayBe(Shared shared, String type) {
        return casts.computeIfAbsent(
                new Cast(shared.type(), type),
                cast -> !isImmutable(cast.type()) && areRelated(cast.declared(), cast.type()));
    }

    /** {@return whether the object may be of a program's class, and so have fields that a JDK superclass's clone copies} */
    boolean mayBeOfTheProgram(Shared shared, String superclass) {
        return constantClasses.stream()
                .anyMatch(constant -> hierarchy.isSubtype(constant, superclass) && mayBe(shared, constant));
    }

    boolean isContainer(String type) {
        return hierarchy.isSubtype(type, "java/util/Collection") || hierarchy.isSubtype(type, "java/util/Map");
    }

    private boolean areRelated(String declared, String type) {
        if (declared.startsWith("[") && type.startsWith("[")) {
            Type left = Type.getType(declared.substring(1));
            Type right = Type.getType(type.substring(1));
            return (left.getSort() < Type.ARRAY || right.getSort() < Type.ARRAY)
                    ? left.equals(right)
                    : areRelated(left.getInternalName(), right.getInternalName());
        } else if (declared.startsWith("[") || type.startsWith("[")) {
            return ABOVE_ARRAYS.contains(declared) || ABOVE_ARRAYS.contains(type);
        }
        return hierarchy.isSubtype(declared, type)
                || hierarchy.isSubtype(type, declared)
                || Stream.concat(constantClasses.stream(), JdkEffects.words("behind-interfaces").stream())
                        .anyMatch(both -> hierarchy.isSubtype(both, declared) && hierarchy.isSubtype(both, type));
    }

    private boolean isImmutable(String type) {
        if (type.startsWith("[") || Hierarchy.isPlatform(type)) {
            return JdkEffects.isImmutable(type);
        }
        return hierarchy.isSubtype(type, "java/lang/Enum")
                || constantClasses.stream().noneMatch(constant -> hierarchy.isSubtype(constant, type));
    }

    private final class Reader extends SignatureVisitor {
        private final String origin;
        private final List<Reader> arguments = new ArrayList<>();
        private String descriptor = "L" + Hierarchy.OBJECT + ";";
        private boolean isArray;

        Reader(String origin) {
            super(Opcodes.ASM9);
            this.origin = origin;
        }

        @Override
        public void visitBaseType(char primitive) {
            descriptor = String.valueOf(primitive);
        }

        @Override
        public SignatureVisitor visitArrayType() {
            isArray = true;
            return visitTypeArgument(INSTANCEOF);
        }

        @Override
        public void visitClassType(String name) {
            descriptor = "L" + name + ";";
        }

        @Override
        public void visitInnerClassType(String name) {
            descriptor = descriptor.replace(";", "$" + name + ";");
        }

        @Override
        public void visitTypeArgument() {
            arguments.add(new Reader(origin));
        }

        @Override
        public SignatureVisitor visitTypeArgument(char wildcard) {
            visitTypeArgument();
            return wildcard == SUPER ? new Reader(origin) : arguments.getLast();
        }

        private String descriptor() {
            return isArray ? "[" + arguments.getFirst().descriptor() : descriptor;
        }

        List<Shared> shared() {
            String type = Type.getType(descriptor()).getInternalName();
            if (descriptor().length() == 1 || isImmutable(type)) {
                return List.of();
            } else if (JdkEffects.is("function", type)) {
                return List.of(new Shared(origin, type, Shared.Kind.MUTABLE, List.of()));
            }
            List<Shared> contents = new ArrayList<>();
            arguments.forEach(argument -> contents.addAll(argument.shared()));
            return List.of(new Shared(
                    origin,
                    type,
                    hidesContents(type) ? Shared.Kind.OPAQUE : Shared.Kind.MUTABLE,
                    contents,
                    arguments.size() == 2 && arguments.getFirst().shared().isEmpty()));
        }

        private boolean hidesContents(String type) {
            ClassNode declared = isArray ? null : hierarchy.find(type);
            return declared != null
                    && (!Hierarchy.isPlatform(type)
                            || ABOVE_ARRAYS.contains(type)
                            || (arguments.isEmpty()
                                    && declared.signature != null
                                    && declared.signature.startsWith("<")));
        }
    }
}
