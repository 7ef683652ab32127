package idem.verifier.resources;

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

    /** Adds a jar, with the checksum of each of its files, by path. */
    public void addJar(Path jar, Map<String, Long> checksums) {
        places.add(new Place(checksums.keySet()::stream, (path, mostBytes) -> {
            Long expected = checksums.get(path);
            return expected == null ? null : read(jar, path, expected, mostBytes);
        }));
    }

    /** Adds the files of a nested jar. */
    public void addUnpacked(Map<String, byte[]> files) {
        places.add(new Place(files.keySet()::stream, (path, mostBytes) -> {
            byte[] content = files.get(path);
            return content == null ? null : Arrays.copyOf(content, Math.min(content.length, mostBytes));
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
