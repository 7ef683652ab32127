package idem.verifier.runtime.kernel;

import java.lang.invoke.CallSite;
import java.lang.invoke.ConstantCallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.objectweb.asm.Type;

/**
 * Links what was a call of {@link idem.api.Lanes#forEach}. A kernel neither polls nor calls the program, so no frame or
 * snapshot can hold a vector, or show how many lanes are done at once.
 */
public final class Kernels {
    private record Source(MethodType type, String steps) {}

    /** A suspendable method has copies. They share a kernel, which is very slow until it has been compiled. */
    private static final ClassValue<Map<Source, MethodHandle>> BY_CALLER = new ClassValue<>() {
        @Override
        protected Map<Source, MethodHandle> computeValue(Class<?> caller) {
            return new ConcurrentHashMap<>();
        }
    };

    private Kernels() {}

    /**
     * The bootstrap method.
     *
     * @param type takes the count of lanes, and then what the kernel captures
     */
    public static CallSite link(Lookup caller, String name, MethodType type, String steps) {
        return new ConstantCallSite(
                BY_CALLER.get(caller.lookupClass()).computeIfAbsent(new Source(type, steps), Kernels::compile));
    }

    private static MethodHandle compile(Source source) {
        List<Step> steps = Step.decode(source.steps());
        MethodType type = source.type();
        Type[] captures = Type.getArgumentTypes(type.dropParameterTypes(0, 1).descriptorString());
        MethodHandle scalars = new ScalarLoop(captures, steps).define(type.insertParameterTypes(0, int.class));
        // The vectors return the first lane that they left, and the scalar loop goes on from there.
        return VectorUnit.HERE
                .map(unit -> MethodHandles.foldArguments(
                        scalars, new VectorLoop(captures, steps, unit).define(type.changeReturnType(int.class))))
                .orElseGet(() -> MethodHandles.insertArguments(scalars, 0, 0));
    }
}
