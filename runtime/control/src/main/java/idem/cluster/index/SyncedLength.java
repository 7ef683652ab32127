package idem.cluster.index;

import idem.cluster.consensus.ratis.SealedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/**
 * How long a growing file is known to have been, kept beside it in {@code NAME.length}. Nothing in the file itself shows that it
 * has been cut between two records. The note is written after the file's sync, and needs none of its own: a power cut may
 * leave it too low, but never too high. It is thread-safe.
 */
final class SyncedLength {
    private final Path file;
    private final Path note;
    private long replacements;

    /** How much of the present file this has synced. It is 0 until the file's name has been synced too. */
    private long synced;

    SyncedLength(Path file) {
        this.file = file;
        this.note = file.resolveSibling(file.getFileName() + ".length");
    }

    /** Returns 0 if there is no sound note, as beside a file of format 7 or earlier. */
    long get() {
        try {
            byte[] noted = SealedFile.read(note);
            return noted.length == Long.BYTES ? ByteBuffer.wrap(noted).getLong() : 0;
        } catch (IOException missingOrDamaged) {
            return 0;
        }
    }

    /** Syncs the file, and then notes its length. No lock is held during the sync. */
    void syncFile() throws IOException {
        long length;
        long replacementsBefore;
        boolean isNamed;
        synchronized (this) {
            length = Files.size(file);
            isNamed = synced > 0 && length >= synced;
            replacementsBefore = replacements;
        }
        SealedFile.sync(file);
        // The old file may have the caller's record unsynced, if the new one was synced in its place.
        if (!isNamed || hasBeenReplacedSince(replacementsBefore)) {
            SealedFile.sync(file.resolveSibling("."));
        }
        synchronized (this) {
            try {
                if (replacements == replacementsBefore && length > synced && (isNamed || length >= get())) {
                    synced = length;
                    write(length);
                }
            } catch (IOException e) {
                // The records are safe, and a disk may be too full for a new file.
                ResultIndex.ERRORS.report(note + " can't be written: " + e);
            }
        }
    }

    private synchronized boolean hasBeenReplacedSince(long replacementsBefore) {
        return replacements != replacementsBefore;
    }

    /** Moves another file, which may be shorter, into the file's place. */
    synchronized void replaceFileBy(Path draft) throws IOException {
        replacements++;
        synced = 0;
        if (Files.exists(note)) {
            write(0);
            SealedFile.sync(note);
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    private void write(long length) throws IOException {
        byte[] sealed =
                SealedFile.seal(ByteBuffer.allocate(Long.BYTES).putLong(length).array());
        Files.write(note, sealed, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
}
