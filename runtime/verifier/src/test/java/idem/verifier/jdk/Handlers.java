package idem.verifier.jdk;

import idem.verifier.classes.Hierarchy;
import idem.verifier.jdk.Hazard.Kind;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;
import org.objectweb.asm.tree.TryCatchBlockNode;

/** Judges the handlers in one of the JDK's methods. A {@code finally} block throws again what it caught, and is left out. */
final class Handlers {
    /** The last is what becomes of the first two once they have struck a static initializer. */
    private static final List<String> MACHINE_FAILURES =
            List.of("java/lang/StackOverflowError", "java/lang/OutOfMemoryError", "java/lang/NoClassDefFoundError");

    private static final List<String> WRAPPED_BY_REFLECTION = List.of("java/lang/reflect/InvocationTargetException");

    /** Their messages name a class loader's address or a local variable's slot, or depend on a flag. */
    private static final List<String> WORDED_BY_THE_JVM =
            List.of("java/lang/NullPointerException", "java/lang/ClassCastException", "java/lang/ArrayStoreException");

    /** Their messages are the same in every run, unless hot code may throw them without one. */
    private static final List<String> LOST_WHEN_HOT =
            List.of("java/lang/ArrayIndexOutOfBoundsException", "java/lang/ArithmeticException");

    private Handlers() {}

    static void visit(MethodNode code, Operands operands, Hierarchy hierarchy, Consumer<Kind> hazards) {
        for (TryCatchBlockNode block : code.tryCatchBlocks) {
            if (catchesAny(block, MACHINE_FAILURES, hierarchy)
                    || (catchesAny(block, WRAPPED_BY_REFLECTION, hierarchy) && isReflective(code))) {
                hazards.accept(Kind.HANDLER);
            } else if (catchesAny(block, WORDED_BY_THE_JVM, hierarchy) && isPassedOn(block, code, operands)) {
                hazards.accept(Kind.QUOTE);
            } else if (catchesAny(block, LOST_WHEN_HOT, hierarchy) && isPassedOn(block, code, operands)) {
                hazards.accept(Kind.HOT);
            }
        }
    }

    private static boolean catchesAny(TryCatchBlockNode block, List<String> thrown, Hierarchy hierarchy) {
        return block.type != null && thrown.stream().anyMatch(type -> hierarchy.isSubtype(type, block.type));
    }

    private static boolean isReflective(MethodNode code) {
        return Stream.of(code.instructions.toArray())
                .anyMatch(instruction ->
                        instruction instanceof MethodInsnNode call && call.owner.startsWith("java/lang/reflect/"));
    }

    private static boolean isPassedOn(TryCatchBlockNode block, MethodNode code, Operands operands) {
        for (AbstractInsnNode instruction : code.instructions) {
            if (instruction instanceof MethodInsnNode call) {
                int count = Type.getArgumentCount(call.desc) + (call.getOpcode() == Opcodes.INVOKESTATIC ? 0 : 1);
                for (int depth = 0; depth < count; depth++) {
                    if (operands.origins(call, depth).contains(block.handler)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
