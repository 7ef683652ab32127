package idem.cli.manifest;

import idem.api.Input;
import idem.api.InvalidInputException;
import idem.cluster.store.Sha256;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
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
        byte[] content;
        try {
            content = files.bytes(file);
        } catch (UncheckedIOException e) {
            throw remember(new InvalidInputException(file, "can't be read (" + e.getCause() + ")"));
        }
        String hash = Sha256.of(content);
        if (!hash.equals(hashes.computeIfAbsent(file, _ -> hash))) {
            throw remember(
                    new InvalidInputException(file, "changed while it was in use; try again once it is at rest"));
        }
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
        files().stream().filter(file -> !hashes.containsKey(file)).forEach(this::bytes);
        return new TreeMap<>(hashes);
    }

    private InvalidInputException remember(InvalidInputException found) {
        trouble = found;
        return found;
    }
}
