package idem.cluster.cache;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.cluster.store.Folders;
import idem.cluster.time.ChangingKeys;
import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.Sha256;
import idem.engine.ports.CacheDisk;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder with a subfolder of files for each run. It takes at most a quarter of the room that the disk would have without it, so it
 * shrinks as the store grows. The runs that were used longest ago go first, each as a whole. Those in use lose only as many files as they must, and their tapes last.
 *
 * <p>One thread at a time may use it. No trouble with a file goes further than the node's log.
 */
final class CacheFolder {
    static final long MOST_BYTES = 64L << 30;

    /** With no more room than this, the disk keeps nothing. */
    static final long RESERVED_BYTES = 1L << 30;

    private static final int PARTS_OF_ROOM = 4;

    private final Path root;
    private final LongSupplier freeBytes;
    private final DistinctLog log = new DistinctLog();

    /** The size of each run's folder, by its name, from the least recently used on. It is null until it is first needed. */
    private @Nullable SequencedMap<String, Long> sizes;

    /** The names of the runs whose files have lacked room since this process began. Any thread may read it. */
    private final Set<String> cutShort = ConcurrentHashMap.newKeySet();

    CacheFolder(Path root, LongSupplier freeBytes) {
        this.root = root;
        this.freeBytes = freeBytes;
    }

    /** Stores a file, unless there would be no room for it even without the runs that are not {@code inUse}. */
    void add(String run, String name, byte[] content, Collection<String> inUse) {
        long most = mostBytes();
        // A file that is stored leaves some slack, or each change on the disk would cost files.
        long allowed = most - most / 8 - content.length;
        evict(allowed, namesOf(Stream.concat(Stream.of(run), inUse.stream())));
        if (usedBytes() > allowed && name.endsWith(CacheDisk.TAPES)) {
            trim(nameOf(run), CacheDisk.REPLIES, allowed - most / 64);
        }
        if (usedBytes() > allowed) {
            cutShort.add(nameOf(run));
            log.report("the disk has no room to remember more tasks");
            return;
        }
        sizes().merge(nameOf(run), (long) content.length, Long::sum);
        // Files.write would make a call for each 8 KiB.
        try (OutputStream out = Files.newOutputStream(
                Files.createDirectories(root.resolve(nameOf(run))).resolve(name))) {
            out.write(content);
        } catch (IOException e) {
            cutShort.add(nameOf(run));
            log.report("can't remember tasks in " + root + ": " + e.getClass().getSimpleName());
        }
    }

    /** Lists the paths of a run's files, and counts that as a use. */
    List<String> filesOf(String run) {
        Long size = sizes().remove(nameOf(run));
        if (size != null) {
            sizes().put(nameOf(run), size);
        }
        return filesIn(root.resolve(nameOf(run)).toFile()).map(File::getPath).toList();
    }

    void delete(String run) {
        deleteNamed(nameOf(run));
        cutShort.remove(nameOf(run));
    }

    /** Says whether any of a run's files was turned away or deleted for lack of room. Any thread may ask. */
    boolean hasLackedRoomFor(String run) {
        return cutShort.contains(nameOf(run));
    }

    /** Deletes all but the given runs. */
    void retain(Stream<String> runs) {
        if (!sizes().isEmpty() || !cutShort.isEmpty()) {
            Set<String> kept = namesOf(runs);
            cutShort.retainAll(kept);
            List.copyOf(sizes().keySet()).stream()
                    .filter(name -> !kept.contains(name))
                    .forEach(this::deleteNamed);
        }
    }

    /** Gives back what has become too much, of the runs that are {@code inUse} last. */
    void shrink(Collection<String> inUse) {
        long most = sizes().isEmpty() ? 0 : mostBytes();
        evict(most, namesOf(inUse.stream()));
        // Each trim adds all the sizes up. That is cheap only once all but the runs in use have gone.
        if (usedBytes() <= most) {
            return;
        }
        for (String ending : List.of(CacheDisk.REPLIES, "")) {
            List.copyOf(sizes().keySet()).forEach(name -> trim(name, ending, most));
        }
    }

    private long usedBytes() {
        return sizes().values().stream().mapToLong(Long::longValue).sum();
    }

    private long mostBytes() {
        return Math.min(MOST_BYTES, (freeBytes.getAsLong() + usedBytes() - RESERVED_BYTES) / PARTS_OF_ROOM);
    }

    /** Deletes whole runs, until no more than so much is used. */
    private void evict(long allowed, Set<String> spared) {
        long used = usedBytes();
        for (String name : used > allowed ? List.copyOf(sizes().keySet()) : List.<String>of()) {
            if (used > allowed && !spared.contains(name)) {
                cutShort.add(name);
                used -= sizes().getOrDefault(name, 0L);
                deleteNamed(name);
            }
        }
    }

    /** Deletes one run's files with that ending, until no more than so much is used. */
    private void trim(String name, String ending, long allowed) {
        long excess = usedBytes() - allowed;
        if (excess <= 0) {
            return;
        }
        for (File file : filesIn(root.resolve(name).toFile()).toList()) {
            if (excess > 0 && file.getName().endsWith(ending)) {
                long bytes = file.length();
                if (file.delete()) {
                    cutShort.add(name);
                    excess -= bytes;
                    sizes().merge(name, -bytes, Long::sum);
                }
            }
        }
        if (sizes().getOrDefault(name, 0L) <= 0) {
            deleteNamed(name);
        }
    }

    private void deleteNamed(String name) {
        try {
            Folders.delete(root.resolve(name));
            sizes().remove(name);
        } catch (IOException | UncheckedIOException e) {
            log.report("can't delete remembered tasks in " + root + ": "
                    + e.getClass().getSimpleName());
        }
    }

    private SequencedMap<String, Long> sizes() {
        if (sizes == null) {
            SequencedMap<String, Long> found = new LinkedHashMap<>();
            ChangingKeys.sort(filesIn(root.toFile()), File::lastModified)
                    .forEach(run -> found.put(
                            run.getName(), filesIn(run).mapToLong(File::length).sum()));
            sizes = found;
        }
        return sizes;
    }

    private static Stream<File> filesIn(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
    }

    private static Set<String> namesOf(Stream<String> runs) {
        return runs.map(CacheFolder::nameOf).collect(Collectors.toSet());
    }

    /** A client draws a run's identity, so that is no safe name for a file. */
    private static String nameOf(String run) {
        return Sha256.of(run.getBytes(UTF_8));
    }
}
