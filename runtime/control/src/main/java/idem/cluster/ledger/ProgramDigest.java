package idem.cluster.ledger;

import idem.cluster.transport.Sha256;
import idem.verifier.program.Originals;
import idem.verifier.stored.Tag;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * What tells one program from another in every build, though each rewrites classes in its own way.
 *
 * @param classFilesSha256 of the class files that the check read, libraries included, as the compiler wrote them
 * @param isAllInJar whether its jar names no library outside itself
 */
public record ProgramDigest(
        @Tag(1) String classFilesSha256, @Tag(2) boolean isAllInJar) {
    /** Of a run that version 0.2.0 or an earlier one has recorded. */
    public static final ProgramDigest UNKNOWN = new ProgramDigest("", false);

    /** Takes no bytes for the jar of a bundled example. */
    public static ProgramDigest of(Originals originals, byte[] jar) {
        byte[] entry = originals.entryClass().getBytes(StandardCharsets.UTF_8);
        return new ProgramDigest(
                Sha256.ofAll(Stream.concat(Stream.of(entry), originals.classFiles().values().stream())
                        .toList()),
                namesNoLibrary(jar));
    }

    boolean isKnown() {
        return !classFilesSha256.isEmpty();
    }

    private static boolean namesNoLibrary(byte[] jar) {
        try (var zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
            ZipEntry entry = zip.getNextEntry();
            if (entry == null) {
                return false;
            }
            while (entry != null && !entry.getName().equalsIgnoreCase(JarFile.MANIFEST_NAME)) {
                entry = zip.getNextEntry();
            }
            return entry == null || !new Manifest(zip).getMainAttributes().containsKey(Attributes.Name.CLASS_PATH);
        } catch (IOException _) {
            // Some sound jars can't be read from the front. Their class files still tell.
            return false;
        }
    }
}
