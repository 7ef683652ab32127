package idem.cluster.client;

import static idem.engine.ports.ChunkedBlob.CHUNK_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;

import idem.cluster.transport.Sha256;
import idem.verifier.input.FileContent;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A file that looks up its hash, and those of its chunks, in a {@link HashCache}. One pass over its bytes serves both. */
final class FingerprintedFile implements FileContent {
    /** Whoever reads a file first waits for its beginning, and many readers want only the header there. */
    private static final int FIRST_CHUNK_BYTES = 1 << 20;

    private final FileContent content;
    private final HashCache cache;
    private final List<Chunk> chunks;

    /** A part of the file, which {@link InputUpload} stores as one blob. */
    final class Chunk {
        private final long start;
        private @Nullable String fingerprint;

        private Chunk(long start) {
            this.start = start;
        }

        int size() {
            long end = start == 0 ? FIRST_CHUNK_BYTES : (start / CHUNK_BYTES + 1) * CHUNK_BYTES;
            return (int) (Math.min(end, content.size()) - start);
        }

        Optional<String> knownSha256() {
            return cache.find(fingerprint());
        }

        void remember(String sha256) {
            cache.add(fingerprint(), sha256);
        }

        private synchronized String fingerprint() {
            if (fingerprint == null) {
                fingerprint = cache.fingerprinter().of(content, start, size());
            }
            return fingerprint;
        }
    }

    FingerprintedFile(FileContent content, HashCache cache) {
        this.content = content;
        this.cache = cache;
        chunks = Stream.iterate(
                        new Chunk(0),
                        chunk -> chunk.start < content.size(),
                        chunk -> new Chunk(chunk.start + chunk.size()))
                .toList();
    }

    Chunk chunkAt(long start) {
        return chunks.get(start == 0 ? 0 : 1 + (int) (start / CHUNK_BYTES));
    }

    @Override
    public String sha256() {
        String ofChunks = chunks.parallelStream().map(Chunk::fingerprint).collect(Collectors.joining());
        String fingerprint = Sha256.of(ofChunks.getBytes(US_ASCII));
        return cache.find(fingerprint).orElseGet(() -> {
            String sha256 = content.sha256();
            cache.add(fingerprint, sha256);
            return sha256;
        });
    }

    @Override
    public long size() {
        return content.size();
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
        content.read(position, into, offset, length);
    }
}
