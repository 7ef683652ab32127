package idem.cluster.store;

import idem.cluster.transport.Sha256;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Reads the durable blobs in a {@link BlobFolder}'s files, with no store running and without changing them. */
public record DurableFiles(Path folder) {
    public Set<String> hashes() throws IOException {
        if (Files.notExists(copies())) {
            return Set.of();
        }
        try (Stream<Path> files = Files.list(copies())) {
            return files.map(file -> file.toFile().getName())
                    .filter(name -> name.matches("[0-9a-f]{64}"))
                    .collect(Collectors.toSet());
        }
    }

    /** Says yes even if the copy is corrupt, or if the disk won't tell. */
    public boolean mayHave(String sha256) {
        return !Files.notExists(copies().resolve(sha256));
    }

    /** Returns nothing if the copy is missing, unreadable or corrupt. */
    public Optional<byte[]> read(String sha256) {
        try {
            return Optional.of(Files.readAllBytes(copies().resolve(sha256)))
                    .filter(bytes -> Sha256.of(bytes).equals(sha256));
        } catch (IOException unreadable) {
            return Optional.empty();
        }
    }

    /** Says no if the copy is missing, unreadable or corrupt. */
    public boolean isIntact(String sha256) {
        try {
            return sha256.matches("[0-9a-f]{64}")
                    && Sha256.of(copies().resolve(sha256)).equals(sha256);
        } catch (IOException unreadable) {
            return false;
        }
    }

    /** Returns where the copy is, if there is one. */
    public Path pathOf(String sha256) {
        return copies().resolve(sha256);
    }

    private Path copies() {
        return folder.resolve(BlobFolder.COPIES);
    }
}
