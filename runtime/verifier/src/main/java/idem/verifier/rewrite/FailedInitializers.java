package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Libraries;
import idem.verifier.classes.MalformedClassException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.FieldInsnNode;
import org.objectweb.asm.tree.FieldNode;
import org.objectweb.asm.tree.FrameNode;
import org.objectweb.asm.tree.InsnNode;
import org.objectweb.asm.tree.LabelNode;
import org.objectweb.asm.tree.LdcInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/**
 * Every initializer runs before the program starts, also those of a library's classes that it will never use. If one of
 * those fails, the failure is kept in a field of one generated class. It is thrown at whoever reads a static field of any
 * class that the initializer may have left half done.
 */
public final class FailedInitializers {
    /** The binary name of the generated class. */
    public static final String CLASS = "idem.Failures$";

    private static final String FAILURES = CLASS.replace('.', '/');
    private static final String STRING = "Ljava/lang/String;";
    private static final String THROWABLE = "java/lang/Throwable";

    private final Map<FieldNode, String> leftOut;
    private final Hierarchy hierarchy;
    private final ClassWriter failures = new ClassWriter(0);
    /** By class, the field that holds the failure of its group. */
    private final Map<String, String> fields = new HashMap<>();

    /** Covers a whole initializer. */
    private static final class Keeper extends TryCatchBlockNode {
        Keeper(LabelNode start, LabelNode handler) {
            super(start, handler, handler, THROWABLE);
        }
    }

    /** Each read of a constant in {@code leftOut} is to fail too, with the message that it has there. */
    public FailedInitializers(Map<FieldNode, String> leftOut, Hierarchy hierarchy) {
        this.leftOut = leftOut;
        this.hierarchy = hierarchy;
    }

    /**
     * Rewrites the classes, and returns the class file of {@link #CLASS}, or null if it is not needed.
     *
     * @param groups for each class, all those whose static state is in doubt if its initializer fails
     * @param reflective the classes for which that is not known, so that after a failure they can't be used at all
     */
    public byte @Nullable [] defer(
            Collection<ClassNode> classes,
            Map<String, Set<String>> groups,
            Set<String> reflective,
            Libraries libraries) {
        if (hierarchy.find(FAILURES) != null) {
            throw new MalformedClassException(FAILURES, "its name is reserved");
        }
        int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL | Opcodes.ACC_SUPER | Opcodes.ACC_SYNTHETIC;
        failures.visit(Opcodes.V17, access, FAILURES, null, Hierarchy.OBJECT, null);
        for (ClassNode type : classes) {
            Set<String> group = Objects.requireNonNull(groups.get(type.name));
            for (MethodNode method : type.methods) {
                // The JDK and the executors take an enum's constants without reading a field.
                if (method.name.equals("<clinit>")
                        && libraries.contains(type.name)
                        && group.stream().noneMatch(member -> hierarchy.isSubtype(member, "java/lang/Enum"))) {
                    keepFailure(type, method, fieldOf(type, group));
                    if (reflective.contains(type.name)) {
                        guardUses(type, fieldOf(type, group));
                    }
                }
            }
        }
        if (!fields.isEmpty() || !leftOut.isEmpty()) {
            classes.forEach(type -> type.methods.forEach(method -> guardReads(type, method)));
        }
        return fields.isEmpty() ? null : failures.toByteArray();
    }

    static boolean keepsFailure(TryCatchBlockNode block) {
        return block instanceof Keeper;
    }

    private String fieldOf(ClassNode type, Set<String> group) {
        String known = fields.get(type.name);
        if (known != null) {
            return known;
        }
        String field = "failure" + fields.size();
        failures.visitField(Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, field, STRING, null, null);
        group.forEach(member -> fields.put(member, field));
        return field;
    }

    private static void keepFailure(ClassNode type, MethodNode initializer, String field) {
        LabelNode start = new LabelNode();
        LabelNode handler = new LabelNode();
        initializer.instructions.insert(start);
        initializer.instructions.add(handler);
        if ((type.version & 0xFFFF) >= Opcodes.V1_6) {
            initializer.instructions.add(new FrameNode(Opcodes.F_NEW, 0, new Object[0], 1, new Object[] {THROWABLE}));
        }
        initializer.instructions.add(Substitutes.runtime("Constants", "describe", "(L" + THROWABLE + ";)" + STRING));
        initializer.instructions.add(new FieldInsnNode(Opcodes.PUTSTATIC, FAILURES, field, STRING));
        initializer.instructions.add(new InsnNode(Opcodes.RETURN));
        initializer.tryCatchBlocks.add(new Keeper(start, handler));
        initializer.maxStack = Math.max(1, initializer.maxStack);
    }

    /** Guards the methods whose first call would have run the initializer in plain Java. */
    private static void guardUses(ClassNode type, String field) {
        for (MethodNode method : type.methods) {
            if (method.name.equals("<init>")
                    || ((method.access & Opcodes.ACC_STATIC) != 0 && !method.name.equals("<clinit>"))) {
                method.instructions.insert(Substitutes.runtime("Constants", "requireNoFailure", "(" + STRING + ")V"));
                method.instructions.insert(new FieldInsnNode(Opcodes.GETSTATIC, FAILURES, field, STRING));
                method.maxStack = Math.max(1, method.maxStack);
            }
        }
    }

    /** The test follows the read, which may be what starts the initializer. */
    private void guardReads(ClassNode type, MethodNode method) {
        int maxStack = method.maxStack;
        ClassNode initialized = method.name.equals("<clinit>") ? type : null;
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            AbstractInsnNode load = instruction.getOpcode() == Opcodes.GETSTATIC
                    ? loadOfFailure((FieldInsnNode) instruction, initialized)
                    : null;
            if (load != null) {
                method.instructions.insert(
                        instruction, Substitutes.runtime("Constants", "requireNoFailure", "(" + STRING + ")V"));
                method.instructions.insert(instruction, load);
                method.maxStack = maxStack + 1;
            }
        }
    }

    private @Nullable AbstractInsnNode loadOfFailure(FieldInsnNode read, @Nullable ClassNode initialized) {
        Hierarchy.Field field = hierarchy.resolve(read);
        if (field == null) {
            return null;
        } else if (leftOut.containsKey(field.node())) {
            return new LdcInsnNode(leftOut.get(field.node()));
        }
        String failure = field.owner().equals(initialized) ? null : fields.get(field.owner().name);
        return failure == null ? null : new FieldInsnNode(Opcodes.GETSTATIC, FAILURES, failure, STRING);
    }
}
