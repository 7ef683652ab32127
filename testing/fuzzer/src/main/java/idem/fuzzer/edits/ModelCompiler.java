package idem.fuzzer.edits;

import idem.verifier.program.Originals;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.StringWriter;
import java.net.URI;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import javax.tools.FileObject;
import javax.tools.ForwardingJavaFileManager;
import javax.tools.JavaCompiler;
import javax.tools.JavaFileManager;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** Compiles a model's source in memory. One thread uses it. */
final class ModelCompiler {
    private final JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
    private final JavaFileManager classPath = javac.getStandardFileManager(null, null, null);

    Originals compile(String source) {
        SortedMap<String, byte[]> classFiles = new TreeMap<>();
        var inMemory = new ForwardingJavaFileManager<>(classPath) {
            @Override
            public JavaFileObject getJavaFileForOutput(
                    Location location, String name, JavaFileObject.Kind kind, FileObject sibling) {
                return classFile(name.replace('.', '/') + kind.extension, classFiles);
            }
        };
        var errors = new StringWriter();
        List<JavaFileObject> sources = List.of(SimpleJavaFileObject.forSource(URI.create("Main.java"), source));
        if (!javac.getTask(errors, inMemory, null, List.of("-proc:none"), null, sources)
                .call()) {
            throw new IllegalStateException("the fuzzer wrote a model that does not compile: " + errors);
        }
        return new Originals("model.Main", classFiles, List.of());
    }

    private static JavaFileObject classFile(String path, SortedMap<String, byte[]> classFiles) {
        return new SimpleJavaFileObject(URI.create(path), JavaFileObject.Kind.CLASS) {
            @Override
            public OutputStream openOutputStream() {
                return new ByteArrayOutputStream() {
                    @Override
                    public void close() {
                        classFiles.put(path, toByteArray());
                    }
                };
            }
        };
    }
}
