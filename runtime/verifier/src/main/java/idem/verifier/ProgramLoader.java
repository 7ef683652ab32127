package idem.verifier;

import idem.api.Program;
import idem.verifier.classes.ApiLibrary;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.tree.ClassNode;

/**
 * Defines a program's classes from the bytes that the check returned. Beyond those, it sees only the JDK, the API and
 * the support for the rewrites, so a class on Idem's own class path is never run in place of a checked one.
 */
public class ProgramLoader extends ClassLoader {
    /** The name of every such loader, by which a stack trace shows which frames are program code. */
    public static final String NAME = "program";

    private static final List<String> SHARED = List.of("idem.api.", "idem.verifier.runtime.");
    private static final Set<String> JDK_PACKAGES = ModuleLayer.boot().modules().stream()
            .filter(module ->
                    module.getName().startsWith("java.") || module.getName().startsWith("jdk."))
            .flatMap(module -> module.getPackages().stream())
            .collect(Collectors.toUnmodifiableSet());

    private final SortedMap<String, byte[]> classes;
    private final List<String> alsoShared;

    /** Loads {@code classes}, which are keyed by binary name. */
    public ProgramLoader(SortedMap<String, byte[]> classes) {
        this(classes, List.of());
    }

    /**
     * Loads {@code classes}, and lets them see more of Idem.
     *
     * @param alsoShared prefixes of binary names, such as {@code "idem.engine.frames."}
     */
    public ProgramLoader(SortedMap<String, byte[]> classes, List<String> alsoShared) {
        super(NAME, Program.class.getClassLoader());
        this.classes = classes;
        this.alsoShared = List.copyOf(alsoShared);
    }

    /** Tells whether a class always comes from the JDK or from Idem, whatever a program's jar holds. */
    public static boolean isProvided(String binaryName) {
        return binaryName.startsWith("java.")
                || (SHARED.stream().anyMatch(binaryName::startsWith) && !ApiLibrary.contains(binaryName))
                || JDK_PACKAGES.contains(binaryName.substring(0, Math.max(0, binaryName.lastIndexOf('.'))));
    }

    /** Returns the name of the source file that one of the program's classes was compiled from, or the empty string. */
    public final String sourceOf(Class<?> type) {
        var node = new ClassNode();
        byte[] classFile = classes.get(type.getName());
        if (classFile != null) {
            new ClassReader(classFile).accept(node, ClassReader.SKIP_CODE);
        }
        return Objects.requireNonNullElse(node.sourceFile, "");
    }

    /** Loads each of the program's classes, in the order of their names, and initializes none. */
    public final Stream<Class<?>> programClasses() {
        return classes.keySet().stream().map(name -> {
            try {
                return loadClass(name);
            } catch (ClassNotFoundException e) {
                throw new LinkageError(name, e);
            }
        });
    }

    /** Defines a generated class beside the program's own, with access to the package that it is named in. */
    public final Class<?> define(String binaryName, byte[] classFile) {
        return defineClass(binaryName, classFile, 0, classFile.length);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            if (loaded != null) {
                return loaded;
            }
            // A program's class that is named like one of Idem's must stay the class that was checked.
            boolean shared = !classes.containsKey(name) && alsoShared.stream().anyMatch(name::startsWith);
            return shared || isProvided(name) ? getParent().loadClass(name) : findClass(name);
        }
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        byte[] classFile = classes.get(name);
        if (classFile == null) {
            throw new ClassNotFoundException(name);
        }
        return define(name, classFile);
    }
}
