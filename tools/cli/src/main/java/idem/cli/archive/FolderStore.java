package idem.cli.archive;

import idem.verifier.input.FileContent;
import java.io.File;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A file for each object. The folder must exist, so that a share which is not mounted is not taken for an empty archive. */
record FolderStore(Path root) implements ObjectStore {
    @Override
    public List<Item> list(String folder) throws IOException {
        return under(folder).stream().sorted(Comparator.comparing(Item::key)).toList();
    }

    @Override
    public Optional<Item> find(String key) throws IOException {
        return Optional.of(fileOf(key)).filter(Files::isRegularFile).map(file -> describe(key, file.toFile()));
    }

    @Override
    public byte[] read(String key, long position, int length) throws IOException {
        try (FileChannel file = FileChannel.open(fileOf(key))) {
            byte[] bytes = new byte[length];
            if (Channels.newInputStream(file.position(position)).readNBytes(bytes, 0, length) < length) {
                throw new StoreException(fileOf(key) + " is shorter than it was; restore it from a backup");
            }
            return bytes;
        }
    }

    @Override
    public Item put(String key, FileContent content) throws IOException {
        Path file = fileOf(key);
        for (int slash = key.indexOf('/'); slash >= 0; slash = key.indexOf('/', slash + 1)) {
            Path folder = root.resolve(key.substring(0, slash));
            if (!Files.isDirectory(folder)) {
                DraftFile.syncFolder(Files.createDirectories(folder).resolve(".."));
            }
        }
        DraftFile.replace(file, content);
        return describe(key, file.toFile());
    }

    @Override
    public boolean showsEveryChangeOf(Item item) {
        return !item.version().isEmpty();
    }

    @Override
    public void delete(String key) throws IOException {
        Files.deleteIfExists(fileOf(key));
    }

    @Override
    public String toString() {
        return root.toString();
    }

    /** Unlike {@link Files#walk}, it bears a file that goes meanwhile, and lists it all the same. */
    private List<Item> under(String folder) throws IOException {
        List<Item> items = new ArrayList<>();
        if (Files.notExists(fileOf(folder))) {
            return items;
        }
        try (Stream<Path> paths = Files.list(fileOf(folder))) {
            for (File file : paths.map(Path::toFile).toList()) {
                if (file.isDirectory()) {
                    items.addAll(under(folder + file.getName() + "/"));
                } else if (!DraftFile.isDraft(file.getName())) {
                    items.add(describe(folder + file.getName(), file));
                }
            }
        }
        return items;
    }

    /** The version is the time of the last change, which no program can set back, unlike the time of writing. */
    private static Item describe(String key, File file) {
        try {
            return new Item(
                    key,
                    file.length(),
                    Files.getAttribute(file.toPath(), "unix:ctime").toString());
        } catch (IOException gone) {
            return new Item(key, file.length(), "");
        }
    }

    private Path fileOf(String key) throws StoreException {
        if (!Files.isDirectory(root)) {
            throw new StoreException("the archive " + root + " is not a folder; mount it, or make it");
        }
        return root.resolve(key);
    }
}
