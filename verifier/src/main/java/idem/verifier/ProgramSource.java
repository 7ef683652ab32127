package idem.verifier;

import idem.api.Program;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The class files of a program that has not been checked yet. None of its code has run. */
public final class ProgramSource {
    private final String entryClass;
    private final Function<String, byte @Nullable []> classFilesByPath;

    private ProgramSource(String entryClass, Function<String, byte @Nullable []> classFilesByPath) {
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
        return new ProgramSource(EntryPoint.find(jar, contents), contents::classFile);
    }

    /**
     * Reads a jar, and takes the program in it that {@code name} means, whatever its manifest says.
     *
     * @param name a class's full name, or as much of its end as tells it from the jar's other programs
     * @throws BadProgramException if the jar is unreadable or too large, or not exactly one program has that name
     */
    public static ProgramSource ofJar(Path jar, String name) {
        ProgramJar contents = ProgramJar.read(jar);
        return new ProgramSource(EntryPoint.named(name, jar, contents), contents::classFile);
    }

    /** Reads class files through the loader of {@code program}. The classes that it has loaded are not used. */
    public static ProgramSource ofClass(Class<? extends Program> program) {
        return new ProgramSource(program.getName(), path -> {
            try (InputStream in = program.getClassLoader().getResourceAsStream(path)) {
                return in == null ? null : in.readAllBytes();
            } catch (IOException e) {
                throw new BadProgramException("can't read " + path + ": " + e.getMessage(), e);
            }
        });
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
        return ProgramLoader.isProvided(name.replace('/', '.'))
                ? null
                : classFilesByPath.apply(name.replace('.', '/') + ".class");
    }
}
