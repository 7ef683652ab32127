package idem.verifier.vectorizer.trace;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.vectorizer.ir.FieldName;
import idem.verifier.vectorizer.ir.NotVectorizable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Finds the code that a program's calls enter. That may be the JDK's, whose version is the same on all of a cluster's machines. */
public final class Methods {
    static final String FUNCTIONS = Type.getInternalName(ElementaryFunctions.class);

    private static final String RANDOM_GENERATOR = "java/util/random/RandomGenerator";
    static final String SPLITTABLE_RANDOM = "java/util/SplittableRandom";

    /** Any code could be traced rightly, but little of the rest is arithmetic, and reading it would slow every check. */
    private static final Set<String> TRACED_PLATFORM = Set.of(
            "java/lang/Object",
            "java/lang/Record",
            "java/lang/Enum",
            "java/lang/Number",
            "java/lang/Integer",
            "java/lang/Long",
            "java/lang/Float",
            "java/lang/Double",
            "java/lang/Math",
            "java/lang/StrictMath",
            "java/lang/FdLibm",
            "java/util/Objects",
            "java/util/Arrays",
            "java/util/ArrayList",
            "java/util/ImmutableCollections",
            "java/util/DoubleSummaryStatistics",
            "java/util/Random",
            SPLITTABLE_RANDOM,
            RANDOM_GENERATOR,
            "java/util/concurrent/atomic/AtomicLong",
            "jdk/internal/util/Preconditions",
            "jdk/internal/util/random/RandomSupport",
            "idem/verifier/runtime/Constants",
            "idem/verifier/runtime/Draws",
            "idem/verifier/runtime/Indexes");

    private static final String LIST_OF = "java/util/ImmutableCollections$ListN";
    private static final String ITERATOR_OF = "java/util/ImmutableCollections$ListItr";

    /** The classes that these interfaces are guessed to have. */
    private static final Map<String, List<String>> USUAL_CLASSES = Map.of(
            "java/util/List", List.of("java/util/ArrayList", LIST_OF),
            "java/util/Iterator", List.of("java/util/ArrayList$Itr", ITERATOR_OF));

    /** All that is traced of lists and their iterators. */
    private static final Set<String> READS_OF_LISTS = Set.of("get", "size", "isEmpty", "hasNext", "next");

    /** What a user wrote, where a rewrite has put a call of one of Idem's classes. */
    private static final Map<String, String> REWRITES = Map.of(
            "StaticField", "it sets a static field, or uses a field of an enum that may change",
            "Identities", "it compares objects of the JDK's, or asks for a class");

    /** @param receiver the class that the receiver must have for the call to enter the method, or null if any will do */
    record Target(Method method, @Nullable String receiver) {}

    private final Hierarchy hierarchy;
    private final Collection<ClassNode> program;
    private final Map<String, ClassReader> classFiles = new HashMap<>();
    private final Map<String, Method> parsed = new HashMap<>();
    private final Map<String, List<String>> concreteClasses = new HashMap<>();
    private final Map<Method, ControlFlow> flows = new HashMap<>();

    public Methods(Hierarchy hierarchy, Collection<ClassNode> program) {
        this.hierarchy = hierarchy;
        this.program = program;
    }

    public static Methods of(Collection<ClassNode> program) {
        var hierarchy = new Hierarchy(_ -> null);
        program.forEach(hierarchy::add);
        return new Methods(hierarchy, program);
    }

    ControlFlow flowOf(Method method) {
        return flows.computeIfAbsent(method, ControlFlow::new);
    }

    boolean isSubtype(String type, String ancestor) {
        return hierarchy.isSubtype(type, ancestor);
    }

    /** The engine and the JDK implement interfaces too, but only the program extends its own classes. */
    boolean isProgramClass(String type) {
        ClassNode found = (Hierarchy.isPlatform(type) || type.startsWith("[")) ? null : hierarchy.find(type);
        return found != null && (found.access & Opcodes.ACC_INTERFACE) == 0;
    }

    boolean isFinal(String type) {
        ClassNode found = hierarchy.find(type);
        return found != null && (found.access & Opcodes.ACC_FINAL) != 0;
    }

    FieldName resolve(FieldInsnNode access) {
        Hierarchy.Field field = hierarchy.resolve(access);
        boolean isStatic = access.getOpcode() == Opcodes.GETSTATIC;
        if (field == null || isStatic != ((field.node().access & Opcodes.ACC_STATIC) != 0)) {
            throw new NotVectorizable(
                    "it uses the missing field " + Method.shortName(access.owner) + "." + access.name);
        }
        return new FieldName(field.owner().name, access.name, Type.getType(access.desc));
    }

    Target target(MethodInsnNode call, List<? extends Symbol> arguments, Guesses guesses) {
        if (call.owner.equals(FUNCTIONS)) {
            return new Target(read(FUNCTIONS, call.name, call.desc), null);
        }
        if (call.getOpcode() == Opcodes.INVOKEINTERFACE
                && call.desc.endsWith(")V")
                && !Hierarchy.isPlatform(call.owner)) {
            // Its receiver is most likely another active object.
            throw refusal(call);
        }
        boolean isOfList = USUAL_CLASSES.containsKey(call.owner) || call.owner.equals("java/util/ArrayList");
        boolean isTraced =
                isOfList ? READS_OF_LISTS.contains(call.name) || call.name.equals("elementData") : isTraced(call.owner);
        Method named = isTraced ? hierarchy.resolve(call) : null;
        if (named == null || named.is(Opcodes.ACC_STATIC) != (call.getOpcode() == Opcodes.INVOKESTATIC)) {
            throw refusal(call);
        } else if (!named.isVirtual() || named.is(Opcodes.ACC_FINAL) || call.getOpcode() == Opcodes.INVOKESPECIAL) {
            return new Target(withCode(named, call), null);
        }
        Symbol receiver = arguments.getFirst();
        String declared = receiver.type().getInternalName();
        if (receiver instanceof Symbol.Temporary) {
            return new Target(withCode(hierarchy.select(declared, named), call), null);
        }
        String type = isSubtype(declared, call.owner) ? declared : call.owner;
        boolean isUnderIterator =
                receiver instanceof Symbol.Computed list && list.node().symbol().startsWith(ITERATOR_OF + '.');
        List<String> classes =
                isUnderIterator ? List.of(LIST_OF) : concreteClasses.computeIfAbsent(type, this::findConcreteClasses);
        Set<@Nullable Method> targets = new HashSet<>();
        classes.forEach(each -> targets.add(hierarchy.select(each, named)));
        boolean isClosed = isProgramClass(type);
        if (targets.size() == 1 && (isClosed || classes.size() == 1)) {
            return new Target(withCode(targets.iterator().next(), call), isClosed ? null : classes.getFirst());
        }
        String guess = receiver instanceof Symbol.Computed ? guesses.choose(receiver.node(), classes) : null;
        if (guess == null) {
            throw refusal(call);
        }
        return new Target(withCode(hierarchy.select(guess, named), call), guess);
    }

    private List<String> findConcreteClasses(String type) {
        if (type.equals(RANDOM_GENERATOR)) {
            return List.of(SPLITTABLE_RANDOM);
        } else if (Hierarchy.isPlatform(type) && !isFunction(type)) {
            return USUAL_CLASSES.getOrDefault(type, List.of(type));
        }
        return program.stream()
                .filter(other -> (other.access & Opcodes.ACC_ABSTRACT) == 0 && isSubtype(other.name, type))
                .map(other -> other.name)
                .toList();
    }

    private Method withCode(@Nullable Method method, MethodInsnNode call) {
        if (method == null || !isTraced(method.owner().name) || method.is(Opcodes.ACC_ABSTRACT | Opcodes.ACC_NATIVE)) {
            throw refusal(call);
        }
        return method.isProgram() ? method : read(method.owner().name, call.name, call.desc);
    }

    private Method read(String owner, String method, String descriptor) {
        return parsed.computeIfAbsent(owner + '.' + method + descriptor, _ -> {
            var type = new ClassNode(Opcodes.ASM9) {
                @Override
                public @Nullable MethodVisitor visitMethod(
                        int access, String found, String foundDescriptor, String signature, String[] exceptions) {
                    return found.equals(method) && foundDescriptor.equals(descriptor)
                            ? super.visitMethod(access, found, foundDescriptor, signature, exceptions)
                            : null;
                }
            };
            classFiles
                    .computeIfAbsent(owner, Methods::open)
                    .accept(type, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
            return new Method(type, type.methods.getFirst());
        });
    }

    private static ClassReader open(String type) {
        Class<?> neighbour = type.startsWith("idem/") ? Methods.class : Object.class;
        try (InputStream in = neighbour.getResourceAsStream("/" + type + ".class")) {
            return new ClassReader(Objects.requireNonNull(in).readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the platform's class " + type, e);
        }
    }

    private static boolean isTraced(String type) {
        int nested = type.indexOf('$');
        return (!Hierarchy.isPlatform(type) && !type.startsWith("["))
                || isFunction(type)
                || TRACED_PLATFORM.contains(nested < 0 ? type : type.substring(0, nested));
    }

    private static boolean isFunction(String type) {
        return type.startsWith("java/util/function/");
    }

    static NotVectorizable refusal(MethodInsnNode call) {
        String type = Method.shortName(call.owner);
        if (Hierarchy.isPlatform(call.owner) && REWRITES.containsKey(type)) {
            return new NotVectorizable(REWRITES.get(type));
        }
        return new NotVectorizable("it calls " + (call.name.equals("<init>") ? "new " + type : type + "." + call.name));
    }
}
