package idem.verifier.runtime.kernel;

import static java.lang.invoke.MethodType.methodType;

import idem.verifier.OptimizingCompiler;
import idem.verifier.heap.RawFields;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.module.FindException;
import java.util.Optional;
import org.objectweb.asm.Type;

/**
 * This JVM's Vector API, where it is faster than a scalar loop. Its module is loaded when the first kernel runs, as the JDK
 * loads an agent's, so that no JVM needs {@code --add-modules}.
 *
 * @param inside defines classes in the API's package, where the JIT heeds their annotations
 * @param lanes how many longs or doubles a vector holds, which is a power of two
 */
record VectorUnit(Lookup inside, int lanes) {
    static final String PACKAGE = "jdk/incubator/vector/";

    private static final String MODULE = "jdk.incubator.vector";

    /** Narrower units lack some operations on longs, and could gain little. */
    private static final int FEWEST_LANES = 4;

    /** Only C2 turns the API's objects into registers. */
    static final Optional<VectorUnit> HERE = OptimizingCompiler.isOn() ? load() : Optional.empty();

    /** {@return the type of one of the constants of {@code VectorOperators}} */
    Type typeOfOperator(String name) {
        try {
            return Type.getType(
                    inside.findClass(MODULE + ".VectorOperators").getField(name).getType());
        } catch (ReflectiveOperationException e) {
            throw new InternalError("this JDK's Vector API has no " + name, e);
        }
    }

    private static Optional<VectorUnit> load() {
        try {
            Lookup trusted = RawFields.trustedLookup();
            Module module = (Module) trusted.findStatic(
                            Class.forName("jdk.internal.module.Modules"),
                            "loadModule",
                            methodType(Module.class, String.class))
                    .invokeExact(MODULE);
            Class<?> longs = Class.forName(module, MODULE + ".LongVector");
            Class<?> species = Class.forName(module, MODULE + ".VectorSpecies");
            Object preferred = longs.getField("SPECIES_PREFERRED").get(null);
            int lanes = (Integer) species.getMethod("length").invoke(preferred);
            return lanes >= FEWEST_LANES && Integer.bitCount(lanes) == 1
                    ? Optional.of(new VectorUnit(trusted.in(longs), lanes))
                    : Optional.empty();
        } catch (FindException _) {
            // The runtime was linked without the module.
            return Optional.empty();
        } catch (Error e) {
            throw e;
        } catch (Throwable e) {
            throw new InternalError("can't load " + MODULE, e);
        }
    }
}
