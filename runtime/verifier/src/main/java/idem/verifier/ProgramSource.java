package idem.verifier;

import idem.api.Program;
import idem.verifier.classes.ApiLibrary;
import idem.verifier.input.RunInput;
import idem.verifier.program.Originals;
import idem.verifier.resources.LoaderResources;
import idem.verifier.resources.ResourceClass;
import idem.verifier.resources.Resources;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The class files of a program that has not been checked yet. None of its code has run. */
public final class ProgramSource {
    private final String entryClass;
    private final CompletableFuture<Originals> passedCode = new CompletableFuture<>();
    private final Function<String, byte @Nullable []> classFilesByPath;
    private final Predicate<String> isLibraryByPath;
    private final Map<String, byte[]> read = new ConcurrentHashMap<>();
    private final Map<String, Boolean> libraries = new ConcurrentHashMap<>();
    private volatile Consumer<RunInput> keptFileListener = _ -> {};

    private ProgramSource(
            String entryClass,
            Function<String, byte @Nullable []> classFilesByPath,
            Predicate<String> isLibraryByPath) {
        this.isLibraryByPath = isLibraryByPath;
        this.entryClass = entryClass;
        this.classFilesByPath = classFilesByPath;
    }

    /**
     * Reads a jar. Libraries may be shaded into it, nested in it as jars, or named by its manifest's Class-Path.
     *
     * @throws BadProgramException if it is unreadable or too large, or has no single entry point
     */
    public static ProgramSource ofJar(Path jar) {
        ProgramJar contents = ProgramJar.read(jar);
        return new ProgramSource(EntryPoint.find(jar, contents), contents::classFile, contents::isLibrary);
    }

    /**
     * Reads a jar, and takes the program in it that {@code name} means, whatever its manifest says.
     *
     * @param name a class's full name, or as much of its end as tells it from the jar's other programs
     * @throws BadProgramException if the jar is unreadable or too large, or not exactly one program has that name
     */
    public static ProgramSource ofJar(Path jar, String name) {
        ProgramJar contents = ProgramJar.read(jar);
        return new ProgramSource(EntryPoint.named(name, jar, contents), contents::classFile, contents::isLibrary);
    }

    /**
     * Reads class files through the loader of {@code program}. The classes that it has loaded are not used. Those that lie
     * with it are its own: in the same jar, or in any folder if it is in one.
     */
    public static ProgramSource ofClass(Class<? extends Program> program) {
        String home = homeOf(program.getName().replace('.', '/') + ".class", program.getClassLoader());
        Function<String, byte @Nullable []> classFiles = path -> {
            if (ResourceClass.isOne(path)) {
                return resourceClass(path, new LoaderResources(program.getClassLoader()));
            }
            try (InputStream in = program.getClassLoader().getResourceAsStream(path)) {
                return in == null ? null : in.readAllBytes();
            } catch (IOException e) {
                throw new BadProgramException("can't read " + path + ": " + e.getMessage(), e);
            }
        };
        return new ProgramSource(
                program.getName(),
                classFiles,
                path -> !homeOf(path, program.getClassLoader()).equals(home));
    }

    /**
     * Reads a jar away from the libraries on its Class-Path, and takes those from what an {@code earlier} check has read.
     *
     * @param name as for {@link #ofJar(Path, String)}, or empty
     */
    public static ProgramSource ofLoneJar(Path jar, String name, Originals earlier) {
        ProgramJar contents = ProgramJar.readAlone(jar, earlier.classFiles());
        String entry = name.isEmpty() ? EntryPoint.find(jar, contents) : EntryPoint.named(name, jar, contents);
        return new ProgramSource(entry, contents::classFile, contents::isLibrary);
    }

    /** Takes the class files that an earlier check has read. */
    public static ProgramSource of(Originals originals) {
        return new ProgramSource(
                originals.entryClass(),
                Map.copyOf(originals.classFiles())::get,
                Set.copyOf(originals.libraries())::contains);
    }

    static byte[] resourceClass(String path, Resources resources) {
        try {
            return ResourceClass.write(path, resources);
        } catch (IOException e) {
            throw new BadProgramException(
                    "can't read a resource (" + e.getMessage() + "); build or copy the jar again", e);
        }
    }

    /** {@return the jar that holds a file, or else the kind of its location} */
    private static String homeOf(String path, ClassLoader loader) {
        URL location = loader.getResource(path);
        if (location == null) {
            return "";
        }
        int endOfJar = location.getPath().lastIndexOf("!/");
        return endOfJar < 0 ? location.getProtocol() : location.getPath().substring(0, endOfJar);
    }

    /** Returns the binary name of the class that implements {@link Program}. */
    public String entryClass() {
        return entryClass;
    }

    /**
     * Returns a class file of the program or its libraries, or null if there is none. A jar's own copy of a class of the
     * JDK or the API is never returned, since it would never be loaded.
     *
     * @param name with dots or slashes between packages
     */
    public byte @Nullable [] classFile(String name) {
        if (ApiLibrary.contains(name)) {
            return ApiLibrary.classFile(name);
        }
        return ProgramLoader.isProvided(name.replace('/', '.'))
                ? null
                : read.computeIfAbsent(name.replace('.', '/') + ".class", classFilesByPath);
    }

    /** {@return the class files, once a check has passed them, which is before it runs the wiring} */
    public CompletableFuture<Originals> passedCode() {
        return passedCode;
    }

    /** Has a check give {@code listener} each file as soon as it is likely that a cluster must keep it, though the rest may yet be refused. It must not block. */
    public void whenFileIsKept(Consumer<RunInput> listener) {
        keptFileListener = listener;
    }

    Consumer<RunInput> keptFileListener() {
        return keptFileListener;
    }

    /** {@return all that has been read so far} */
    Originals originals() {
        return new Originals(
                entryClass,
                new TreeMap<>(read),
                libraries.entrySet().stream()
                        .filter(Map.Entry::getValue)
                        .map(Map.Entry::getKey)
                        .sorted()
                        .toList());
    }

    /** Tells whether a class, given by its internal name, came as part of a library. */
    boolean isPackedAsLibrary(String name) {
        return libraries.computeIfAbsent(name + ".class", isLibraryByPath::test);
    }
}
