package idem.engine.snapshot;

/** One distinct run of bytes in an image that is being written. It points at them rather than holding a copy. */
final class Chunk {
    /** The size of a large array's chunks. They start at its multiples, so a change in one leaves the others alone. */
    static final int ARRAY_BYTES = 8 * 1024;

    final ChunkName name;
    final int length;

    /** A primitive array, or {@link SealedInts}. */
    private final Object source;

    private final long offsetBytes;

    /** Whether it is part of a queue: it will last for some images and then go, along with those that are as old. */
    boolean queued;

    /** Whether most of its array is unchanged or still zero, as when that is being filled. It will then last too. */
    boolean lasting;

    /** How far back in the chain the blob that holds it is: 0 for the new blob. */
    int age;

    /** Its place in that blob. */
    int number;

    Chunk(ChunkName name, Object source, long offsetBytes, int length) {
        this.name = name;
        this.source = source;
        this.offsetBytes = offsetBytes;
        this.length = length;
    }

    /** Returns the same bytes, for another image to place. */
    Chunk again() {
        var chunk = new Chunk(name, source, offsetBytes, length);
        chunk.queued = queued;
        return chunk;
    }

    void copyTo(byte[] target, int offset) {
        if (source instanceof SealedInts ints) {
            ints.copyTo(target, offset);
        } else {
            ArrayBytes.copy(source, offsetBytes, target, offset, length);
        }
    }
}
