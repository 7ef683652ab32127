package idem.verifier;

import idem.verifier.resources.JarResources;
import idem.verifier.resources.ResourceClass;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The class files of a jar and its libraries. They are read once, so the bytes that run are the bytes that were checked,
 * and within limits, since the sizes that an archive declares may lie. The first class of a name wins.
 */
final class ProgramJar {
    private static final int MAX_UNPACKED_BYTES = 256 << 20;
    private static final int MAX_CLASS_BYTES = 16 << 20;
    private static final int MAX_ENTRIES = 500_000;
    private static final int MAX_NESTING = 4;
    private static final String VERSIONS = "META-INF/versions/";

    private final Map<String, byte[]> classFiles = new LinkedHashMap<>();
    private final Set<String> ownClasses = new LinkedHashSet<>();
    private final List<Folder> folders = new ArrayList<>();
    private final Map<String, Optional<byte[]>> chosen = new ConcurrentHashMap<>();
    private final Set<Path> visited = new HashSet<>();
    private final JarResources resources = new JarResources();
    private Attributes attributes = new Attributes();
    private int unpackedBytes;
    private int entries;

    /** It may hold anything, so its files are read only when asked for. The jars before it have the {@code hidden} ones. */
    private record Folder(Path root, Set<String> hidden) {
        Optional<byte[]> classFile(String path) {
            File file = new File(root.toFile(), path);
            if (hidden.contains(path) || !file.isFile()) {
                return Optional.empty();
            }
            try (InputStream in = Files.newInputStream(file.toPath())) {
                return Optional.of(in.readNBytes(MAX_CLASS_BYTES));
            } catch (IOException e) {
                throw new BadProgramException("can't read " + file + ": " + e.getMessage(), e);
            }
        }
    }

    private ProgramJar() {}

    static ProgramJar read(Path jar) {
        return read(jar, true);
    }

    /** Reads a jar that has come from another machine. If it has a Class-Path, the {@code libraries} stand for that, by their paths. */
    static ProgramJar readAlone(Path jar, Map<String, byte[]> libraries) {
        ProgramJar contents = read(jar, false);
        if (contents.attributes.containsKey(Attributes.Name.CLASS_PATH)) {
            libraries.forEach(contents.classFiles::putIfAbsent);
        }
        // The jar's file may be gone by the time that they are asked for.
        libraries.keySet().stream().filter(ResourceClass::isOne).forEach(contents::classFile);
        return contents;
    }

    private static ProgramJar read(Path jar, boolean followsClassPath) {
        ProgramJar contents = new ProgramJar();
        if (!Files.isRegularFile(jar)) {
            throw new BadProgramException(jar + ": no such jar file");
        }
        List<Path> classPath = new ArrayList<>(List.of(jar));
        for (int i = 0; i < (followsClassPath ? classPath.size() : 1); i++) {
            try {
                // Like the JVM, this looks beside the program's real file, and at what a library names before the next
                // library.
                classPath.addAll(i + 1, contents.readFile(i == 0 ? jar.toRealPath() : classPath.get(i), i == 0));
            } catch (IOException | IllegalArgumentException e) {
                throw new BadProgramException(
                        classPath.get(i) + " is not a usable jar (" + e.getMessage() + "); build or copy it again", e);
            } catch (OutOfMemoryError e) {
                contents.classFiles.clear();
                throw new BadProgramException(classPath.get(i) + " is too large to unpack in this JVM's memory", e);
            }
        }
        return contents;
    }

    byte @Nullable [] classFile(String path) {
        if (ResourceClass.isOne(path) && !classFiles.containsKey(path)) {
            return chosen.computeIfAbsent(path, _ -> Optional.of(ProgramSource.resourceClass(path, resources)))
                    .orElseThrow();
        }
        return chosen.computeIfAbsent(
                        path,
                        _ -> folders.stream()
                                .flatMap(folder -> folder.classFile(path).stream())
                                .findFirst()
                                .or(() -> Optional.ofNullable(classFiles.get(path))))
                .orElse(null);
    }

    /** Returns the paths of the class files that are in the jar itself, rather than in a library. */
    List<String> ownClasses() {
        return List.copyOf(ownClasses);
    }

    /** Tells whether a class is in another jar, or in a package that the manifest names as a library's. */
    boolean isLibrary(String path) {
        String packages = Objects.requireNonNullElse(attribute("Idem-Libraries"), "");
        return !ownClasses.contains(path)
                || Stream.of(packages.trim().split("[ ,]+", -1))
                        .anyMatch(name -> path.startsWith(name.replace('.', '/') + "/"));
    }

    @Nullable
    String attribute(String name) {
        return attributes.getValue(name);
    }

    /** Reads one jar or folder on the class path, and returns those that its manifest adds. */
    private List<Path> readFile(Path jar, boolean own) throws IOException {
        if (!visited.add(jar.toRealPath())) {
            return List.of();
        } else if (Files.isDirectory(jar)) {
            folders.add(new Folder(jar.normalize(), Set.copyOf(classFiles.keySet())));
            resources.addFolder(jar.normalize());
            return List.of();
        }
        Attributes manifest = new Attributes();
        Map<String, byte[]> classes = new LinkedHashMap<>();
        List<byte[]> nested = new ArrayList<>();
        Map<String, Long> checksums = new HashMap<>();
        try (ZipFile zip = new ZipFile(jar.toFile())) {
            for (ZipEntry entry : Collections.list(zip.entries())) {
                String path = entry.getName();
                checksums.putIfAbsent(path, entry.getCrc());
                boolean isManifest = path.equalsIgnoreCase(JarFile.MANIFEST_NAME);
                if (!isManifest && !isClass(path) && !path.endsWith(".jar")) {
                    continue;
                }
                byte[] bytes = unpack(entry, zip.getInputStream(entry));
                if (isManifest) {
                    manifest = new Manifest(new ByteArrayInputStream(bytes)).getMainAttributes();
                } else if (!isClass(path)) {
                    nested.add(bytes);
                } else {
                    classes.putIfAbsent(path, bytes);
                }
            }
        }
        add(classes, manifest);
        resources.addJar(jar, entriesByPath(checksums.keySet(), manifest), checksums);
        if (own) {
            ownClasses.addAll(classFiles.keySet());
            attributes = manifest;
        }
        for (byte[] library : nested) {
            readNested(library, 1);
        }
        return libraries(jar, manifest);
    }

    private void readNested(byte[] jar, int depth) throws IOException {
        if (depth > MAX_NESTING) {
            throw new IOException("jars are nested more than " + MAX_NESTING + " deep");
        }
        Attributes manifest = new Attributes();
        Map<String, byte[]> classes = new LinkedHashMap<>();
        List<byte[]> nested = new ArrayList<>();
        Map<String, byte[]> files = new HashMap<>();
        try (ZipInputStream zip = new ZipInputStream(new ByteArrayInputStream(jar))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                // Even an entry of no interest is inflated on the way to the next, so it counts against the limits.
                byte[] bytes = unpack(entry, zip);
                files.putIfAbsent(entry.getName(), bytes);
                if (isClass(entry.getName())) {
                    classes.putIfAbsent(entry.getName(), bytes);
                } else if (entry.getName().endsWith(".jar")) {
                    nested.add(bytes);
                } else if (entry.getName().equalsIgnoreCase(JarFile.MANIFEST_NAME)) {
                    manifest = new Manifest(new ByteArrayInputStream(bytes)).getMainAttributes();
                }
            }
        }
        add(classes, manifest);
        resources.addUnpacked(entriesByPath(files.keySet(), manifest), files);
        for (byte[] library : nested) {
            readNested(library, depth + 1);
        }
    }

    /** Adds one jar's classes. */
    private void add(Map<String, byte[]> classes, Attributes manifest) {
        entriesByPath(classes.keySet(), manifest).forEach((path, entry) -> {
            if (!path.startsWith(VERSIONS)) {
                classFiles.putIfAbsent(path, classes.get(entry));
            }
        });
    }

    /** Returns the entry that Java would find at each path. In a multi-release jar, that is the latest version that it can run. */
    private static Map<String, String> entriesByPath(Set<String> entries, Attributes manifest) {
        Map<String, String> chosen = new LinkedHashMap<>();
        if (Boolean.parseBoolean(manifest.getValue(Attributes.Name.MULTI_RELEASE))) {
            for (int release = Runtime.version().feature();
                    release >= JarFile.baseVersion().feature();
                    release--) {
                String folder = VERSIONS + release + "/";
                for (String entry : entries) {
                    if (entry.startsWith(folder) && !entry.startsWith("META-INF/", folder.length())) {
                        chosen.putIfAbsent(entry.substring(folder.length()), entry);
                    }
                }
            }
        }
        entries.forEach(entry -> chosen.putIfAbsent(entry, entry));
        return chosen;
    }

    private byte[] unpack(ZipEntry entry, InputStream in) throws IOException {
        if (++entries > MAX_ENTRIES) {
            throw new IOException("it has more than " + MAX_ENTRIES + " entries");
        }
        int leftBytes = MAX_UNPACKED_BYTES - unpackedBytes;
        int limitBytes = isClass(entry.getName()) ? Math.min(leftBytes, MAX_CLASS_BYTES) : leftBytes;
        byte[] bytes = in.readNBytes(limitBytes + 1);
        if (bytes.length > limitBytes) {
            throw new IOException("at " + entry.getName() + " it unpacks to more than " + (MAX_CLASS_BYTES >> 20)
                    + " MiB a class or " + (MAX_UNPACKED_BYTES >> 20) + " MiB in all");
        }
        unpackedBytes += bytes.length;
        CRC32 checksum = new CRC32();
        checksum.update(bytes);
        if (checksum.getValue() != entry.getCrc()) {
            throw new IOException(entry.getName() + " fails its checksum");
        }
        return bytes;
    }

    /** Like the JVM, this passes over a library that is missing. The check reports any class that is then needed. */
    private static List<Path> libraries(Path jar, Attributes manifest) {
        String classPath = manifest.getValue(Attributes.Name.CLASS_PATH);
        List<Path> libraries = new ArrayList<>();
        for (String name : classPath == null || classPath.isBlank()
                ? new String[0]
                : classPath.trim().split(" +", -1)) {
            URI location = jar.toUri().resolve(name);
            if ("file".equals(location.getScheme())
                    && (location.getPath().endsWith("/")
                            ? Files.isDirectory(Path.of(location))
                            : Files.isRegularFile(Path.of(location)))) {
                libraries.add(Path.of(location));
            }
        }
        return libraries;
    }

    private static boolean isClass(String path) {
        return path.endsWith(".class") && (!path.startsWith("META-INF/") || path.startsWith(VERSIONS));
    }
}
