package idem.verifier.jdk;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Method;
import idem.verifier.heap.DeepCopy;
import idem.verifier.heap.Nature;
import idem.verifier.heap.RawFields;
import idem.verifier.heap.StaticObjects;
import idem.verifier.jdk.Specimens.Specimen;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * Searches for every constant of the JDK's whose identity can matter, and requires a copy to keep it as it is. No verdict
 * excuses one. It reads the code that a program's calls reach, and all of that of the {@link Specimens}' parts.
 */
class JdkConstantsTest {
    private static final Jdk JDK = new Jdk();
    private static final StaticObjects STATICS =
            StaticObjects.of(new TreeMap<>(), JdkConstantsTest.class.getClassLoader());
    private static final List<Specimen<?>> SPECIMENS = Specimens.all();

    /** The static fields that are compared by identity, or that a program is given. */
    private static final Set<Field> TOLD_APART = new HashSet<>();
    /** The declared types of all that is compared by identity. */
    private static final Set<Class<?>> COMPARED_TYPES = new HashSet<>();
    /** The parts that two specimens have in common, which they can only have from static state. */
    private static final Map<Object, Specimen<?>> SHARED_PARTS = new IdentityHashMap<>();

    @BeforeAll
    static void search() throws Exception {
        Set<Class<?>> classes = new HashSet<>();
        for (Specimen<?> specimen : SPECIMENS) {
            Set<Object> parts = partsOf(specimen.maker().call());
            parts.forEach(part -> Stream.<Class<?>>iterate(part.getClass(), Objects::nonNull, Class::getSuperclass)
                    .map(type -> type.isHidden() ? type.getNestHost() : type)
                    .filter(type -> !type.isArray() && type.getModule().isNamed())
                    .forEach(classes::add));
            partsOf(specimen.maker().call()).stream()
                    .filter(parts::contains)
                    .forEach(part -> SHARED_PARTS.putIfAbsent(part, specimen));
        }
        for (Class<?> type : classes) {
            ClassNode code = new ClassNode();
            new ClassReader(type.getName()).accept(code, ClassReader.SKIP_DEBUG);
            code.methods.forEach(method -> visit(method, new Operands(code.name, method), false));
        }
        Set<Method> allowed = Set.copyOf(JDK.allowed().methods());
        Search.reached(JDK)
                .forEach(method -> visit(JDK.codeOf(method), JDK.operandsOf(method), allowed.contains(method)));
    }

    @Test
    void everyConstantThatIsComparedOrGivenToAProgramIsKept() {
        assertThat(TOLD_APART).hasSizeGreaterThan(100);
        assertThat(unkept(TOLD_APART.stream())).isEmpty();
    }

    /** These may be looked up in a table, and compared where no field is named. */
    @Test
    void everyConstantOfAClassThatIsComparedIsKept() {
        assertThat(COMPARED_TYPES).contains(Character.UnicodeBlock.class);
        assertThat(unkept(COMPARED_TYPES.stream()
                        .flatMap(type -> Stream.of(type.getDeclaredFields()).filter(field -> field.getType() == type))))
                .isEmpty();
    }

    @Test
    void everyPartThatComesFromStaticStateAndMayBeComparedIsKept() {
        Set<String> unkept = new TreeSet<>();
        SHARED_PARTS.forEach((part, specimen) -> {
            // The only lambdas that are compared are a pattern's classes of characters, and only while it is compiled.
            if (!isKept(part)
                    && !(part.getClass().isHidden()
                            && part.getClass().getPackageName().equals("java.util.regex"))
                    && COMPARED_TYPES.stream().anyMatch(type -> type.isInstance(part))) {
                unkept.add(part.getClass().getName() + " as "
                        + COMPARED_TYPES.stream()
                                .filter(type -> type.isInstance(part))
                                .toList());
            }
        });

        assertThat(unkept).isEmpty();
    }

    @Test
    void aCopyAnswersAsItsOriginal() throws Exception {
        List<Specimen<?>> unlike = new ArrayList<>();
        for (Specimen<?> specimen : SPECIMENS) {
            if (!answersAsItsCopy(specimen)) {
                unlike.add(specimen);
            }
        }

        assertThat(unlike).isEmpty();
    }

    @SuppressWarnings("unchecked")
    private static <T> boolean answersAsItsCopy(Specimen<T> specimen) throws Exception {
        T original = specimen.maker().call();
        T copy = (T) new DeepCopy(original, JdkConstantsTest::isKept).result();
        return specimen.question().ask(copy).equals(specimen.question().ask(original));
    }

    private static void visit(MethodNode code, Operands operands, boolean isAllowed) {
        for (AbstractInsnNode instruction : code.instructions) {
            int opcode = instruction.getOpcode();
            if (opcode == Opcodes.ARETURN && isAllowed) {
                noteFields(operands.origins(instruction, 0));
            }
            for (int depth = 0; depth < 2 && (opcode == Opcodes.IF_ACMPEQ || opcode == Opcodes.IF_ACMPNE); depth++) {
                noteFields(operands.origins(instruction, depth));
                // In equals, a comparison is only a shortcut.
                if (!code.name.equals("equals")) {
                    operands.types(instruction, depth).stream()
                            .filter(type -> type.getSort() == Type.OBJECT
                                    && !type.getInternalName().equals(Hierarchy.OBJECT))
                            .forEach(type -> COMPARED_TYPES.add(load(type.getInternalName())));
                }
            }
        }
    }

    private static void noteFields(List<AbstractInsnNode> origins) {
        for (AbstractInsnNode origin : origins) {
            if (origin instanceof FieldInsnNode read && read.getOpcode() == Opcodes.GETSTATIC) {
                TOLD_APART.add(Stream.<Class<?>>iterate(load(read.owner), Objects::nonNull, Class::getSuperclass)
                        .flatMap(type -> Stream.of(type.getDeclaredFields()))
                        .filter(field -> field.getName().equals(read.name))
                        .findFirst()
                        .orElseThrow());
            }
        }
    }

    private static Set<String> unkept(Stream<Field> fields) {
        return fields.filter(field -> Modifier.isStatic(field.getModifiers()) && Modifier.isFinal(field.getModifiers()))
                .filter(field -> !isKept(RawFields.getStatic(field)))
                .map(field -> field.getDeclaringClass().getName() + "." + field.getName())
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static boolean isKept(Object object) {
        return object == null || Nature.of(object.getClass()) != Nature.PLAIN || STATICS.numberOf(object) >= 0;
    }

    /** {@return all that a copy of it would meet} */
    private static Set<Object> partsOf(Object whole) {
        return new DeepCopy(whole, JdkConstantsTest::isKept).originals();
    }

    private static Class<?> load(String name) {
        try {
            return Class.forName(name.replace('/', '.'));
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException(e);
        }
    }
}
