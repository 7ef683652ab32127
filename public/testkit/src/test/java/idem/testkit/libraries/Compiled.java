package idem.testkit.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Input;
import idem.corpus.Scenario;
import idem.testkit.simulation.Simulation;
import idem.testkit.simulation.Subject;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import idem.verifier.refusal.RefusedException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.jar.JarFile;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import javax.tools.ToolProvider;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.tree.ClassNode;

/**
 * A program that a test gives as source, for cases that need several packages, jars or a patched class. Its entry is
 * {@code model.Main}, which is a {@link Scenario}.
 */
public final class Compiled {
    private static final Pattern NAME =
            Pattern.compile("package ([\\w.]+);.*?(?:class|interface|enum|record) (\\w+)", Pattern.DOTALL);

    private final Path folder;
    /** The contents of the program's jar, by path. */
    final Map<String, byte[]> entries;

    public Compiled(Path folder, String... sources) throws IOException {
        this.folder = Files.createTempDirectory(folder, "program");
        entries = compile(this.folder, sources);
        for (Class<?> part : Scenario.class.getNestMembers()) {
            String path = part.getName().replace('.', '/') + ".class";
            try (InputStream in =
                    Objects.requireNonNull(Scenario.class.getClassLoader().getResourceAsStream(path))) {
                entries.put(path, in.readAllBytes());
            }
        }
    }

    /** {@return the source of an entry that computes {@code expression}} */
    static String giving(String expression) {
        return "package model; public class Main extends idem.corpus.Scenario {"
                + " public Object compute() throws Exception { return " + expression + "; } }";
    }

    /** Moves the classes whose paths begin so into a nested jar. */
    Compiled withLibrary(String prefix) throws IOException {
        Map<String, byte[]> library = new TreeMap<>(entries);
        library.keySet().removeIf(path -> !path.startsWith(prefix));
        entries.keySet().removeAll(library.keySet());
        entries.put("lib/library.jar", zip(library));
        return this;
    }

    /** Adds a file to the jar, and to the class path of plain Java. */
    public Compiled withResource(String path, byte[] content) throws IOException {
        entries.put(path, content);
        Path file = folder.resolve("classes").resolve(path);
        Files.createDirectories(file.getParent());
        Files.write(file, content);
        return this;
    }

    /** Changes a class as no compiler would. */
    Compiled patch(String name, Consumer<ClassNode> change) {
        ClassNode type = new ClassNode();
        new ClassReader(entries.get(name + ".class")).accept(type, 0);
        change.accept(type);
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        type.accept(writer);
        entries.put(name + ".class", writer.toByteArray());
        return this;
    }

    Compiled withManifest(String attribute) {
        entries.put(JarFile.MANIFEST_NAME, ("Manifest-Version: 1.0\n" + attribute + "\n").getBytes(UTF_8));
        return this;
    }

    /** {@return the code and place of each refusal} */
    List<String> refusals() {
        try {
            check();
            return List.of();
        } catch (RefusedException refused) {
            return refused.refusals().stream()
                    .map(refusal -> refusal.code().label() + " " + refusal.location())
                    .toList();
        }
    }

    CheckedProgram check() {
        return check(MemoryInput.EMPTY);
    }

    public CheckedProgram check(Input input) {
        try {
            Path jar = Files.write(folder.resolve("program.jar"), zip(entries));
            return Verifier.check(ProgramSource.ofJar(jar, "model.Main"), input);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String onTheReference() {
        return LibrariesTest.endOf(check());
    }

    String asPlainJava() throws Exception {
        try (var loader = new URLClassLoader(
                new URL[] {folder.resolve("classes").toUri().toURL()}, Scenario.class.getClassLoader())) {
            return String.valueOf(loader.loadClass("model.Main")
                    .asSubclass(Scenario.class)
                    .getConstructor()
                    .newInstance()
                    .compute());
        }
    }

    /** Also on the engine, where it is restored at every poll. */
    void assertRunsAsPlainJava() throws Exception {
        assertThat(onTheReference()).isEqualTo(asPlainJava());
        assertThat(Simulation.runWithRoundTrips(new Subject(this::check)).violations())
                .isEmpty();
    }

    static byte[] zip(Map<String, byte[]> entries) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (var zip = new ZipOutputStream(bytes)) {
            for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
                zip.putNextEntry(new ZipEntry(entry.getKey()));
                zip.write(entry.getValue());
            }
        }
        return bytes.toByteArray();
    }

    private static Map<String, byte[]> compile(Path folder, String... sources) throws IOException {
        Path classes = Files.createDirectory(folder.resolve("classes"));
        List<String> arguments = new ArrayList<>(List.of(
                "-proc:none", "-nowarn", "-cp", System.getProperty("java.class.path"), "-d", classes.toString()));
        for (String source : sources) {
            var name = NAME.matcher(source).results().findFirst().orElseThrow();
            Path file = Files.createDirectories(folder.resolve(name.group(1))).resolve(name.group(2) + ".java");
            arguments.add(Files.writeString(file, source).toString());
        }
        var errors = new ByteArrayOutputStream();
        int exitCode = ToolProvider.getSystemJavaCompiler().run(null, errors, errors, arguments.toArray(String[]::new));
        assertThat(exitCode).as(errors.toString(UTF_8)).isZero();
        Map<String, byte[]> entries = new TreeMap<>();
        try (Stream<Path> files = Files.walk(classes)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                entries.put(classes.relativize(file).toString(), Files.readAllBytes(file));
            }
        }
        return entries;
    }
}
