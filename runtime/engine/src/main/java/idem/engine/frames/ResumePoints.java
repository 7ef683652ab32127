package idem.engine.frames;

import idem.verifier.suspension.ResumeCopy;
import idem.verifier.suspension.Suspendable;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the code that a {@link Continuation} names. Keep one for each loaded program; threads may share it. */
public final class ResumePoints {
    private static final MethodType TYPE =
            MethodType.fromMethodDescriptorString(ResumeCopy.DESCRIPTOR, ContinuationContext.class.getClassLoader());

    private final ClassLoader program;
    private final Map<String, MethodHandle> copies = new ConcurrentHashMap<>();

    /** @param program the loader that defined the classes from {@link Suspendable#transform} */
    public ResumePoints(ClassLoader program) {
        this.program = program;
    }

    MethodHandle find(String name) {
        MethodHandle known = copies.get(name);
        return known != null ? known : copies.computeIfAbsent(name, this::link);
    }

    private MethodHandle link(String name) {
        String[] parts = ResumeCopy.parts(name);
        try {
            Class<?> owner = Class.forName(parts[0], false, program);
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findStatic(owner, parts[1], TYPE);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot resume " + name + ": it was suspended in a different program", e);
        }
    }
}
