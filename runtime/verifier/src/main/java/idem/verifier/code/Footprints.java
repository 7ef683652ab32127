package idem.verifier.code;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Libraries;
import idem.verifier.classes.Method;
import idem.verifier.heap.Nature;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Handle;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.TypeInsnNode;

/**
 * Finds the classes whose static state a library's initializer may leave half done if it fails. It reads the code as it
 * was compiled, since what a trap cuts off counts too.
 *
 * <p>An initializer is linked with each class whose static fields it may assign, or read for anything but a value. What
 * it creates counts as running all its methods. So every object that it can change or call comes from a linked class,
 * and the classes that are linked in any number of steps stand or fall together. The libraries that keep
 * {@linkplain Libraries#onlyCaches only caches} are not entered.
 */
final class Footprints {
    private static final Pattern REFLECTION = Pattern.compile(
            "java/lang/(Class\\.(forName|newInstance)|ClassLoader\\.loadClass|reflect/(Method|Field|Constructor)\\..*|invoke/.*)"
                    + "|java/util/ServiceLoader\\..*|sun/misc/Unsafe\\..*");

    private final Hierarchy compiled;
    private final Libraries libraries;
    private final Set<String> loaded = new TreeSet<>();
    private final Map<String, Set<String>> groups = new HashMap<>();
    private final Set<String> reflective = new HashSet<>();

    private Footprints(Hierarchy compiled, Libraries libraries) {
        this.compiled = compiled;
        this.libraries = libraries;
    }

    static Footprints of(Collection<ClassNode> classes, Hierarchy compiled, Libraries libraries) {
        Footprints footprints = new Footprints(compiled, libraries);
        classes.forEach(type -> footprints.loaded.add(type.name));
        footprints.loaded.forEach(footprints::groupOf);
        if (footprints.loaded.stream().anyMatch(name -> libraries.contains(name) && !libraries.onlyCaches(name))) {
            footprints.loaded.forEach(name -> footprints.new Search(name).run());
        }
        return footprints;
    }

    /** {@return for each of the classes, the names of all that fall with it, its own among them} */
    Map<String, Set<String>> groups() {
        return groups;
    }

    /** {@return the classes whose initializers use reflection, and so could have been meant to change anything} */
    Set<String> reflective() {
        return reflective;
    }

    /** {@return whether a field of this type leads to nothing that can change, and to no code of the program's} */
    static boolean isValue(Type type) {
        return type.getSort() < Type.ARRAY
                || Stream.concat(Nature.SCALARS.stream(), Stream.of(Class.class, Pattern.class))
                        .anyMatch(value -> type.equals(Type.getType(value)));
    }

    private Set<String> groupOf(String name) {
        return groups.computeIfAbsent(name, _ -> new HashSet<>(Set.of(name)));
    }

    private void link(String one, String other) {
        Set<String> group = groupOf(one);
        if (!group.contains(other)) {
            group.addAll(groupOf(other));
            group.forEach(member -> groups.put(member, group));
        }
    }

    private boolean isEntered(String name) {
        return !Hierarchy.isPlatform(name) && !libraries.onlyCaches(name);
    }

    /** {@return whether it is an enum whose constants hold only values} */
    private boolean isPlainEnum(String name) {
        ClassNode type = compiled.find(name);
        return type != null
                && "java/lang/Enum".equals(type.superName)
                && withBodies(type)
                        .flatMap(part -> part.fields.stream())
                        .filter(field -> (field.access & Opcodes.ACC_STATIC) == 0)
                        .allMatch(
                                field -> (field.access & Opcodes.ACC_FINAL) != 0 && isValue(Type.getType(field.desc)));
    }

    /** {@return an enum, and the classes of its constants} */
    private Stream<ClassNode> withBodies(ClassNode enumeration) {
        return Stream.concat(
                        Stream.of(enumeration.name),
                        enumeration.innerClasses.stream().map(inner -> inner.name))
                .filter(name -> compiled.isSubtype(name, enumeration.name))
                .map(name -> Objects.requireNonNull(compiled.find(name)));
    }

    /** Follows the code of one initializer. */
    private final class Search {
        private final String origin;
        private final Set<Method> seen = new HashSet<>();
        private final Set<String> created = new HashSet<>();
        private final Deque<Method> pending = new ArrayDeque<>();

        Search(String origin) {
            this.origin = origin;
        }

        void run() {
            enterInitializerOf(origin);
            while (!pending.isEmpty()) {
                pending.remove().node().instructions.forEach(this::follow);
            }
        }

        private void follow(AbstractInsnNode instruction) {
            switch (instruction) {
                case MethodInsnNode call -> call(call.owner, call.name, call.desc);
                case TypeInsnNode creation when creation.getOpcode() == Opcodes.NEW -> create(creation.desc);
                case FieldInsnNode access when access.getOpcode() <= Opcodes.PUTSTATIC -> touch(access);
                // The JDK hands out an enum's constants for its class.
                case LdcInsnNode literal
                when literal.cst instanceof Type type && compiled.isSubtype(type.getInternalName(), "java/lang/Enum") ->
                    read(type.getInternalName(), type);
                case InvokeDynamicInsnNode site -> {
                    for (Object argument : site.bsmArgs) {
                        if (argument instanceof Handle target) {
                            call(target.getOwner(), target.getName(), target.getDesc());
                            create(
                                    target.getTag() == Opcodes.H_NEWINVOKESPECIAL
                                            ? target.getOwner()
                                            : Type.getReturnType(site.desc).getInternalName());
                        }
                    }
                }
                default -> {}
            }
        }

        private void call(String owner, String name, String descriptor) {
            if (isEntered(owner)) {
                initialize(owner);
                enter(compiled.resolve(owner, name, descriptor));
            } else if (REFLECTION.matcher(owner + "." + name).matches()) {
                reflective.add(origin);
            }
        }

        private void create(String name) {
            if (isEntered(name) && created.add(name)) {
                for (ClassNode type : compiled.supertypes(name)) {
                    type.methods.stream()
                            .map(node -> new Method(type, node))
                            .filter(Method::isVirtual)
                            .forEach(this::enter);
                }
            }
        }

        private void touch(FieldInsnNode access) {
            Hierarchy.Field field = Hierarchy.isPlatform(access.owner) ? null : compiled.resolve(access);
            if (field == null) {
                return;
            }
            String owner = field.owner().name;
            initialize(owner);
            Type type = Type.getType(access.desc);
            // The compiler's own tables, for values() and for a switch, are only copied or indexed.
            boolean isTable = (field.node().access & Opcodes.ACC_SYNTHETIC) != 0 && type.getSort() == Type.ARRAY;
            Type held = isTable ? type.getElementType() : type;
            if (access.getOpcode() == Opcodes.PUTSTATIC) {
                link(origin, owner);
            } else {
                read(owner, held);
            }
        }

        private void read(String owner, Type held) {
            if (held.getSort() == Type.OBJECT && isPlainEnum(held.getInternalName())) {
                withBodies(Objects.requireNonNull(compiled.find(held.getInternalName())))
                        .forEach(body -> create(body.name));
            } else if (isEntered(owner) && !isValue(held)) {
                link(origin, owner);
            }
        }

        /** A class that only the code beyond a trap names is never loaded, so its initializer is cut off as well. */
        private void initialize(String name) {
            compiled.supertypes(name).stream()
                    .filter(type -> !loaded.contains(type.name))
                    .forEach(type -> enterInitializerOf(type.name));
        }

        private void enterInitializerOf(String name) {
            Method initializer = isEntered(name) ? compiled.resolve(name, "<clinit>", "()V") : null;
            if (initializer != null && initializer.owner().name.equals(name)) {
                enter(initializer);
            }
        }

        private void enter(@Nullable Method method) {
            if (method != null && isEntered(method.owner().name) && seen.add(method)) {
                pending.add(method);
            }
        }
    }
}
