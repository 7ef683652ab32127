package idem.cluster.client;

import idem.cluster.consensus.ratis.SealedFile;
import idem.engine.ports.ChunkedBlob;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the SHA-256 of input files and their chunks from one submission to the next. It knows them by {@linkplain Fingerprinter
 * fingerprints} of all their bytes, and trusts no name or time, so it can't go stale. It is thread-safe.
 *
 * <pre>
 * in a SealedFile, the least recently used first:  | key | fingerprint (32) | SHA-256 (32) | fingerprint (32) | ...
 * </pre>
 */
public final class HashCache {
    /** Enough for 256 GiB. A larger input keeps all of its own. */
    private static final int ENTRIES_KEPT = 32_768;

    private static final int HASH_BYTES = 32;
    private static final int ENTRY_BYTES = 2 * HASH_BYTES;
    private static final HexFormat HEX = HexFormat.of();

    private final Path file;
    private final byte[] key = new byte[Fingerprinter.KEY_BYTES];
    private final SequencedMap<String, String> hashes = new LinkedHashMap<>();
    private @Nullable Fingerprinter fingerprinter;
    private int lookups;
    private boolean hasChanged;

    /** Reads the file only once a large input needs it. One that is missing or damaged counts as empty. */
    public HashCache(Path file) {
        this.file = file;
    }

    /** Returns the same input, whose large files use this cache. */
    public RandomAccessInput attachTo(RandomAccessInput input) {
        Map<String, FileContent> opened = new ConcurrentHashMap<>();
        return new RandomAccessInput() {
            @Override
            public List<String> files() {
                return input.files();
            }

            @Override
            public FileContent open(String name) {
                FileContent content = input.open(name);
                return content.size() < ChunkedBlob.CHUNK_BYTES
                        ? content
                        : opened.computeIfAbsent(name, _ -> new FingerprintedFile(content, HashCache.this));
            }
        };
    }

    /** Writes the file if there is anything new. Of several processes that do so at once, the last wins. */
    public synchronized void save() throws IOException {
        if (!hasChanged) {
            return;
        }
        while (hashes.size() > Math.max(ENTRIES_KEPT, lookups)) {
            hashes.pollFirstEntry();
        }
        ByteBuffer content =
                ByteBuffer.allocate(key.length + hashes.size() * ENTRY_BYTES).put(key);
        hashes.forEach((fingerprint, sha256) -> content.put(HEX.parseHex(fingerprint + sha256)));
        Path draft = Files.createTempFile(file.resolveSibling("."), ".hashes-", ".draft");
        try {
            Files.write(draft, SealedFile.seal(content.array()));
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    synchronized Fingerprinter fingerprinter() {
        if (fingerprinter == null) {
            readSound().ifPresentOrElse(this::load, () -> new SecureRandom().nextBytes(key));
            fingerprinter = new Fingerprinter(key);
        }
        return fingerprinter;
    }

    synchronized Optional<String> find(String fingerprint) {
        lookups++;
        Optional<String> found = Optional.ofNullable(hashes.get(fingerprint));
        found.ifPresent(sha256 -> hashes.putLast(fingerprint, sha256));
        return found;
    }

    synchronized void add(String fingerprint, String sha256) {
        hasChanged |= !sha256.equals(hashes.putLast(fingerprint, sha256));
    }

    private Optional<byte[]> readSound() {
        try {
            return Optional.of(SealedFile.read(file))
                    .filter(content ->
                            content.length >= key.length && (content.length - key.length) % ENTRY_BYTES == 0);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private void load(byte[] content) {
        System.arraycopy(content, 0, key, 0, key.length);
        for (int at = key.length; at < content.length; at += ENTRY_BYTES) {
            hashes.put(
                    HEX.formatHex(content, at, at + HASH_BYTES),
                    HEX.formatHex(content, at + HASH_BYTES, at + ENTRY_BYTES));
        }
    }
}
