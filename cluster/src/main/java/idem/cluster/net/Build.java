package idem.cluster.net;

import idem.api.Program;
import idem.engine.run.RunState;
import idem.verifier.Verifier;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Names the code that this process runs. Another build may write other bytes, or read a checkpoint another way.
 *
 * <p>The hash is of the files of the four modules that take part in a run, whether they are in jars or in folders. It
 * guards against mistakes only, so it is made from the checksums that a jar already lists, and costs a start next to
 * nothing.
 */
public final class Build {
    static final String JDK =
            Runtime.version().version().stream().map(String::valueOf).collect(Collectors.joining("."));

    /** The version, a plus sign, and the hash. */
    static final String IDEM = identify();

    private static final int HASH_DIGITS = 12;

    private Build() {}

    /** Returns a line that is equal in two processes if, and only if, they may work on the same run. */
    public static String describe() {
        return "Idem " + IDEM + " on JDK " + JDK;
    }

    static String hashOf(List<Path> jarsOrFolders) throws IOException {
        Map<String, Long> checksums = new TreeMap<>();
        for (Path place : jarsOrFolders) {
            checksums.putAll(Files.isDirectory(place) ? checksumsInFolder(place) : checksumsInJar(place));
        }
        checksums.keySet().removeIf(name -> !name.startsWith("idem/") || name.endsWith("/"));
        UUID digest = UUID.nameUUIDFromBytes(checksums.toString().getBytes(StandardCharsets.UTF_8));
        return digest.toString().replace("-", "").substring(0, HASH_DIGITS);
    }

    private static String identify() {
        List<Path> places = Stream.of(Program.class, Verifier.class, RunState.class, Build.class)
                .map(Build::placeOf)
                .toList();
        try (InputStream version = Objects.requireNonNull(Build.class.getResourceAsStream("version"))) {
            return new String(version.readAllBytes(), StandardCharsets.UTF_8).strip() + "+" + hashOf(places);
        } catch (IOException e) {
            throw new UncheckedIOException("can't read Idem's own code in " + places + "; install it again", e);
        }
    }

    private static Path placeOf(Class<?> type) {
        try {
            return Path.of(
                    type.getProtectionDomain().getCodeSource().getLocation().toURI());
        } catch (URISyntaxException e) {
            throw new IllegalStateException(type + " was not loaded from a file; put Idem's jars on the class path", e);
        }
    }

    private static Map<String, Long> checksumsInJar(Path jar) throws IOException {
        try (var zip = new ZipFile(jar.toFile())) {
            return zip.stream().collect(Collectors.toMap(ZipEntry::getName, ZipEntry::getCrc));
        }
    }

    private static Map<String, Long> checksumsInFolder(Path folder) throws IOException {
        Map<String, Long> checksums = new TreeMap<>();
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                var checksum = new CRC32();
                checksum.update(Files.readAllBytes(file));
                checksums.put(folder.relativize(file).toString(), checksum.getValue());
            }
        }
        return checksums;
    }
}
