package idem.cluster.logs;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.logs.LogPage.Dated;
import idem.cluster.store.BlobStore;
import idem.cluster.time.ChangingKeys;
import idem.cluster.transport.Sha256;
import idem.engine.wire.MalformedException;
import idem.engine.wire.RecordCodec;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A gzipped {@link LogPage} for each of the latest runs that logged. No trouble with a file stops a node. */
final class LogFolder {
    private static final Logger LOG = LoggerFactory.getLogger(LogFolder.class);
    private static final RecordCodec<LogPage> PAGES = RecordCodec.of(LogPage.class);
    private static final int MOST_RUNS = 1000;

    enum Outcome {
        SYNCED,
        OVER_LIMIT,
        FAILED
    }

    private final Path folder;
    private final LongSupplier freeBytes;
    private final long mostBytes;
    private final DiskCalls calls;
    private boolean isFailing;

    LogFolder(Path folder, long mostBytes, LongSupplier freeBytes, DiskCalls calls) {
        this.freeBytes = freeBytes;
        this.calls = calls;
        this.folder = folder;
        this.mostBytes = mostBytes;
    }

    Optional<LogPage> read(String run) {
        try (var _ = calls.begin();
                InputStream file = Files.newInputStream(fileOf(run));
                InputStream in = new GZIPInputStream(file)) {
            return Optional.of(PAGES.decode(in.readAllBytes()));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (IOException | MalformedException e) {
            LOG.warn("can't read this node's part of the log of run {}: {}", run, e.toString());
            return Optional.empty();
        }
    }

    /** Stores what a run has just logged, at the cost of the oldest logs. Says whether the page is now synced. */
    boolean write(String run, LogPage page) {
        return write(run, page, false) == Outcome.SYNCED;
    }

    /** Stores a log to which repair has added. That deletes no other log, and this one stays as old as its last line. */
    Outcome writeRepaired(String run, LogPage page) {
        return write(run, page, true);
    }

    private synchronized Outcome write(String run, LogPage page, boolean isRepair) {
        try (var _ = calls.begin()) {
            byte[] content = gzip(page);
            if (BlobStore.isFull(freeBytes.getAsLong() - content.length)) {
                throw new IOException("the disk is full");
            }
            Path next = Files.createDirectories(folder).resolve("next");
            try {
                if (isRepair && !fits(fileOf(run).toFile(), content.length)) {
                    return Outcome.OVER_LIMIT;
                }
                Files.write(next, content);
                if (isRepair) {
                    backdate(next, page);
                }
                SealedFile.sync(next);
                Files.move(next, fileOf(run), StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(next);
            }
            SealedFile.sync(folder);
            deleteOldest();
            isFailing = false;
            return Outcome.SYNCED;
        } catch (IOException e) {
            if (!isFailing) {
                LOG.warn("can't store programs' logs in {}: {}", folder, e.toString());
            }
            isFailing = true;
            return Outcome.FAILED;
        }
    }

    /** Picks those of {@code runs} that have a file, unless they are among the {@code found}. */
    List<String> find(Set<String> runs, Set<String> found) {
        Set<Path> unclaimed = Stream.ofNullable(listFiles())
                .flatMap(Stream::of)
                .map(File::toPath)
                .collect(Collectors.toCollection(HashSet::new));
        found.forEach(run -> unclaimed.remove(fileOf(run)));
        return runs.stream()
                .takeWhile(_ -> !unclaimed.isEmpty())
                .filter(run -> unclaimed.remove(fileOf(run)))
                .toList();
    }

    synchronized void delete(String run) {
        try (var _ = calls.begin()) {
            Files.deleteIfExists(fileOf(run));
        } catch (IOException e) {
            LOG.warn("can't delete this node's part of the log of run {}: {}", run, e.toString());
        }
    }

    private File @Nullable [] listFiles() {
        try (var _ = calls.begin()) {
            return folder.toFile().listFiles();
        }
    }

    private static byte[] gzip(LogPage page) throws IOException {
        var bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes, 1 << 16)) {
            out.write(PAGES.encode(page));
        }
        return bytes.toByteArray();
    }

    private static void backdate(Path file, LogPage page) throws IOException {
        long nowMs = Files.getLastModifiedTime(file).toMillis();
        long lastMs = page.messages().stream().mapToLong(Dated::timeMs).max().orElse(nowMs);
        Files.setLastModifiedTime(file, FileTime.fromMillis(Math.min(lastMs, nowMs)));
    }

    private boolean fits(File file, long bytes) throws IOException {
        List<File> others =
                latestFirst().stream().filter(other -> !other.equals(file)).toList();
        return others.size() < MOST_RUNS
                && others.stream().mapToLong(File::length).sum() + bytes <= mostBytes;
    }

    private List<File> latestFirst() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return ChangingKeys.sort(files.map(Path::toFile), file -> -file.lastModified())
                    .toList();
        }
    }

    private void deleteOldest() throws IOException {
        List<File> latestFirst = latestFirst();
        long bytes = 0;
        for (int i = 0; i < latestFirst.size(); i++) {
            bytes += latestFirst.get(i).length();
            if (i >= MOST_RUNS || bytes > mostBytes) {
                Files.delete(latestFirst.get(i).toPath());
            }
        }
    }

    /** An identity comes from a client, so it is not trusted as a file's name. */
    private Path fileOf(String run) {
        return folder.resolve(Sha256.of(run.getBytes(UTF_8)));
    }
}
