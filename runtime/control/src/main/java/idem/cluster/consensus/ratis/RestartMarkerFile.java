package idem.cluster.consensus.ratis;

import idem.cluster.consensus.CachedHardState;
import idem.cluster.consensus.Fence;
import idem.cluster.consensus.RestartMarker;
import idem.cluster.protocol.LogPosition;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.Secrets;
import idem.cluster.upgrade.OldRecords;
import idem.engine.wire.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node's {@link RestartMarker}, and beside it its {@link CachedHardState}, in a file system that lives in memory, each in the format of a
 * {@link SealedFile}. One that can't be brought up to date is deleted, since having none costs only time. A cached hard state is:
 *
 * <pre>
 * | nonce: 8 | renewedNs: 8 | for each replica: | id: UTF | term: 8 | log's term: 8 | log's index: 8 |
 * </pre>
 */
public final class RestartMarkerFile {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");

    /** Nobody deletes the restart marker of a node that never starts again, so any node deletes those that have lain this long. */
    private static final Duration LAPSES_AFTER = Duration.ofDays(1);

    private static final RecordCodec<RestartMarker> MARKERS = RecordCodec.of(RestartMarker.class);

    private final @Nullable Path file;
    private final DistinctLog log = new DistinctLog();

    /** @param folder null for a node that keeps no restart marker */
    public RestartMarkerFile(@Nullable Path folder, ClusterConfig config, Address node, ClusterGeneration generation) {
        byte[] key = (config.id() + " " + node + " " + generation).getBytes(StandardCharsets.UTF_8);
        file = folder == null
                ? null
                : folder.resolve(UUID.nameUUIDFromBytes(key).toString());
    }

    /** Returns the file in a {@link #usualFolder} that names the node's latest generation, and so says which restart marker is the latest. */
    public static Path generationFile(Path folder, ClusterConfig config, Address node) {
        return folder.resolve(
                UUID.nameUUIDFromBytes((config.id() + " " + node).getBytes(StandardCharsets.UTF_8)) + ".era");
    }

    /** Returns this user's folder in the machine's memory, or null if there can be none that is that user's alone. */
    public static @Nullable Path usualFolder() {
        try {
            if (!Files.getFileStore(SHARED_MEMORY).type().equals("tmpfs")) {
                return null;
            }
            Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
            Path folder = SHARED_MEMORY.resolve("idem-" + user);
            if (Files.isSymbolicLink(folder)) {
                return null;
            }
            Secrets.createPrivateFolder(folder);
            return user.equals(Files.getAttribute(folder, "unix:uid", LinkOption.NOFOLLOW_LINKS)) ? folder : null;
        } catch (IOException | UnsupportedOperationException none) {
            return null;
        }
    }

    /** Is for a node that begins or joins another history. */
    public void delete() throws IOException {
        if (file != null) {
            Files.deleteIfExists(cachedHardStateBeside(file));
            Files.deleteIfExists(watermarkBeside(file));
            Files.deleteIfExists(file);
        }
    }

    RestartMarker read() {
        if (file == null) {
            return RestartMarker.NONE;
        }
        deleteLapsed(file.resolveSibling("."));
        RestartMarker restartMarker = read(file);
        return restartMarker.watermark() == null
                ? read(watermarkBeside(file)).with(restartMarker.reconfigurationMarker())
                : restartMarker;
    }

    private static RestartMarker read(Path part) {
        try {
            return MARKERS.decode(OldRecords.memo(SealedFile.read(part)));
        } catch (IOException missingOrDamaged) {
            return RestartMarker.NONE;
        }
    }

    void write(RestartMarker restartMarker) throws IOException {
        if (file != null) {
            String otherwise = "old disks are a greater risk";
            replace(watermarkBeside(file), MARKERS.encode(restartMarker), otherwise);
            replace(file, MARKERS.encode(new RestartMarker(restartMarker.reconfigurationMarker())), otherwise);
        }
    }

    public CachedHardState readCachedHardState() {
        if (file == null) {
            return CachedHardState.NONE;
        }
        try (var in = new DataInputStream(new ByteArrayInputStream(SealedFile.read(cachedHardStateBeside(file))))) {
            long nonce = in.readLong();
            long renewedNs = in.readLong();
            Map<String, Fence.Floor> floors = new TreeMap<>();
            while (in.available() > 0) {
                floors.put(in.readUTF(), new Fence.Floor(in.readLong(), new LogPosition(in.readLong(), in.readLong())));
            }
            return new CachedHardState(floors, nonce, renewedNs);
        } catch (IOException missingOrDamaged) {
            return CachedHardState.NONE;
        }
    }

    public void write(CachedHardState cachedHardState) throws IOException {
        if (file != null) {
            var bytes = new ByteArrayOutputStream();
            var out = new DataOutputStream(bytes);
            out.writeLong(cachedHardState.nonce());
            out.writeLong(cachedHardState.renewedNs());
            for (Map.Entry<String, Fence.Floor> replica :
                    cachedHardState.floors().entrySet()) {
                out.writeUTF(replica.getKey());
                out.writeLong(replica.getValue().term());
                out.writeLong(replica.getValue().log().term());
                out.writeLong(replica.getValue().log().index());
            }
            replace(
                    cachedHardStateBeside(file),
                    bytes.toByteArray(),
                    "after a restart this node may wait for all voters");
        }
    }

    private void replace(Path target, byte[] body, String otherwise) throws IOException {
        Path draft = target.resolveSibling(target.getFileName() + ".draft");
        try {
            Files.write(draft, SealedFile.seal(body));
            Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            log.report("could not write " + target + ", so " + otherwise + ": " + e);
            Files.deleteIfExists(target);
        }
    }

    /** The restart marker outlives a return to the backup and the build from before an upgrade, and that build can't read a watermark in it. */
    private static Path watermarkBeside(Path restartMarker) {
        return restartMarker.resolveSibling(restartMarker.getFileName() + ".mark");
    }

    private static Path cachedHardStateBeside(Path restartMarker) {
        return restartMarker.resolveSibling(restartMarker.getFileName() + ".lease");
    }

    private static void deleteLapsed(Path folder) {
        File[] restartMarkers = folder.toFile().listFiles();
        for (File restartMarker : restartMarkers == null ? new File[0] : restartMarkers) {
            if (System.currentTimeMillis() - restartMarker.lastModified() > LAPSES_AFTER.toMillis()) {
                var _ = restartMarker.delete();
            }
        }
    }
}
