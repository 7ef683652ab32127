package idem.cluster.store;

import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.Sha256;
import idem.engine.ports.Retention;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of one disk. It is thread-safe, and blocks on the disk.
 *
 * <pre>
 * uploads/NUMBER             being written, or spare; never read
 * copies/SHA256              a durable blob
 * copies/SHA256_RUN_EPOCH    a layer of a checkpoint
 * repaired/SHA256            empty; says that the durable copy is only a layer
 * </pre>
 *
 * Content that is put on two shelves is two files, so that dropping one epoch can't take what a later one needs.
 */
public final class BlobFolder implements Volume {
    private static final Pattern NAME = Pattern.compile("([0-9a-f]{64})(?:_(-?\\d{1,19})_(\\d{1,10}))?");

    static final String COPIES = "copies";
    private static final String UPLOADS = "uploads";
    private static final String REPAIRED = "repaired";

    /** Layers can be computed again, and results and votes can't. So layers leave a byte free for each so many that they take. */
    private static final int LAYER_BYTES_PER_RESERVED = 8;

    private static final long MOST_RESERVED_BYTES = 512 << 20;

    /** A hold renews a file's time only if that is further off than this. */
    private static final long FILE_TIME_SLACK_MS = 60_000;

    /** A small heap means many nodes on this machine, which limits the threads of all of them together. */
    private static final int THREADS = Math.clamp(Runtime.getRuntime().maxMemory() >> 25, 2, 16);

    private record Copy(String sha256, RetentionClass retentionClass) {}

    private final TemporaryFiles drafts;
    private final Path copies;

    /** Each commit goes through the layers, so they are listed apart from the durable blobs. */
    private final LayerIndex layers;
    /** When each durable blob was written, held or found. A file's own time would move against a clock that is set. */
    private final NavigableMap<String, Long> writtenMs = new ConcurrentSkipListMap<>();

    /** When each durable blob was last read back whole, if this process has done so. */
    private final Map<String, Long> readBackMs = new ConcurrentHashMap<>();

    /** The durable blobs that gave an error. They are kept, since it may pass, but count for nothing until it has. */
    private final Set<String> unreadable = ConcurrentHashMap.newKeySet();

    /** The durable blobs that are in place, but whose names may not have been synced. */
    private final Set<String> unsynced = ConcurrentHashMap.newKeySet();

    private final LongSupplier freeBytes;
    private final LongSupplier nanoClock;
    private final long openedMs;
    private final DistinctLog log = new DistinctLog();
    private final AtomicLong shelved = new AtomicLong();
    private final Object syncTurn = new Object();
    private final ThreadPoolExecutor io = new ThreadPoolExecutor(
            THREADS,
            THREADS,
            5,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("idem-disk-", 0).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private long synced;

    public BlobFolder(Path folder, LongSupplier nanoClock) throws IOException {
        this(folder, new FreeSpace(folder.resolve(UPLOADS)), nanoClock);
    }

    BlobFolder(Path folder, LongSupplier freeBytes, LongSupplier nanoClock) throws IOException {
        this.freeBytes = freeBytes;
        this.nanoClock = nanoClock;
        Path uploads = Files.createDirectories(folder.resolve(UPLOADS));
        io.allowCoreThreadTimeOut(true);
        drafts = new TemporaryFiles(uploads, nanoClock);
        copies = Files.createDirectories(folder.resolve(COPIES));
        layers = new LayerIndex(folder.resolve(REPAIRED), copies);
        sync(copies);
        sync(folder);
        sync(Objects.requireNonNull(folder.toAbsolutePath().getParent()));
        for (Path upload : list(uploads)) {
            Files.delete(upload);
        }
        for (Path file : list(copies)) {
            Matcher name = NAME.matcher(file.getFileName().toString());
            if (name.matches()) {
                index(new Copy(
                        name.group(1),
                        name.group(2) == null
                                ? new RetentionClass.Durable()
                                : new RetentionClass.Checkpoint(
                                        Long.parseLong(name.group(2)), Integer.parseInt(name.group(3)))));
            }
        }
        openedMs = nowMs();
    }

    /** Says whether a folder that was opened has lost a part that only opening it again makes. */
    public static boolean lacksAPart(Path folder) {
        return Stream.of(UPLOADS, COPIES).map(folder::resolve).anyMatch(Files::notExists);
    }

    @Override
    public Executor io() {
        return io;
    }

    @Override
    public void close() {
        io.getQueue().clear();
        io.close();
    }

    @Override
    public void write(BlobRequest.Write write) throws IOException {
        boolean isLayer = write.retentionClass() instanceof RetentionClass.Checkpoint;
        long roomBytes = isLayer ? roomForLayers() : freeBytes() - BlobStore.HEADROOM_BYTES;
        if (!isLayer && roomBytes >= write.size() && holdsAlready(write)) {
            return;
        }
        Path whole = drafts.write(write, roomBytes);
        if (whole != null) {
            try {
                shelve(whole, new Copy(write.sha256(), write.retentionClass()));
            } catch (IOException e) {
                Files.deleteIfExists(whole);
                throw e;
            }
        }
    }

    @Override
    public long freeBytes() {
        return freeBytes.getAsLong();
    }

    @Override
    public long roomForLayers() {
        long reservedBytes = Math.min(layers.totalBytes() / LAYER_BYTES_PER_RESERVED, MOST_RESERVED_BYTES);
        return freeBytes() - BlobStore.HEADROOM_BYTES - reservedBytes;
    }

    @Override
    public synchronized void markAsLayer(String sha256) throws IOException {
        if (writtenMs.containsKey(sha256)) {
            layers.addRepaired(sha256, Files.size(pathOf(new Copy(sha256, new RetentionClass.Durable()))));
        }
    }

    @Override
    public byte @Nullable [] read(String sha256, int size, int offset) throws IOException {
        // A seek that failed would be held against the copy.
        Objects.checkFromToIndex(offset, size, size);
        for (Copy copy : copiesOf(sha256)) {
            try (RandomAccessFile file = new RandomAccessFile(pathOf(copy).toFile(), "r")) {
                if (file.length() == size) {
                    byte[] piece = new byte[Math.min(BlobRequest.PIECE_BYTES, size - offset)];
                    file.seek(offset);
                    file.readFully(piece);
                    return piece;
                }
            } catch (IOException e) {
                // Running out of file handles is no evidence of a loss.
                if (!Files.notExists(pathOf(copy))) {
                    doubt(copy);
                    throw e;
                }
            }
            verify(copy);
        }
        return null;
    }

    @Override
    public boolean verify(String sha256) throws IOException {
        for (Copy copy : copiesOf(sha256)) {
            verify(copy);
        }
        return !copiesOf(sha256).isEmpty();
    }

    @Override
    public boolean hold(String sha256, int size, long readWithinMs) throws IOException {
        Copy copy = new Copy(sha256, new RetentionClass.Durable());
        if (readWithinMs == Holders.ONLY_LOOK.toMillis()) {
            return Files.isRegularFile(pathOf(copy)) && pathOf(copy).toFile().length() == size;
        }
        synchronized (this) {
            // A stamp that stayed the same would still match a scan that was made in this millisecond.
            if (writtenMs.computeIfPresent(sha256, (_, oldMs) -> Math.max(oldMs + 1, nowMs())) == null) {
                return false;
            }
        }
        renewTimeOf(pathOf(copy).toFile());
        Long readMs = readBackMs.get(sha256);
        if (readMs == null || nowMs() - readMs >= readWithinMs || !Files.exists(pathOf(copy))) {
            verify(copy);
        }
        return readBackMs.containsKey(sha256)
                && !unsynced.contains(sha256)
                && pathOf(copy).toFile().length() == size;
    }

    @Override
    public BlobAnswer.Stock stock(String after, int most) throws IOException {
        List<DurableCopy> page = writtenMs.tailMap(after, false).entrySet().stream()
                .limit(most)
                .map(stamp -> new DurableCopy(stamp.getKey(), stamp.getValue()))
                .toList();
        List<DurableCopy> durable = new ArrayList<>();
        Set<String> doubted = new HashSet<>();
        for (DurableCopy listed : page) {
            Path file = pathOf(new Copy(listed.sha256(), new RetentionClass.Durable()));
            boolean exists = Files.exists(file);
            if (exists || !Files.notExists(file)) {
                durable.add(listed);
                if (!exists || unreadable.contains(listed.sha256()) || unsynced.contains(listed.sha256())) {
                    doubted.add(listed.sha256());
                }
            }
        }
        String last = page.size() < most ? null : page.getLast().sha256();
        Set<String> repaired = durable.stream()
                .map(DurableCopy::sha256)
                .filter(layers::isRepaired)
                .collect(Collectors.toSet());
        return new BlobAnswer.Stock(
                durable, doubted, repaired, after.isEmpty() ? checkpointedRuns() : List.of(), nowMs(), last);
    }

    @Override
    public Duration ageOfInherited(String sha256) {
        if (writtenMs.getOrDefault(sha256, Long.MAX_VALUE) > openedMs) {
            return Duration.ZERO;
        }
        File file = pathOf(new Copy(sha256, new RetentionClass.Durable())).toFile();
        return Duration.ofMillis(System.currentTimeMillis() - file.lastModified());
    }

    @Override
    public void retainCheckpoints(long run, Retention retention) throws IOException {
        // What a whole epoch has not used is not needed.
        drafts.dropSpares();
        BiPredicate<RetentionClass, String> unwanted =
                (retentionClass, sha256) -> retentionClass instanceof RetentionClass.Checkpoint(long of, int epoch)
                        && of == run
                        && !retention.keeps(epoch, sha256);
        drafts.drop(unwanted);
        for (String sha256 : layers.hashes()) {
            for (RetentionClass retentionClass : layers.shelvesOf(sha256)) {
                if (unwanted.test(retentionClass, sha256)) {
                    recycle(new Copy(sha256, retentionClass));
                }
            }
        }
    }

    @Override
    public void dropCheckpoints(long run) throws IOException {
        retainCheckpoints(run, new Retention(Integer.MAX_VALUE, new long[0]));
        drafts.dropSpares();
    }

    @Override
    public synchronized void dropUnlessRewritten(DurableCopy orphan) throws IOException {
        Copy copy = new Copy(orphan.sha256(), new RetentionClass.Durable());
        if (Objects.equals(writtenMs.get(copy.sha256), orphan.writtenMs())) {
            drop(copy);
        }
    }

    @Override
    public void dropAbandonedUploads() throws IOException {
        drafts.dropAbandoned();
        drafts.dropSpares();
    }

    /** Runs of one program store the same small blobs again and again. Reading one back spares the disk two syncs. */
    private boolean holdsAlready(BlobRequest.Write write) {
        if (write.offset() > 0 || write.piece().length() != write.size() || !writtenMs.containsKey(write.sha256())) {
            return false;
        }
        MessageDigest sent = Sha256.digest();
        sent.update(write.piece().array(), write.piece().start(), write.size());
        try {
            return Sha256.of(sent).equals(write.sha256()) && hold(write.sha256(), write.size(), 0);
        } catch (IOException _) {
            // The new copy replaces the one that can't be read.
            return false;
        }
    }

    /** A checkpoint can be recomputed, so its pieces' checksums are enough, and it is not hashed again by each holder. */
    private void shelve(Path whole, Copy copy) throws IOException {
        if (copy.retentionClass instanceof RetentionClass.Durable
                && !Sha256.of(whole).equals(copy.sha256)) {
            throw new WrongHashException(copy.sha256, whole);
        }
        synchronized (this) {
            if (copy.retentionClass instanceof RetentionClass.Durable && Files.notExists(pathOf(copy))) {
                unsynced.add(copy.sha256);
            }
            Files.move(whole, pathOf(copy), StandardCopyOption.ATOMIC_MOVE);
            index(copy);
        }
        syncNames();
        unsynced.remove(copy.sha256);
        trust(copy);
    }

    /** One sync of the folder serves all the files that were moved into it before the sync began. */
    private void syncNames() throws IOException {
        long number = shelved.incrementAndGet();
        synchronized (syncTurn) {
            if (synced < number) {
                long covered = shelved.get();
                sync(copies);
                synced = covered;
            }
        }
    }

    private void verify(Copy copy) throws IOException {
        try {
            if (isIntact(copy)) {
                trust(copy);
            } else {
                dropIfCorrupt(copy);
            }
        } catch (IOException e) {
            doubt(copy);
            throw e;
        }
    }

    /** The copy may have been replaced or recycled meanwhile, so it looks again with writers shut out. */
    private synchronized void dropIfCorrupt(Copy copy) throws IOException {
        if (copiesOf(copy.sha256).contains(copy) && !isIntact(copy)) {
            log.report("dropped a missing or corrupt copy of a blob from " + copies);
            drop(copy);
        }
    }

    private synchronized void trust(Copy copy) {
        if (copy.retentionClass instanceof RetentionClass.Durable && writtenMs.containsKey(copy.sha256)) {
            readBackMs.put(copy.sha256, nowMs());
            unreadable.remove(copy.sha256);
        }
    }

    private synchronized void doubt(Copy copy) {
        if (copy.retentionClass instanceof RetentionClass.Durable && writtenMs.containsKey(copy.sha256)) {
            readBackMs.remove(copy.sha256);
            unreadable.add(copy.sha256);
        }
    }

    private List<Long> checkpointedRuns() {
        return layers.hashes().stream()
                .flatMap(sha256 -> layers.shelvesOf(sha256).stream())
                .map(RetentionClass.Checkpoint::run)
                .distinct()
                .toList();
    }

    private boolean isIntact(Copy copy) throws IOException {
        try {
            return Sha256.of(pathOf(copy)).equals(copy.sha256);
        } catch (NoSuchFileException e) {
            return false;
        }
    }

    private long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong());
    }

    private synchronized void index(Copy copy) {
        if (copy.retentionClass instanceof RetentionClass.Durable) {
            writtenMs.merge(copy.sha256, nowMs(), (oldMs, nowMs) -> Math.max(oldMs + 1, nowMs));
        } else {
            layers.add(copy.sha256, copy.retentionClass, pathOf(copy).toFile().length());
        }
    }

    private synchronized void drop(Copy copy) throws IOException {
        Files.deleteIfExists(pathOf(copy));
        forget(copy);
    }

    private synchronized void recycle(Copy copy) throws IOException {
        drafts.recycle(pathOf(copy));
        forget(copy);
    }

    private synchronized void forget(Copy copy) throws IOException {
        if (copy.retentionClass instanceof RetentionClass.Durable) {
            writtenMs.remove(copy.sha256);
            readBackMs.remove(copy.sha256);
            unreadable.remove(copy.sha256);
            unsynced.remove(copy.sha256);
        }
        layers.remove(copy.sha256, copy.retentionClass);
    }

    private synchronized List<Copy> copiesOf(String sha256) {
        return Stream.concat(
                        Stream.of(new RetentionClass.Durable()).filter(_ -> writtenMs.containsKey(sha256)),
                        layers.shelvesOf(sha256).stream())
                .map(retentionClass -> new Copy(sha256, retentionClass))
                .toList();
    }

    private Path pathOf(Copy copy) {
        String name = switch (copy.retentionClass) {
            case RetentionClass.Durable _ -> copy.sha256;
            case RetentionClass.Checkpoint(long run, int epoch) -> copy.sha256 + "_" + run + "_" + epoch;
        };
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("'" + copy.sha256 + "' is not a SHA-256 in hex");
        }
        return copies.resolve(name);
    }

    /** Tells the next process that the blob was in use. A disk that can't be written still holds it. */
    private static void renewTimeOf(File file) {
        long timeOfDayMs = System.currentTimeMillis();
        if (Math.abs(timeOfDayMs - file.lastModified()) > FILE_TIME_SLACK_MS) {
            var _ = file.setLastModified(timeOfDayMs);
        }
    }

    private static List<Path> list(Path folder) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.toList();
        }
    }

    private static void sync(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder, StandardOpenOption.READ)) {
            channel.force(true);
        }
    }
}
