package idem.cluster.consensus.ratis;

import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The latest term in which a replica has followed or voted, and its vote. Ratis's own {@code raft-meta} has no checksum, and
 * is replaced by an empty file if a write finds the disk full, so it is made from this one whenever the replica opens.
 *
 * <p>A term that the replica has only heard of is not kept, since it has promised nothing in it. It is thread-safe.
 */
final class VoteFile {
    static final String NOBODY = "";

    record Vote(@Tag(1) long term, @Tag(2) String candidate) {}

    private static final RecordCodec<Vote> VOTES = RecordCodec.of(Vote.class);

    private final Path file;
    private final Consumer<IOException> onFailure;
    private Vote current;

    /** @param hasHistory whether the replica has logged anything, which it does only after it has recorded a term */
    VoteFile(Path file, boolean hasHistory, Consumer<IOException> onFailure) throws IOException {
        this.file = file;
        this.onFailure = onFailure;
        Optional<Vote> found = MirroredFile.readAndMend(file).map(VOTES::decode);
        if (found.isEmpty() && hasHistory) {
            throw new IOException("both copies of " + file + " are missing or damaged");
        }
        this.current = found.orElse(new Vote(0, NOBODY));
        if (found.isEmpty()) {
            // A replica that elects itself begins its log even if it could not record that term, and must then open
            // again.
            MirroredFile.write(file, VOTES.encode(current));
        }
    }

    synchronized Vote current() {
        return current;
    }

    /** Says whether that is now the replica's term and vote. It never goes back on an earlier one. */
    synchronized boolean record(long term, String candidate) throws IOException {
        var next = new Vote(term, candidate);
        boolean free = term > current.term || (term == current.term && current.candidate.equals(NOBODY));
        if (free && !next.equals(current)) {
            try {
                MirroredFile.write(file, VOTES.encode(next));
            } catch (IOException e) {
                onFailure.accept(e);
                throw e;
            }
            current = next;
        }
        return next.equals(current);
    }
}
