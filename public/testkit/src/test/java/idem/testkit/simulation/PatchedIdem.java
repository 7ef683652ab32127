package idem.testkit.simulation;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;

/** A second copy of all Idem's classes, some of them patched. The production code has no switch for its own bugs. */
public final class PatchedIdem extends ClassLoader {
    private final List<Patch> patches;

    private PatchedIdem(List<Patch> patches) {
        super(PatchedIdem.class.getClassLoader());
        this.patches = patches;
    }

    /** Calls a static method of {@link Trials} in the copy. Only the JDK's types can be passed in or out. */
    static <T> T run(List<Patch> patches, String trial, Object... arguments) throws ReflectiveOperationException {
        return run(patches, Trials.class, trial, arguments);
    }

    /** Does the same for a method of another class. */
    @SuppressWarnings("unchecked")
    public static <T> T run(List<Patch> patches, Class<?> owner, String trial, Object... arguments)
            throws ReflectiveOperationException {
        var copy = new PatchedIdem(patches);
        // A patch that first failed inside the run would break it, and so pass for the bug that it was to plant.
        for (Patch patch : patches) {
            var _ = copy.loadClass(patch.owner().replace('/', '.'));
        }
        Class<?> trials = copy.loadClass(owner.getName());
        var method = Stream.of(trials.getMethods())
                .filter(each -> each.getName().equals(trial))
                .findFirst()
                .orElseThrow();
        return (T) method.invoke(null, arguments);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!name.startsWith("idem.")) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : findClass(name);
        }
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        String path = name.replace('.', '/');
        try (InputStream in = getResourceAsStream(path + ".class")) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] classFile = in.readAllBytes();
            for (Patch patch : patches) {
                classFile = patch.owner().equals(path) ? patched(classFile, patch) : classFile;
            }
            return defineClass(name, classFile, 0, classFile.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] patched(byte[] classFile, Patch patch) {
        var type = new ClassNode();
        new ClassReader(classFile).accept(type, 0);
        patch.applyTo(type);
        var writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        type.accept(writer);
        return writer.toByteArray();
    }
}
