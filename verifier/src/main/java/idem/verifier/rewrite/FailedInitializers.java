package idem.verifier.rewrite;

import idem.verifier.classes.Hierarchy;
import idem.verifier.classes.Libraries;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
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
 * those fails, the failure is kept in a constant, and thrown at whoever reads a static field of that class. The test
 * costs nothing once it is compiled.
 */
public final class FailedInitializers {
    private static final String STRING = "Ljava/lang/String;";
    private static final String THROWABLE = "java/lang/Throwable";

    private final Map<FieldNode, String> leftOut;
    private final Hierarchy hierarchy;
    private final Set<ClassNode> guarded = new HashSet<>();

    private FailedInitializers(Map<FieldNode, String> leftOut, Hierarchy hierarchy) {
        this.leftOut = leftOut;
        this.hierarchy = hierarchy;
    }

    /** Also makes each read of a constant in {@code leftOut} fail, with the message that it has there. */
    public static void defer(
            Collection<ClassNode> classes, Map<FieldNode, String> leftOut, Libraries libraries, Hierarchy hierarchy) {
        FailedInitializers failures = new FailedInitializers(leftOut, hierarchy);
        for (ClassNode type : classes) {
            // The JDK and the executors take an enum's constants without reading a field.
            if (libraries.contains(type.name) && (type.access & Opcodes.ACC_ENUM) == 0) {
                for (MethodNode method : type.methods) {
                    if (method.name.equals("<clinit>") && failures.guarded.add(type)) {
                        keepFailure(type, method);
                    }
                }
            }
        }
        if (!failures.guarded.isEmpty() || !leftOut.isEmpty()) {
            classes.forEach(type -> type.methods.forEach(method -> failures.guardReads(type, method)));
        }
    }

    private static void keepFailure(ClassNode type, MethodNode initializer) {
        int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC | Opcodes.ACC_FINAL | Opcodes.ACC_SYNTHETIC;
        type.fields.add(new FieldNode(access, failureOf(type), STRING, null, null));
        LabelNode start = new LabelNode();
        LabelNode handler = new LabelNode();
        initializer.instructions.insert(start);
        initializer.instructions.add(handler);
        if ((type.version & 0xFFFF) >= Opcodes.V1_6) {
            initializer.instructions.add(new FrameNode(Opcodes.F_NEW, 0, new Object[0], 1, new Object[] {THROWABLE}));
        }
        initializer.instructions.add(Substitutes.runtime("Constants", "describe", "(L" + THROWABLE + ";)" + STRING));
        initializer.instructions.add(new FieldInsnNode(Opcodes.PUTSTATIC, type.name, failureOf(type), STRING));
        initializer.instructions.add(new InsnNode(Opcodes.RETURN));
        initializer.tryCatchBlocks.add(new TryCatchBlockNode(start, handler, handler, THROWABLE));
        initializer.maxStack = Math.max(1, initializer.maxStack);
    }

    private void guardReads(ClassNode type, MethodNode method) {
        int maxStack = method.maxStack;
        ClassNode initialized = method.name.equals("<clinit>") ? type : null;
        for (AbstractInsnNode instruction : method.instructions.toArray()) {
            AbstractInsnNode load = instruction.getOpcode() == Opcodes.GETSTATIC
                    ? loadOfFailure((FieldInsnNode) instruction, initialized)
                    : null;
            if (load != null) {
                method.instructions.insertBefore(instruction, load);
                method.instructions.insertBefore(
                        instruction, Substitutes.runtime("Constants", "requireNoFailure", "(" + STRING + ")V"));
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
        return guarded.contains(field.owner()) && !field.owner().equals(initialized)
                ? new FieldInsnNode(Opcodes.GETSTATIC, read.owner, failureOf(field.owner()), STRING)
                : null;
    }

    /** A reader may have access to a class only through a subclass, so no two classes use the same name. */
    private static String failureOf(ClassNode type) {
        return "failure$" + type.name.replace('/', '$');
    }
}
