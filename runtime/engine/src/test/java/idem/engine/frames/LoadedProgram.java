package idem.engine.frames;

import idem.verifier.suspension.Suspendable;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** Test programs, compiled from source and entered as the engine enters one: through an untransformed dispatcher. */
final class LoadedProgram extends ClassLoader {
    private static final String DISPATCHER = "programs.Dispatcher";
    private static final Map<String, String> ENTRY = Map.of(
            "Case",
            "package programs; public interface Case { Object run(idem.engine.frames.Probe p) throws Exception; }",
            "Dispatcher",
            """
            package programs;
            public class Dispatcher
                    implements java.util.function.BiFunction<Object, idem.engine.frames.Probe, Object>,
                            idem.engine.frames.Dispatcher {
                public Object apply(Object target, idem.engine.frames.Probe p) {
                    try { return ((Case) target).run(p); } catch (Exception e) { return e; }
                }
            }
            """);

    final ResumePoints resumePoints = new ResumePoints(this);
    final SortedMap<String, byte[]> classes;

    LoadedProgram(SortedMap<String, byte[]> classes) {
        super(LoadedProgram.class.getClassLoader());
        this.classes = classes;
    }

    /** @param files names of source files among this package's resources */
    static LoadedProgram ofResources(String... files) {
        Map<String, String> sources = new TreeMap<>();
        for (String file : files) {
            try (var in = Objects.requireNonNull(LoadedProgram.class.getResourceAsStream(file + ".java"))) {
                sources.put(file, new String(in.readAllBytes(), StandardCharsets.UTF_8));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
        return compile(sources);
    }

    /** @param sources source text by file name, less its extension */
    static LoadedProgram compile(Map<String, String> sources) {
        List<JavaFileObject> units = new ArrayList<>();
        for (Map<String, String> group : List.of(ENTRY, sources)) {
            group.forEach((name, text) -> units.add(JavaFileObjects.source(name, text)));
        }
        var compiler = ToolProvider.getSystemJavaCompiler();
        var output = new JavaFileObjects(compiler.getStandardFileManager(null, null, null));
        var errors = new StringWriter();
        if (!compiler.getTask(errors, output, null, List.of("-g", "-proc:none"), null, units)
                .call()) {
            throw new IllegalArgumentException(errors.toString());
        }
        return new LoadedProgram(output.classes);
    }

    LoadedProgram transformed() {
        SortedMap<String, byte[]> program = new TreeMap<>(classes);
        byte[] dispatcher = program.remove(DISPATCHER);
        SortedMap<String, byte[]> result = Suspendable.transform(program);
        result.put(DISPATCHER, dispatcher);
        return new LoadedProgram(result);
    }

    /** {@return the names of the cases nested in one top-level class} */
    List<String> cases(String group) throws ClassNotFoundException {
        List<String> names = new ArrayList<>();
        for (Class<?> nested : loadClass("programs." + group).getDeclaredClasses()) {
            if (loadClass("programs.Case").isAssignableFrom(nested)) {
                names.add(group + '$' + nested.getSimpleName());
            }
        }
        return names;
    }

    /** {@return the case's result or exception, unless the context is suspending} */
    @SuppressWarnings("unchecked") // The dispatcher's source is above.
    Object start(String name, Probe probe) {
        return ((BiFunction<Object, Probe, Object>) create(DISPATCHER)).apply(create("programs." + name), probe);
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        byte[] bytes = classes.get(name);
        if (bytes == null) {
            throw new ClassNotFoundException(name);
        }
        return defineClass(name, bytes, 0, bytes.length);
    }

    private Object create(String name) {
        try {
            var constructor = loadClass(name).getDeclaredConstructor();
            constructor.setAccessible(true);
            return constructor.newInstance();
        } catch (ReflectiveOperationException e) {
            throw new LinkageError(name, e);
        }
    }

    /** Keeps the compiler's input and output in memory. */
    private static final class JavaFileObjects extends ForwardingJavaFileManager<JavaFileManager> {
        final SortedMap<String, byte[]> classes = new TreeMap<>();

        JavaFileObjects(JavaFileManager standard) {
            super(standard);
        }

        static JavaFileObject source(String name, String text) {
            return SimpleJavaFileObject.forSource(URI.create("memory:///" + name + ".java"), text);
        }

        @Override
        public JavaFileObject getJavaFileForOutput(
                Location location, String name, JavaFileObject.Kind kind, FileObject sibling) {
            return new SimpleJavaFileObject(URI.create("memory:///" + name + kind.extension), kind) {
                @Override
                public OutputStream openOutputStream() {
                    return new ByteArrayOutputStream() {
                        @Override
                        public void close() {
                            classes.put(name, toByteArray());
                        }
                    };
                }
            };
        }
    }
}
