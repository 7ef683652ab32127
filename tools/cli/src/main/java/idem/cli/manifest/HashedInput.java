package idem.cli.manifest;

import idem.api.Input;
import idem.api.InvalidInputException;
import idem.cluster.transport.Sha256;
import idem.verifier.FolderInput;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An input that knows the hash of the very bytes that it has handed out, however its files change meanwhile. */
public final class HashedInput implements Input {
    private final Input files;
    private final Map<String, String> hashes = new ConcurrentHashMap<>();
    private volatile @Nullable InvalidInputException trouble;

    public HashedInput(Input files) {
        this.files = files;
    }

    @Override
    public List<String> files() {
        return files.files();
    }

    @Override
    public byte[] bytes(String file) {
        byte[] content = read(file, () -> files.bytes(file));
        note(file, Sha256.of(content));
        return content;
    }

    /** Throws if a file could not be read, or changed. A program may have caught that, and wired itself without it. */
    public void requireSteady() {
        InvalidInputException found = trouble;
        if (found != null) {
            throw found;
        }
    }

    /** Returns the SHA-256 of each file, by its name. It reads those that nobody has read yet. */
    public Map<String, String> hashes() {
        files().stream().filter(file -> !hashes.containsKey(file)).forEach(this::hash);
        return new TreeMap<>(hashes);
    }

    /** A file that the program does not read need not fit in the heap. */
    private void hash(String file) {
        note(
                file,
                read(
                        file,
                        () -> files instanceof FolderInput folder
                                ? folder.read(file, Sha256::of)
                                : Sha256.of(files.bytes(file))));
    }

    private <T> T read(String file, Supplier<T> reading) {
        try {
            return reading.get();
        } catch (UncheckedIOException e) {
            throw remember(new InvalidInputException(file, "can't be read (" + e.getCause() + ")"));
        }
    }

    private void note(String file, String hash) {
        if (!hash.equals(hashes.computeIfAbsent(file, _ -> hash))) {
            throw remember(
                    new InvalidInputException(file, "changed while it was in use; try again once it is at rest"));
        }
    }

    private InvalidInputException remember(InvalidInputException found) {
        trouble = found;
        return found;
    }
}
