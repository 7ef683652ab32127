package idem.engine.snapshot;

/** Reads what a {@link StreamWriter} wrote, straight from the blobs. */
final class StreamReader extends ValueReader {
    private final ChunkReader chunks;

    StreamReader(ChunkReader chunks) {
        super(new byte[0]);
        this.chunks = chunks;
    }

    /** Fills a new primitive array. */
    void readArray(Object array, long lengthBytes) {
        if (lengthBytes >= StreamWriter.LARGE_BYTES) {
            chunks.fill(array, lengthBytes);
        } else {
            readMemory(array, (int) lengthBytes);
        }
    }

    @Override
    void advance() {
        int place = chunks.nextStreamPlace();
        Blob blob = chunks.holderOf(place);
        bytes = blob.bytes;
        position = blob.start(place);
        end = blob.end(place);
    }
}
