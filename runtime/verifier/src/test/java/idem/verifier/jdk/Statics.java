package idem.verifier.jdk;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.heap.Layout;
import idem.verifier.heap.Nature;
import idem.verifier.heap.RawFields;
import idem.verifier.jdk.Hazard.Kind;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Modifier;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;

/** Notes what reached code does with the JDK's static fields, and then judges each by the object that it holds. */
final class Statics {
    private static final Pattern LAST_TYPE_ARGUMENT = Pattern.compile("[^<]*<[^<]*;L([^<;]+);>;");

    private final Jdk jdk;
    private final Remedies remedies;
    private final List<Method> allowed;
    private final List<Class<?>> usable;
    private final Set<Method> lambdaMakers = new HashSet<>();
    private final Map<Hierarchy.Field, Method> readers = new LinkedHashMap<>();
    private final Set<Hierarchy.Field> elementsWritten = new HashSet<>();
    private final Set<Hierarchy.Field> compared = new HashSet<>();
    private final Set<Hierarchy.Field> handedOut = new HashSet<>();
    private final Set<String> changingClasses = new HashSet<>();

    Statics(Jdk jdk, Remedies remedies) {
        this.jdk = jdk;
        this.remedies = remedies;
        this.allowed = jdk.allowed().methods();
        this.usable = allowed.stream()
                .map(method -> method.owner().name)
                .distinct()
                .filter(name -> !name.equals(Hierarchy.OBJECT))
                .<Class<?>>map(jdk::load)
                .toList();
    }

    void visit(Method method) {
        if (method.node().name.equals("<clinit>")) {
            return;
        }
        Operands operands = jdk.operandsOf(method);
        for (AbstractInsnNode instruction : jdk.codeOf(method).instructions) {
            int opcode = instruction.getOpcode();
            if (opcode == Opcodes.GETSTATIC) {
                readers.putIfAbsent(jdk.hierarchy().resolve((FieldInsnNode) instruction), method);
            } else if (opcode == Opcodes.ARETURN
                    && operands.origins(instruction, 0).stream().anyMatch(Statics::isSharedLambda)) {
                lambdaMakers.add(method);
            } else if (opcode >= Opcodes.IASTORE && opcode <= Opcodes.SASTORE) {
                fieldsAt(operands, instruction, 2).forEach(elementsWritten::add);
            } else if (opcode == Opcodes.IF_ACMPEQ || opcode == Opcodes.IF_ACMPNE) {
                Stream.of(0, 1)
                        .flatMap(depth -> fieldsAt(operands, instruction, depth))
                        .forEach(compared::add);
            }
            if (opcode == Opcodes.ARETURN || opcode == Opcodes.PUTFIELD || opcode == Opcodes.AASTORE) {
                fieldsAt(operands, instruction, 0).forEach(handedOut::add);
            } else if (instruction instanceof MethodInsnNode call) {
                for (int depth = 0; depth < Type.getArgumentCount(call.desc); depth++) {
                    fieldsAt(operands, call, depth).forEach(handedOut::add);
                }
            }
            if (opcode == Opcodes.PUTFIELD && !method.node().name.equals("<init>")) {
                changingClasses.add(
                        jdk.hierarchy().resolve((FieldInsnNode) instruction).owner().name);
            }
        }
    }

    void judge(Sightings sightings) {
        readers.forEach((field, reader) -> {
            String name = field.owner().name + "." + field.node().name;
            Object value = valueOf(field);
            if (changes(field, value)) {
                sightings.add(Kind.STATIC, name, reader);
            }
            if (cachesIdentities(field, value) || sharesAnIdentity(field, value) || listsIdentities(value)) {
                sightings.add(Kind.SHARED, name, reader);
            }
        });
        for (Method maker : lambdaMakers) {
            if (allowed.contains(maker) && !remedies.isNumbered.test(resultOf(maker))) {
                sightings.add(Kind.SHARED, maker);
            }
        }
    }

    /** A lambda that captures nothing is one object for all its users, as if a static field held it. */
    private static boolean isSharedLambda(AbstractInsnNode origin) {
        return origin instanceof InvokeDynamicInsnNode lambda && lambda.desc.startsWith("()");
    }

    /** {@return what a static method without parameters returns, and null for any other} */
    private Object resultOf(Method maker) {
        try {
            return maker.is(Opcodes.ACC_STATIC) && maker.node().desc.startsWith("()")
                    ? jdk.load(maker.owner().name).getMethod(maker.node().name).invoke(null)
                    : null;
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    private Stream<Hierarchy.Field> fieldsAt(Operands operands, AbstractInsnNode user, int depth) {
        return operands.origins(user, depth).stream()
                .filter(origin -> origin.getOpcode() == Opcodes.GETSTATIC)
                .map(origin -> jdk.hierarchy().resolve((FieldInsnNode) origin));
    }

    private boolean changes(Hierarchy.Field field, Object value) {
        if ((field.node().access & Opcodes.ACC_FINAL) == 0 || elementsWritten.contains(field)) {
            return true;
        }
        return canChange(value, Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    /** {@return whether reached code writes to objects of its class, or of the class of one that its fields lead to} */
    private boolean canChange(Object value, Set<Object> seen) {
        if (value == null
                || value.getClass().isArray()
                || Nature.of(value.getClass()) == Nature.ATOM
                || value instanceof Pattern
                || value instanceof VarHandle
                || !seen.add(value)) {
            return false;
        }
        String type = Type.getInternalName(value.getClass());
        return Nature.of(value.getClass()) == Nature.OPAQUE
                || type.startsWith("java/util/concurrent/")
                || (!value.getClass().isHidden()
                        && jdk.hierarchy().supertypes(type).stream()
                                .anyMatch(ancestor -> changingClasses.contains(ancestor.name)))
                || partsOf(value).anyMatch(part -> canChange(part, seen));
    }

    /** Only final fields are followed, here as among the statics, since what others hold depends on what ran before. */
    private static Stream<Object> partsOf(Object whole) {
        return Stream.of(Layout.of(whole.getClass()).references())
                .filter(slot -> Modifier.isFinal(slot.field().getModifiers()))
                .map(slot -> RawFields.getReference(whole, slot.offset()));
    }

    private boolean sharesAnIdentity(Hierarchy.Field field, Object value) {
        return value != null
                && handedOut.contains(field)
                && !survivesARestore(value)
                && (compared.contains(field) || (isEqualOnlyToItself(value) && isUsable(value.getClass())));
    }

    private boolean listsIdentities(Object value) {
        Stream<Object> parts = switch (value) {
            case Object[] elements -> Stream.of(elements);
            case Enum<?> constant -> partsOf(constant);
            case null, default -> Stream.empty();
        };
        return parts.anyMatch(element -> element != null
                && !survivesARestore(element)
                && isEqualOnlyToItself(element)
                && isUsable(element.getClass()));
    }

    /** {@return whether this is a map to objects that a program can use, unless all in them that has an identity is numbered} */
    private boolean cachesIdentities(Hierarchy.Field field, Object value) {
        Matcher values = LAST_TYPE_ARGUMENT.matcher(String.valueOf(field.node().signature));
        if (!(value instanceof Map<?, ?> cache) || !values.matches()) {
            return false;
        }
        Class<?> type = jdk.load(values.group(1));
        return isUsable(type)
                && Nature.of(type) != Nature.ATOM
                && (cache.isEmpty() || !cache.values().stream().allMatch(cached -> isNumberedThroughout(cached)));
    }

    private boolean isNumberedThroughout(Object cached) {
        return remedies.isNumbered.test(cached)
                && partsOf(cached)
                        .allMatch(part -> part == null || !isEqualOnlyToItself(part) || survivesARestore(part));
    }

    /** {@return whether a program may call any method that the class has, other than those of every object} */
    private boolean isUsable(Class<?> type) {
        return usable.stream().anyMatch(owner -> owner.isAssignableFrom(type));
    }

    private boolean survivesARestore(Object value) {
        return (Nature.of(value.getClass()) == Nature.ATOM) || remedies.isNumbered.test(value);
    }

    private static boolean isEqualOnlyToItself(Object value) {
        try {
            return !value.getClass().isArray()
                    && value.getClass().getMethod("equals", Object.class).getDeclaringClass() == Object.class;
        } catch (NoSuchMethodException e) {
            throw new IllegalStateException(e);
        }
    }

    private static Object valueOf(Hierarchy.Field field) {
        if (Type.getType(field.node().desc).getSort() < Type.ARRAY || (field.node().access & Opcodes.ACC_FINAL) == 0) {
            return null;
        }
        try {
            Class<?> owner = Class.forName(field.owner().name.replace('/', '.'));
            Class<?> type = MethodType.fromMethodDescriptorString("()" + field.node().desc, null)
                    .returnType();
            return RawFields.trustedLookup()
                    .findStaticVarHandle(owner, field.node().name, type)
                    .get();
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }
}
