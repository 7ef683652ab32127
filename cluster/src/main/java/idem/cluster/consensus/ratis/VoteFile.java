package idem.cluster.consensus.ratis;

import idem.engine.wire.RecordCodec;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * A seat's term and vote. It takes the place of Ratis's {@code raft-meta}, which has no checksum, and is replaced by an
 * empty file if a write finds the disk full.
 */
final class VoteFile implements RaftStorageMetadataFile {
    private record Vote(long term, String candidate) {}

    private static final RecordCodec<Vote> VOTES = RecordCodec.of(Vote.class);

    private final Path file;
    private final Consumer<IOException> onFailure;
    private RaftStorageMetadata current;

    /** @param hasHistory whether the seat has logged anything, which it does only after it has recorded a term */
    VoteFile(Path file, boolean hasHistory, Consumer<IOException> onFailure) throws IOException {
        this.file = file;
        this.onFailure = onFailure;
        Optional<Vote> found = MirroredFile.readAndMend(file).map(VOTES::decode);
        if (found.isEmpty() && hasHistory) {
            throw new IOException("both copies of " + file + " are missing or damaged");
        }
        this.current = found.map(vote -> RaftStorageMetadata.valueOf(vote.term(), RaftPeerId.valueOf(vote.candidate())))
                .orElse(RaftStorageMetadata.getDefault());
    }

    /** Ratis has no setting for this. It first asks for the term just after it has initialized the state machine. */
    @SuppressWarnings("unchecked")
    void installIn(RaftStorage storage) {
        ((AtomicReference<RaftStorageMetadataFile>) fieldOf(fieldOf(storage, "metaFile"), "ref")).set(this);
    }

    @Override
    public synchronized RaftStorageMetadata getMetadata() {
        return current;
    }

    @Override
    public synchronized void persist(RaftStorageMetadata next) throws IOException {
        if (!next.equals(current)) {
            try {
                MirroredFile.write(
                        file,
                        VOTES.encode(new Vote(next.getTerm(), next.getVotedFor().toString())));
            } catch (IOException e) {
                onFailure.accept(e);
                throw e;
            }
            current = next;
        }
    }

    private static Object fieldOf(Object owner, String name) {
        try {
            Field field = owner.getClass().getDeclaredField(name);
            field.setAccessible(true);
            return field.get(owner);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this version of Ratis has no field " + name, e);
        }
    }
}
