package idem.verifier.resources;

import idem.verifier.runtime.ResourceCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;
import org.objectweb.asm.commons.Method;

/**
 * Writes a class that holds one resource, for a name that is a constant, or all of them, for a name that is computed. It passes for
 * one of the jar's own classes, and is checked like them.
 */
public final class ResourceClass {
    /** The internal name of the class that has all. */
    static final String OF_ALL = "idem/resources/All";

    /** These stand in for the JDK's methods, and take their receivers first. A loader is always null. */
    static final Method FOR_CLASS = Method.getMethod("java.io.InputStream open(Class, String)");

    static final Method FOR_LOADER = Method.getMethod("java.io.InputStream open(Object, String)");

    private static final String OF_ONE = "idem/resources/Of$";
    private static final Method FIND = Method.getMethod("java.io.InputStream find(String)");
    private static final Type CALLS = Type.getType(ResourceCalls.class);
    private static final Type STRING = Type.getType(String.class);

    private static final int MOST_BYTES = 32 << 20;
    private static final int MOST_FILES = 1000;

    /** A folder on the class path may hold anything. */
    private static final int MOST_PATHS_TRIED = 500_000;

    /** A constant has at most 65,535 bytes, and a character may take two. */
    private static final int PIECE_BYTES = 32_767;

    private final Type self;
    private final SortedMap<String, byte[]> files = new TreeMap<>();
    private String doubt = "";

    private ResourceClass(String name) {
        self = Type.getObjectType(name);
    }

    /** {@return whether a class file's path is that of such a class} */
    public static boolean isOne(String classPath) {
        return classPath.equals(OF_ALL + ".class")
                || (classPath.startsWith(OF_ONE)
                        && classPath.substring(OF_ONE.length()).matches("([0-9a-f]{2})*+\\.class"));
    }

    /** {@return the class file at a path for which {@link #isOne} holds} */
    public static byte[] write(String classPath, Resources resources) throws IOException {
        String name = classPath.substring(0, classPath.lastIndexOf('.'));
        var type = new ResourceClass(name);
        if (name.equals(OF_ALL)) {
            type.takeAll(resources);
        } else {
            type.take(
                    List.of(new String(
                            HexFormat.of().parseHex(name, OF_ONE.length(), name.length()), StandardCharsets.UTF_8)),
                    resources);
        }
        return type.toBytes();
    }

    /** {@return the internal name of the class for the resource at a path} */
    static String of(String path) {
        return OF_ONE + HexFormat.of().formatHex(path.getBytes(StandardCharsets.UTF_8));
    }

    private void takeAll(Resources resources) throws IOException {
        List<String> tried;
        try (Stream<String> paths = resources.paths()) {
            tried = paths.limit(MOST_PATHS_TRIED).toList();
        } catch (UncheckedIOException e) {
            doubt = "its name is computed, and a folder of the Class-Path can't be listed";
            return;
        }
        List<String> data = tried.stream()
                .filter(path -> ResourceCalls.isData(path) && !path.endsWith("/"))
                .distinct()
                .toList();
        if (tried.size() == MOST_PATHS_TRIED || data.size() > MOST_FILES) {
            doubt = "its name is computed, and the program has over " + MOST_FILES
                    + " resources; make the name a constant";
            return;
        }
        doubt = resources.areAllListed()
                ? ""
                : "its name is computed, and in a test only folders are searched for those";
        Stream<String> folders = tried.stream()
                .filter(path -> ResourceCalls.isData(path) && path.endsWith("/"))
                .distinct()
                .sorted()
                .limit(MOST_FILES)
                .flatMap(path -> Stream.of(path, path.substring(0, path.length() - 1)));
        take(Stream.concat(data.stream(), folders).toList(), resources);
    }

    private void take(List<String> paths, Resources resources) throws IOException {
        int leftBytes = MOST_BYTES;
        for (String path : paths) {
            byte[] content = resources.read(path, leftBytes + 1);
            leftBytes -= content == null ? 0 : content.length;
            if (leftBytes < 0) {
                files.clear();
                doubt = (paths.size() == 1 ? "it takes" : "its name is computed, and all resources together take")
                        + " over " + (MOST_BYTES >> 20) + " MiB; put large files in the run's input";
                return;
            } else if (content != null) {
                files.put(path, content);
            }
        }
    }

    private byte[] toBytes() {
        var type = new ClassWriter(ClassWriter.COMPUTE_FRAMES);
        int access = Opcodes.ACC_PUBLIC | Opcodes.ACC_FINAL | Opcodes.ACC_SUPER;
        type.visit(Opcodes.V17, access, self.getInternalName(), null, "java/lang/Object", null);

        GeneratorAdapter code = begin(FOR_CLASS, type);
        code.loadArgs();
        code.invokeStatic(CALLS, Method.getMethod("String pathOf(Class, String)"));
        code.invokeStatic(self, FIND);
        end(code);

        code = begin(FOR_LOADER, type);
        code.loadArg(1);
        code.invokeStatic(self, FIND);
        end(code);

        code = begin(FIND, type);
        int number = 0;
        for (Map.Entry<String, byte[]> file : files.entrySet()) {
            var opener = Method.getMethod("java.io.InputStream file" + number++ + "()");
            writeOpener(file.getValue(), begin(opener, type));
            Label next = code.newLabel();
            code.loadArg(0);
            code.push(file.getKey());
            code.invokeVirtual(STRING, Method.getMethod("boolean equals(Object)"));
            code.ifZCmp(GeneratorAdapter.EQ, next);
            code.invokeStatic(self, opener);
            code.returnValue();
            code.mark(next);
        }
        if (doubt.isEmpty() && !self.getInternalName().equals(OF_ALL)) {
            code.push((String) null);
        } else {
            code.loadArg(0);
            code.push(doubt);
            code.invokeStatic(CALLS, Method.getMethod("java.io.InputStream missing(String, String)"));
        }
        end(code);
        return type.toByteArray();
    }

    private static void writeOpener(byte[] content, GeneratorAdapter code) {
        int pieces = Math.ceilDiv(content.length, PIECE_BYTES);
        code.push(pieces);
        code.newArray(STRING);
        for (int piece = 0; piece < pieces; piece++) {
            int from = piece * PIECE_BYTES;
            code.dup();
            code.push(piece);
            code.push(new String(
                    content, from, Math.min(PIECE_BYTES, content.length - from), StandardCharsets.ISO_8859_1));
            code.arrayStore(STRING);
        }
        code.invokeStatic(CALLS, Method.getMethod("java.io.InputStream open(String[])"));
        end(code);
    }

    private static GeneratorAdapter begin(Method method, ClassWriter type) {
        return new GeneratorAdapter(Opcodes.ACC_PUBLIC | Opcodes.ACC_STATIC, method, null, null, type);
    }

    private static void end(GeneratorAdapter code) {
        code.returnValue();
        code.endMethod();
    }
}
