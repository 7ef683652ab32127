package idem.cluster.input;

import idem.engine.ports.BlobRef;
import idem.engine.ports.ChunkedBlob;
import idem.verifier.input.FileContent;
import java.util.List;

/** A file whose bytes are those of some durable blobs, one after another. */
public final class ChunkedFile implements FileContent {
    /** Reads within one chunk, as {@link FileContent#read} does. */
    @FunctionalInterface
    public interface ChunkReader {
        void read(int chunk, long position, byte[] into, int offset, int length);
    }

    private final List<BlobRef> chunks;
    private final ChunkedBlob layout;
    private final ChunkReader reader;

    /** Makes a file that must be read for its hash. */
    ChunkedFile(List<BlobRef> chunks, ChunkReader reader) {
        this("", chunks, reader);
    }

    public ChunkedFile(String sha256, List<BlobRef> chunks, ChunkReader reader) {
        this.chunks = chunks;
        this.reader = reader;
        layout = ChunkedBlob.of(sha256, chunks);
    }

    public List<BlobRef> chunks() {
        return chunks;
    }

    @Override
    public String sha256() {
        return layout.sha256().isEmpty() ? FileContent.super.sha256() : layout.sha256();
    }

    @Override
    public long size() {
        return layout.size();
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
        for (int done = 0; done < length; ) {
            int chunk = layout.indexAt(position + done);
            long skipped = position + done - layout.startOf(chunk);
            int count = (int) Math.min(length - done, chunks.get(chunk).size() - skipped);
            reader.read(chunk, skipped, into, offset + done, count);
            done += count;
        }
    }
}
