package idem.engine.frames;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the code that a {@link Continuation} names. Keep one for each loaded program; threads may share it. */
public final class ResumePoints {
    /** The type of every resume copy: given the strand and a site, it returns its method's result, boxed. */
    static final MethodType TYPE = MethodType.methodType(Object.class, Strand.class, int.class);

    /** Ends the name of every resume copy. */
    static final String SUFFIX = "$resumed";

    private final ClassLoader program;
    private final Map<String, MethodHandle> copies = new ConcurrentHashMap<>();

    /** @param program the loader that defined the classes from {@link Suspendable#transform} */
    public ResumePoints(ClassLoader program) {
        this.program = program;
    }

    /** Joins the parts with a semicolon, which no class or method name contains. */
    static String name(String internalClassName, String copy, String sourceFile) {
        return internalClassName.replace('/', '.') + ';' + copy + ';' + sourceFile;
    }

    static String sourceFile(String name) {
        return parts(name)[2];
    }

    MethodHandle find(String name) {
        MethodHandle known = copies.get(name);
        return known != null ? known : copies.computeIfAbsent(name, this::link);
    }

    private MethodHandle link(String name) {
        String[] parts = parts(name);
        try {
            Class<?> owner = Class.forName(parts[0], false, program);
            return MethodHandles.privateLookupIn(owner, MethodHandles.lookup()).findStatic(owner, parts[1], TYPE);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot resume " + name + ": it was suspended in a different program", e);
        }
    }

    private static String[] parts(String name) {
        return name.split(";", 3);
    }
}
