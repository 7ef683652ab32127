package idem.verifier.resources;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/** The resources of a jar and its libraries. The first of a name wins. Few are ever wanted, so files are read only when asked for. */
public final class JarResources implements Resources {
    private interface Reader {
        byte @Nullable [] read(String path, int mostBytes) throws IOException;
    }

    private record Place(Supplier<Stream<String>> paths, Reader reader) {}

    private final List<Place> places = new ArrayList<>();

    /** Adds a jar, with the entry for each path, and the checksum of each entry. */
    public void addJar(Path jar, Map<String, String> entries, Map<String, Long> checksums) {
        addEntries(entries, (entry, mostBytes) -> read(jar, entry, requireNonNull(checksums.get(entry)), mostBytes));
    }

    /** Adds a nested jar, with the entry for each path, and the content of each entry. */
    public void addUnpacked(Map<String, String> entries, Map<String, byte[]> contents) {
        addEntries(entries, (entry, mostBytes) -> {
            byte[] content = requireNonNull(contents.get(entry));
            return Arrays.copyOf(content, Math.min(content.length, mostBytes));
        });
    }

    /** As in Java, a folder's entry reads as an empty file, with or without its slash. */
    private void addEntries(Map<String, String> entries, Reader ofEntry) {
        places.add(new Place(entries.keySet()::stream, (path, mostBytes) -> {
            String entry = entries.getOrDefault(path, entries.get(path + "/"));
            return entry == null ? null : ofEntry.read(entry, mostBytes);
        }));
    }

    public void addFolder(Path folder) {
        places.add(new Place(() -> Resources.pathsIn(folder), (path, mostBytes) -> {
            File file = new File(folder.toFile(), path);
            if (!file.isFile() || !file.toPath().normalize().startsWith(folder)) {
                return null;
            }
            try (InputStream in = Files.newInputStream(file.toPath())) {
                return in.readNBytes(mostBytes);
            }
        }));
    }

    @Override
    public byte @Nullable [] read(String path, int mostBytes) throws IOException {
        for (Place place : places) {
            byte[] content = place.reader.read(path, mostBytes);
            if (content != null) {
                return content;
            }
        }
        return null;
    }

    @Override
    public Stream<String> paths() {
        return places.stream().flatMap(place -> place.paths.get());
    }

    @Override
    public boolean areAllListed() {
        return true;
    }

    private static byte[] read(Path jar, String path, long checksum, int mostBytes) throws IOException {
        try (var zip = new ZipFile(jar.toFile())) {
            ZipEntry entry = zip.getEntry(path);
            byte[] content =
                    entry == null ? new byte[0] : zip.getInputStream(entry).readNBytes(mostBytes);
            var actual = new CRC32();
            actual.update(content);
            if (content.length < mostBytes && actual.getValue() != checksum) {
                throw new IOException(path + " in " + jar + " fails its checksum");
            }
            return content;
        }
    }
}
