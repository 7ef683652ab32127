package idem.cluster.consensus.ratis;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.MD5FileUtil;
import org.jspecify.annotations.Nullable;

/**
 * The files of one replica, for one life of its server. It is thread-safe, and blocks on the disk.
 *
 * <pre>
 * vote, vote.mirror        the term and the vote
 * voters, voters.mirror    the configuration, which the log may no longer hold
 * spoilt                   is there if the replica elected itself against its fence
 * GROUP/current/log_*      Ratis's log, with a checksum on each entry
 * GROUP/current/cut_*      whole entries that {@link TornTail} cut from it
 * GROUP/sm/snapshot.*      the ledger, sealed
 * </pre>
 *
 * Ratis also keeps {@code raft-meta}, {@code raft-meta.conf} and a digest of each snapshot. It can tear them, and would not
 * notice a flipped bit, so they are made anew from the files above whenever the replica opens.
 */
final class VoterStorage {
    private final Path spoilt;
    private final Path voters;
    private final Path group;
    private final Path log;
    private final Path snapshots;
    private final VoteFile vote;

    private volatile @Nullable Throwable failure;
    private RaftConfigurationProto keptVoters = RaftConfigurationProto.getDefaultInstance();
    private List<Path> syncedSegments = List.of();

    /** Makes the folder fit for Ratis to open. One that has vanished is not made again, which would be to format it. */
    VoterStorage(Path folder, RaftGroupId id) throws IOException {
        this.spoilt = folder.resolve("spoilt");
        if (!Files.isDirectory(folder)) {
            throw new IOException(folder + " has vanished");
        }
        if (Files.exists(spoilt)) {
            throw new IOException("it elected itself before it had caught up");
        }
        this.voters = folder.resolve("voters");
        this.group = folder.resolve(id.getUuid().toString());
        this.log = Files.createDirectories(group.resolve("current"));
        this.snapshots = Files.createDirectories(group.resolve("sm"));
        this.vote = new VoteFile(
                folder.resolve("vote"), !segments().isEmpty() || !snapshots().isEmpty(), this::failed);
        restoreVote();
        restoreVoters();
        for (Path snapshot : snapshots()) {
            restoreDigest(snapshot);
        }
        for (Path open : list(log, "log_inprogress_.*")) {
            TornTail.dropFrom(open);
        }
        // The last process may have written entries and not synced them, and Ratis takes all that it reads to be safe.
        for (Path segment : segments()) {
            SealedFile.sync(segment);
        }
        syncSnapshots();
        SealedFile.sync(log);
        SealedFile.sync(folder);
    }

    VoteFile vote() {
        return vote;
    }

    boolean hasSnapshot() throws IOException {
        return !snapshots().isEmpty();
    }

    /** Takes note of a write that failed. Ratis carries on after most of them, with more in memory than on the disk. */
    void failed(Throwable cause) {
        if (failure == null) {
            failure = cause;
        }
    }

    /** Keeps the replica from ever opening again, since it is about to log an entry that would hide how far behind it is. */
    void spoil() throws IOException {
        failed(new IOException("it elected itself before it had caught up"));
        Files.write(spoilt, new byte[0]);
        SealedFile.sync(spoilt.resolveSibling("."));
    }

    Optional<Throwable> failure() {
        return Optional.ofNullable(failure);
    }

    /** Each term begins with a configuration, but few of those change anything. */
    synchronized void keepVoters(long term, long index, RaftConfigurationProto configuration) throws IOException {
        if (!configuration.equals(keptVoters)) {
            LogEntryProto entry = LogEntryProto.newBuilder()
                    .setTerm(term)
                    .setIndex(index)
                    .setConfigurationEntry(configuration)
                    .build();
            MirroredFile.write(voters, entry.toByteArray());
            keptVoters = configuration;
        }
    }

    /** Ratis syncs a segment, but not the folder that names it. Only the thread that writes the log may call this. */
    void syncSegmentNames() throws IOException {
        List<Path> segments = segments();
        if (!segments.equals(syncedSegments)) {
            SealedFile.sync(log);
            syncedSegments = segments;
        }
    }

    /** Ratis syncs nothing of a snapshot that it was sent, which arrives as a whole new folder. */
    void syncSnapshots() throws IOException {
        for (Path snapshot : snapshots()) {
            SealedFile.sync(snapshot);
        }
        SealedFile.sync(snapshots);
        SealedFile.sync(group);
    }

    private void restoreVote() throws IOException {
        VoteFile.Vote kept = vote.current();
        String properties = "term=" + kept.term() + "\nvotedFor=" + kept.candidate() + "\n";
        replace(log.resolve("raft-meta"), properties.getBytes(StandardCharsets.UTF_8));
    }

    private synchronized void restoreVoters() throws IOException {
        Path derived = log.resolve("raft-meta.conf");
        Optional<byte[]> entry = MirroredFile.readAndMend(voters);
        if (entry.isPresent()) {
            keptVoters = LogEntryProto.parseFrom(entry.get()).getConfigurationEntry();
            replace(derived, entry.get());
        } else {
            Files.deleteIfExists(derived);
        }
    }

    /** Ratis prefers the latest snapshot that has a digest, so a damaged one gives way to the one before it. */
    private static void restoreDigest(Path snapshot) throws IOException {
        File file = snapshot.toFile();
        Path digest = MD5FileUtil.getDigestFileForFile(file).toPath();
        if (SealedFile.isSound(snapshot)) {
            String line = MD5FileUtil.computeMd5ForFile(file) + " *" + file.getName() + "\n";
            replace(digest, line.getBytes(StandardCharsets.UTF_8));
        } else {
            Files.deleteIfExists(digest);
        }
    }

    /** Leaves a file alone if it is right, so that a replica can open on a disk that is full. */
    private static void replace(Path file, byte[] content) throws IOException {
        if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), content)) {
            Files.write(file, content);
        }
    }

    private List<Path> segments() throws IOException {
        return list(log, "log_.*");
    }

    private List<Path> snapshots() throws IOException {
        return list(snapshots, SimpleStateMachineStorage.SNAPSHOT_REGEX.pattern());
    }

    private static List<Path> list(Path folder, String names) throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.getFileName().toString().matches(names))
                    .sorted()
                    .toList();
        }
    }
}
