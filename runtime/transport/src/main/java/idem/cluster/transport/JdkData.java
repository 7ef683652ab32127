package idem.cluster.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.spi.CharsetProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Provider;
import java.security.Security;
import java.text.DecimalFormatSymbols;
import java.time.ZoneOffset;
import java.time.chrono.AbstractChronology;
import java.time.chrono.Chronology;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.stream.Stream;
import java.util.zip.CRC32;

/**
 * Names the data that a program can reach and that may differ between two JDKs of one version. Distributions update the
 * time zones as a package of their own, {@code jlink} drops locales, a security policy drops digests, and files or jars
 * add currencies, calendars, zones and charsets. Like {@link Build}, it guards against mistakes only.
 */
final class JdkData {
    private static final List<Class<?>> SERVICES =
            List.of(ZoneRulesProvider.class, Chronology.class, AbstractChronology.class, CharsetProvider.class);

    private JdkData() {}

    /** Returns, for example, {@code time zones 2026a-5e0c11f2, locales 90b1d3aa, digests 0c7d2e19}. */
    static String describe() {
        Path home = Path.of(System.getProperty("java.home"));
        List<String> parts = new ArrayList<>();
        try {
            parts.add("time zones " + zones(home.resolve("lib/tzdb.dat")));
            add(parts, "locales", locales());
            add(parts, "digests", digests());
            add(parts, "added currencies", files(home.resolve("lib/currency.properties")));
            add(parts, "added calendars", files(home.resolve("conf/chronology")));
            add(parts, "added providers", providers());
        } catch (IOException e) {
            throw new UncheckedIOException("can't read the JDK's data in " + home + "; install the JDK again", e);
        }
        return String.join(", ", parts);
    }

    /** The JDK has two readers of this file. Both are made to read it now, since an update may replace it at any time. */
    private static String zones(Path rules) throws IOException {
        var _ = TimeZone.getTimeZone(ZoneOffset.UTC);
        String version = ZoneRulesProvider.getVersions("UTC").lastKey();
        // A distribution's JDK may have been changed to find the rules elsewhere.
        return Files.exists(rules) ? version + "-" + checksum(Files.readAllBytes(rules)) : version;
    }

    private static List<String> locales() {
        return Stream.of(DecimalFormatSymbols.getAvailableLocales())
                .map(Locale::toString)
                .toList();
    }

    private static List<String> digests() {
        Provider own = Security.getProvider("SUN");
        return own == null
                ? List.of()
                : own.getServices().stream()
                        .filter(service -> service.getType().equals("MessageDigest"))
                        .map(Provider.Service::getAlgorithm)
                        .toList();
    }

    private static List<String> files(Path place) throws IOException {
        List<String> found = new ArrayList<>();
        if (Files.isDirectory(place)) {
            try (Stream<Path> children = Files.list(place)) {
                for (Path child : children.toList()) {
                    found.addAll(files(child));
                }
            }
        } else if (Files.exists(place)) {
            found.add(place.getFileName() + " " + checksum(Files.readAllBytes(place)));
        }
        return found;
    }

    private static List<String> providers() {
        return SERVICES.stream()
                .flatMap(service -> ServiceLoader.load(service, ClassLoader.getSystemClassLoader()).stream())
                .<Class<?>>map(ServiceLoader.Provider::type)
                .filter(type -> !type.getModule().isNamed()
                        || !type.getModule().getName().startsWith("jdk."))
                .map(Class::getName)
                .toList();
    }

    private static void add(List<String> parts, String what, List<String> names) {
        if (!names.isEmpty()) {
            parts.add(what + " "
                    + checksum(String.join("\n", new TreeSet<>(names)).getBytes(UTF_8)));
        }
    }

    private static String checksum(byte[] bytes) {
        var crc = new CRC32();
        crc.update(bytes);
        return HexFormat.of().toHexDigits((int) crc.getValue());
    }
}
