package idem.cluster.transport;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Names the code that this process runs, and the JDK's data. Another build may write other bytes, or read a checkpoint another way.
 *
 * <p>The hash is of the files of the modules that take part in a run, and of the libraries that decide a table's bytes, whether they are in jars or in folders. It
 * guards against mistakes only, so it is made from the checksums that a jar already lists, without unpacking it.
 */
public final class Build {
    /** A file from each of those modules and libraries. They are not named by class, so that none is loaded for this. */
    static final List<String> PARTS = List.of(
            "idem/api/Program.class",
            "idem/verifier/Verifier.class",
            "idem/engine/run/RunState.class",
            "idem/cluster/transport/Build.class",
            "idem/cluster/store/BlobStore.class",
            "idem/cluster/ledger/Ledger.class",
            "idem/cluster/node/Node.class",
            "idem/codecs/LibraryCodecs.class",
            "org/apache/parquet/column/Encoding.class",
            "org/apache/parquet/column/values/bitpacking/Packer.class",
            "org/apache/parquet/bytes/BytesInput.class",
            "org/apache/parquet/format/Util.class",
            "io/airlift/compress/Compressor.class",
            "com/jcraft/jzlib/Deflater.class");

    private static final String[] PACKAGES = {
        "idem/", "org/apache/parquet/", "shaded/parquet/", "io/airlift/compress/", "com/jcraft/jzlib/"
    };

    static final String JDK =
            Runtime.version().version().stream().map(String::valueOf).collect(Collectors.joining("."));

    /** The version, a plus sign, and the hash. */
    static final String IDEM = identify();

    private static final String WITHOUT_C2 = ", IDEM_C2=off";

    /** What of the JDK may differ within one version. One node with C2 would bring its faults into a run that is to have none. */
    private static final String DATA = JdkData.describe() + ("off".equals(System.getenv("IDEM_C2")) ? WITHOUT_C2 : "");

    private static final int HASH_DIGITS = 12;
    private static final Pattern DESCRIPTION = Pattern.compile("Idem (\\S+) on JDK (\\S+) with (.*)");

    private Build() {}

    /** Returns a line that is equal in two processes if, and only if, they may work on the same run. */
    public static String describe() {
        return "Idem " + IDEM + " on JDK " + JDK + " with " + DATA;
    }

    /** Says whether two descriptions are of the same code and data, and so must give the same bytes, with any compiler. */
    public static boolean computeAlike(String one, String other) {
        return one.replace(WITHOUT_C2, "").equals(other.replace(WITHOUT_C2, ""));
    }

    /** Returns the short form of {@link #describe}. */
    public static String id() {
        return idOf(describe());
    }

    /** Shortens a description to, say, {@code 1.2.3+5e0c11f290b1/25.0.3/0c7d2e19}, since every node is told every other's. */
    public static String idOf(String description) {
        Matcher parts = DESCRIPTION.matcher(description);
        return parts.matches()
                ? parts.group(1) + "/" + parts.group(2) + "/"
                        + HexFormat.of().toHexDigits(parts.group(3).hashCode())
                : description;
    }

    /** Returns the release's number, such as {@code 1.2.3}. */
    public static String version() {
        return IDEM.substring(0, IDEM.lastIndexOf('+'));
    }

    /** Hashes the whole of each module that holds one of {@code types}. */
    public static String hashOfModules(Class<?>... types) {
        return hashOfPlacesOf(Stream.of(types)
                .map(type -> type.getName().replace('.', '/') + ".class")
                .toList());
    }

    static String hashOfPlacesOf(List<String> files) {
        List<Path> places = files.stream().map(Build::placeOf).toList();
        try {
            return hashOf(places);
        } catch (IOException e) {
            throw new UncheckedIOException("can't read Idem's own code in " + places + "; install it again", e);
        }
    }

    /** Adds up the files' hashes, so that their order does not matter. */
    static String hashOf(List<Path> jarsOrFolders) throws IOException {
        long sum = 0;
        for (Path place : jarsOrFolders) {
            sum += Files.isDirectory(place) ? hashOfFolder(place) : hashOfJar(place);
        }
        return HexFormat.of().toHexDigits(sum, HASH_DIGITS);
    }

    private static String identify() {
        // A module's own tests run without the modules above it.
        String hash = hashOfPlacesOf(PARTS.stream()
                .filter(part -> Build.class.getResource("/" + part) != null)
                .toList());
        try (InputStream version = Objects.requireNonNull(Build.class.getResourceAsStream("version"))) {
            return new String(version.readAllBytes(), StandardCharsets.UTF_8).strip() + "+" + hash;
        } catch (IOException e) {
            throw new UncheckedIOException("can't read Idem's version; install it again", e);
        }
    }

    /** Asks the class path. A class from a cache names as its source the place where the cache was made. */
    private static Path placeOf(String file) {
        String url = Objects.requireNonNull(Build.class.getResource("/" + file), file)
                .toString();
        String place = url.substring(0, url.length() - file.length());
        return Path.of(URI.create(place.replaceAll("^jar:|!/$", "")));
    }

    private static long hashOfJar(Path jar) throws IOException {
        long sum = 0;
        try (var zip = new ZipFile(jar.toFile())) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                sum += entry.isDirectory() ? 0 : hashOfFile(entry.getName(), entry.getCrc());
            }
        }
        return sum;
    }

    private static long hashOfFolder(Path folder) throws IOException {
        long sum = 0;
        try (Stream<Path> paths = Files.walk(folder)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                var checksum = new CRC32();
                checksum.update(Files.readAllBytes(file));
                sum += hashOfFile(folder.relativize(file).toString(), checksum.getValue());
            }
        }
        return sum;
    }

    /** Leaves out what only a jar has, such as its manifest. */
    private static long hashOfFile(String name, long crc) {
        for (String known : PACKAGES) {
            if (name.startsWith(known)) {
                return new SplittableRandom((long) name.hashCode() << 32 | crc).nextLong();
            }
        }
        return 0;
    }
}
