package idem.verifier.jdk;

import idem.verifier.classes.Method;
import idem.verifier.runtime.Hashes;
import java.time.LocalDate;
import java.time.Period;
import java.util.List;
import java.util.stream.IntStream;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;

/** Finds the JDK's own {@code ==} on what may be two equal boxes, strings or dates. Caches and restores decide that. */
final class Twins {
    /** Between them, these have every supertype that a value can have. */
    private static final List<Class<?>> SAMPLES = List.of(String.class, Long.class, LocalDate.class, Period.class);

    private Twins() {}

    /** Comparisons with a constant are left to {@link Statics}, and in {@code equals} one is only a shortcut. */
    static boolean areToldApartBy(Method method, AbstractInsnNode instruction, Jdk jdk) {
        if ((instruction.getOpcode() != Opcodes.IF_ACMPEQ && instruction.getOpcode() != Opcodes.IF_ACMPNE)
                || method.node().name.equals("equals")) {
            return false;
        }
        Operands operands = jdk.operandsOf(method);
        return IntStream.of(0, 1)
                .allMatch(depth -> operands.origins(instruction, depth).stream()
                                .anyMatch(origin -> origin.getOpcode() != Opcodes.GETSTATIC)
                        && operands.types(instruction, depth).stream().anyMatch(type -> canHoldAValue(type, jdk)));
    }

    private static boolean canHoldAValue(Type type, Jdk jdk) {
        Class<?> declared = type.getSort() == Type.OBJECT ? jdk.load(type.getInternalName()) : null;
        return declared != null
                && (Hashes.isLeftToTheJdk(declared) || SAMPLES.stream().anyMatch(declared::isAssignableFrom));
    }
}
