package idem.verifier;

import idem.api.Program;
import idem.verifier.code.CodeCheck;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.jar.JarFile;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Builds jars in memory. */
final class Jars {
    private Jars() {}

    /** Returns the class files that a program reaches, as compiled, by their paths in a jar. */
    static SortedMap<String, byte[]> entriesOf(Class<? extends Program> program) {
        ProgramSource source = ProgramSource.ofClass(program);
        SortedMap<String, byte[]> entries = new TreeMap<>();
        for (String name :
                CodeCheck.check(program.getName(), source::classFile).classes().keySet()) {
            byte[] classFile = source.classFile(name);
            if (classFile != null) {
                entries.put(pathOf(name), classFile);
            }
        }
        return entries;
    }

    static String pathOf(String className) {
        return className.replace('.', '/') + ".class";
    }

    static Map<String, byte[]> withManifest(Map<String, byte[]> entries, String attribute) {
        Map<String, byte[]> all = new TreeMap<>(entries);
        all.put(JarFile.MANIFEST_NAME, ("Manifest-Version: 1.0\n" + attribute + "\n").getBytes(StandardCharsets.UTF_8));
        return all;
    }

    static byte[] zip(Map<String, byte[]> entries) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream zip = new ZipOutputStream(bytes)) {
            for (Map.Entry<String, byte[]> entry : entries.entrySet()) {
                ZipEntry header = new ZipEntry(entry.getKey());
                header.setTimeLocal(LocalDateTime.of(2000, 1, 1, 0, 0));
                zip.putNextEntry(header);
                zip.write(entry.getValue());
            }
        }
        return bytes.toByteArray();
    }
}
