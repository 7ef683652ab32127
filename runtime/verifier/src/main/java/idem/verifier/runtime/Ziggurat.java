package idem.verifier.runtime;

import idem.verifier.heap.RawFields;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.ClassNode;
import org.objectweb.asm.tree.MethodInsnNode;
import org.objectweb.asm.tree.MethodNode;

/**
 * The JDK's own methods for normal and exponential draws, loaded a second time with {@code StrictMath.exp} in place of {@code
 * Math.exp}. That function only decides whether a point is accepted, so a draw is plain Java's unless its point lies within the
 * last bit of the curve.
 */
final class Ziggurat {
    private static final String ORIGINAL = "jdk/internal/util/random/RandomSupport";
    private static final String COPY = ORIGINAL + "$Strict";
    private static final String METHODS = "computeNext";

    private static final Lookup STRICT = defineCopy();
    private static final MethodHandle GAUSSIAN = find("Gaussian");
    private static final MethodHandle EXPONENTIAL = find("Exponential");

    private Ziggurat() {}

    static double gaussian(RandomGenerator random) {
        try {
            return (double) GAUSSIAN.invokeExact(random);
        } catch (Throwable thrown) {
            throw Ziggurat.<RuntimeException>rethrow(thrown);
        }
    }

    static double exponential(RandomGenerator random) {
        try {
            return (double) EXPONENTIAL.invokeExact(random);
        } catch (Throwable thrown) {
            throw Ziggurat.<RuntimeException>rethrow(thrown);
        }
    }

    private static Lookup defineCopy() {
        try (InputStream in = Objects.requireNonNull(Object.class.getResourceAsStream("/" + ORIGINAL + ".class"))) {
            var original = new ClassNode();
            new ClassReader(in).accept(original, 0);
            var copy = new ClassWriter(0);
            copy.visit(original.version, Opcodes.ACC_FINAL | Opcodes.ACC_SUPER, COPY, null, "java/lang/Object", null);
            for (MethodNode method : original.methods) {
                if (method.name.startsWith(METHODS)) {
                    method.instructions.forEach(Ziggurat::makeStrict);
                    method.accept(copy);
                }
            }
            return RawFields.trustedLookup()
                    .in(Class.forName(ORIGINAL.replace('/', '.')))
                    .defineHiddenClass(copy.toByteArray(), true, Lookup.ClassOption.NESTMATE);
        } catch (IOException | ReflectiveOperationException e) {
            throw new LinkageError("can't copy the JDK's " + ORIGINAL, e);
        }
    }

    private static void makeStrict(AbstractInsnNode instruction) {
        if (instruction instanceof MethodInsnNode call) {
            if (call.owner.equals("java/lang/Math") && call.name.equals("exp")) {
                call.owner = "java/lang/StrictMath";
            } else if (call.owner.equals(ORIGINAL) && call.name.startsWith(METHODS)) {
                call.owner = COPY;
            }
        }
    }

    private static MethodHandle find(String distribution) {
        try {
            return STRICT.findStatic(
                    STRICT.lookupClass(),
                    METHODS + distribution,
                    MethodType.methodType(double.class, RandomGenerator.class));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("the JDK has no " + METHODS + distribution, e);
        }
    }

    /** What a program's {@code nextLong} throws must arrive as it is. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
    private static <T extends Throwable> T rethrow(Throwable thrown) throws T {
        throw (T) thrown;
    }
}
