package idem.verifier.classes;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/** Parses classes on demand, by internal name, and resolves members as the JVM does. Nothing is loaded or run. */
public final class Hierarchy {
    /** The root of all classes. */
    public static final String OBJECT = "java/lang/Object";

    private static final int MAX_DEPTH = 200;
    private static final Map<String, String> LINKED_TABLES =
            Map.of("java/util/HashMap", "java/util/LinkedHashMap", "java/util/HashSet", "java/util/LinkedHashSet");

    private final Function<String, byte @Nullable []> classBytes;
    private final Map<String, Optional<ClassNode>> classes = new HashMap<>();
    private final Map<String, Set<ClassNode>> supertypes = new HashMap<>();

    /** A field and the class that declares it. */
    public record Field(ClassNode owner, FieldNode node) {
        @Override
        public String toString() {
            return Method.shortName(owner.name) + "." + node.name;
        }
    }

    /** Reads the program's classes from a function of their binary names. */
    public Hierarchy(Function<String, byte @Nullable []> classBytes) {
        this.classBytes = classBytes;
    }

    /** {@return whether the class always comes from the JDK or Idem, even if the jar has one by that name} */
    public static boolean isPlatform(String name) {
        return name.startsWith("java/")
                || name.startsWith("jdk/")
                || name.startsWith("sun/")
                || (name.startsWith("idem/api/") && !ApiLibrary.contains(name))
                || name.startsWith("idem/verifier/runtime/");
    }

    /** {@return the class, or null if there is none} */
    public @Nullable ClassNode find(String name) {
        return classes.computeIfAbsent(name, absent -> Optional.ofNullable(parse(absent)))
                .orElse(null);
    }

    /** Adds a class that a rewrite has made. */
    public void add(ClassNode type) {
        classes.put(type.name, Optional.of(type));
    }

    /** {@return the class itself, its superclasses from the nearest, and then its interfaces; none that is missing} */
    public Set<ClassNode> supertypes(String name) {
        return supertypes(name.startsWith("[") ? OBJECT : name, 0);
    }

    /** {@return whether {@code name} is, extends or implements {@code ancestor}} */
    public boolean isSubtype(String name, String ancestor) {
        return supertypes(name).contains(find(ancestor));
    }

    /** {@return the method that a call names, or null if there is none} */
    public @Nullable Method resolve(MethodInsnNode call) {
        Method method = resolve(call.owner, call.name, call.desc);
        return method != null
                        && call.name.equals("<init>")
                        && !method.owner().name.equals(call.owner)
                ? null
                : method;
    }

    /** {@return the method that {@code owner} declares or inherits, or null if there is none} See JVMS 5.4.3.3 and 4. */
    public @Nullable Method resolve(String owner, String name, String descriptor) {
        List<Method> declared = declarations(owner, name, descriptor);
        for (Method method : declared) {
            if (method.owner().name.equals(owner)
                    || (!isInterface(method.owner()) && (method.is(Opcodes.ACC_PUBLIC) || !isInterface(find(owner))))) {
                return method;
            }
        }
        return mostSpecific(declared);
    }

    /** {@return the method that runs when {@code resolved} is called on a {@code receiver}, or null} See JVMS 5.4.6. */
    public @Nullable Method select(String receiver, Method resolved) {
        if (!resolved.isVirtual()) {
            return resolved;
        }
        List<Method> declared = declarations(receiver, resolved.node().name, resolved.node().desc);
        List<Method> overriders = new ArrayList<>();
        for (Method method : declared.reversed()) {
            if (method.isVirtual()
                    && !isInterface(method.owner())
                    && (method.is(Opcodes.ACC_PUBLIC) || !isInterface(find(receiver)))
                    && (canOverride(method, resolved)
                            || overriders.stream().anyMatch(above -> canOverride(method, above)))) {
                overriders.add(method);
            }
        }
        return overriders.isEmpty() ? mostSpecific(declared) : overriders.getLast();
    }

    /** {@return the field that an instruction names, or null if there is none} See JVMS 5.4.3.2. */
    public @Nullable Field resolve(FieldInsnNode access) {
        for (ClassNode type : supertypes(access.owner)) {
            Field field = declaredField(type, access);
            for (int i = 0; field == null && i < type.interfaces.size(); i++) {
                field = supertypes(type.interfaces.get(i)).stream()
                        .map(implemented -> declaredField(implemented, access))
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
            }
            if (field != null) {
                return field;
            }
        }
        return null;
    }

    /** {@return the class, and its program's interfaces, whose default methods a reference to it runs by itself} */
    public List<ClassNode> selfAndReferences(ClassNode type) {
        return supertypes(type.name).stream()
                .filter(ancestor -> ancestor.equals(type)
                        || (!isPlatform(ancestor.name) && (ancestor.access & Opcodes.ACC_INTERFACE) != 0))
                .toList();
    }

    /** {@return the virtual methods that a class declares or inherits from the JDK or from Idem} */
    public List<Method> platformMethods(ClassNode type) {
        List<Method> methods = new ArrayList<>();
        for (ClassNode ancestor : supertypes(type.name)) {
            if (isPlatform(ancestor.name)) {
                ancestor.methods.forEach(node -> methods.add(new Method(ancestor, node)));
            }
        }
        methods.removeIf(method -> !method.isVirtual());
        methods.addAll(gainedMethods(type));
        return methods;
    }

    /**
     * {@return the virtual methods that a class will inherit only because a linked table takes the place of its superclass}
     */
    public List<Method> gainedMethods(ClassNode type) {
        List<Method> gained = new ArrayList<>();
        LINKED_TABLES.forEach((plain, linked) -> {
            if (isSubtype(type.name, plain) && !isSubtype(type.name, linked)) {
                gained.addAll(platformMethods(Objects.requireNonNull(find(linked))));
                gained.removeIf(method -> !method.is(Opcodes.ACC_PUBLIC | Opcodes.ACC_PROTECTED)
                        || resolve(plain, method.node().name, method.node().desc) != null);
            }
        });
        return gained;
    }

    /** {@return the methods of that name and descriptor, in the order of {@link #supertypes}} */
    public List<Method> declarations(String owner, String name, String descriptor) {
        List<Method> declared = new ArrayList<>();
        for (ClassNode type : supertypes(owner)) {
            for (MethodNode node : type.methods) {
                if (node.name.equals(name) && node.desc.equals(descriptor)) {
                    declared.add(new Method(type, node));
                }
            }
        }
        return declared;
    }

    /** {@return an interface's method that no other of these overrides: a default method, if there is such a one} */
    private @Nullable Method mostSpecific(List<Method> declared) {
        List<Method> inherited = declared.stream()
                .filter(method -> isInterface(method.owner()) && method.isVirtual())
                .toList();
        Method best = null;
        for (Method method : inherited) {
            if ((best == null || best.is(Opcodes.ACC_ABSTRACT))
                    && inherited.stream()
                            .noneMatch(other ->
                                    !other.equals(method) && isSubtype(other.owner().name, method.owner().name))) {
                best = method;
            }
        }
        return best;
    }

    private static boolean canOverride(Method method, Method above) {
        return above.is(Opcodes.ACC_PUBLIC | Opcodes.ACC_PROTECTED)
                || packageOf(method.owner()).equals(packageOf(above.owner()));
    }

    private static String packageOf(ClassNode type) {
        return type.name.substring(0, type.name.lastIndexOf('/') + 1);
    }

    private static @Nullable Field declaredField(ClassNode type, FieldInsnNode access) {
        for (FieldNode field : type.fields) {
            if (field.name.equals(access.name) && field.desc.equals(access.desc)) {
                return new Field(type, field);
            }
        }
        return null;
    }

    private static boolean isInterface(@Nullable ClassNode type) {
        return type != null && (type.access & Opcodes.ACC_INTERFACE) != 0;
    }

    private Set<ClassNode> supertypes(String name, int depth) {
        Set<ClassNode> known = supertypes.get(name);
        if (known != null) {
            return known;
        } else if (depth > MAX_DEPTH) {
            throw new MalformedClassException(name, "it inherits from itself, or through too many classes");
        }
        Set<ClassNode> all = new LinkedHashSet<>();
        ClassNode type = find(name);
        if (type != null) {
            all.add(type);
            if (type.superName != null) {
                all.addAll(supertypes(type.superName, depth + 1));
            }
            type.interfaces.forEach(implemented -> all.addAll(supertypes(implemented, depth + 1)));
        }
        supertypes.put(name, all);
        return all;
    }

    private @Nullable ClassNode parse(String name) {
        boolean platform = isPlatform(name);
        byte[] bytes = platform ? platformBytes(name) : classBytes.apply(name.replace('/', '.'));
        if (bytes == null) {
            return null;
        }
        ClassNode type = new ClassNode();
        try {
            new ClassReader(bytes).accept(type, platform ? ClassReader.SKIP_CODE : ClassReader.EXPAND_FRAMES);
        } catch (RuntimeException | StackOverflowError | OutOfMemoryError e) {
            throw new MalformedClassException(name, "it is truncated or corrupt");
        }
        if (!name.equals(type.name) || (!platform && type.superName == null)) {
            throw new MalformedClassException(name, "its file holds another class");
        } else if (!platform && (type.version & 0xFFFF) > Opcodes.V25) {
            throw new MalformedClassException(name, "it was compiled for a Java later than 25");
        }
        return type;
    }

    private static byte @Nullable [] platformBytes(String name) {
        String file = name + ".class";
        try (InputStream in = name.startsWith("idem/")
                ? Hierarchy.class.getClassLoader().getResourceAsStream(file)
                : Object.class.getModule().getResourceAsStream(file)) {
            return in == null ? null : in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the platform's " + file, e);
        }
    }
}
