package idem.cluster.client;

import static idem.engine.ports.ChunkedBlob.CHUNK_BYTES;
import static java.nio.charset.StandardCharsets.US_ASCII;

import idem.cluster.transport.Sha256;
import idem.verifier.input.FileContent;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A file that looks up its hash, and those of its chunks, in a {@link HashCache}. One pass over its bytes serves both. */
final class FingerprintedFile implements FileContent {
    private final FileContent content;
    private final HashCache cache;
    private final List<Chunk> chunks;

    /** A part of the file, as {@link InputUpload} cuts it. */
    final class Chunk {
        private final long start;
        private @Nullable String fingerprint;

        private Chunk(long start) {
            this.start = start;
        }

        Optional<String> knownSha256() {
            return cache.find(fingerprint());
        }

        void remember(String sha256) {
            cache.add(fingerprint(), sha256);
        }

        private synchronized String fingerprint() {
            if (fingerprint == null) {
                fingerprint = cache.fingerprinter().of(content, start, (int) Math.min(CHUNK_BYTES, size() - start));
            }
            return fingerprint;
        }
    }

    FingerprintedFile(FileContent content, HashCache cache) {
        this.content = content;
        this.cache = cache;
        chunks = LongStream.range(0, Math.ceilDiv(content.size(), CHUNK_BYTES))
                .mapToObj(index -> new Chunk(index * CHUNK_BYTES))
                .toList();
    }

    Chunk chunkAt(long start) {
        return chunks.get((int) (start / CHUNK_BYTES));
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
