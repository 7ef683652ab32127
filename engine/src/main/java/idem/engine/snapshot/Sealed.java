package idem.engine.snapshot;

/**
 * Bytes that never change, and that several images in a row will hold before they go, such as part of a queue. They are hashed
 * once, and stored as one chunk.
 */
public final class Sealed {
    final ChunkName name;
    private final byte[] bytes;

    /** Takes over an array. */
    public Sealed(byte[] bytes) {
        this(bytes, ChunkName.of(bytes, 0, bytes.length));
    }

    Sealed(byte[] bytes, ChunkName name) {
        this.bytes = bytes;
        this.name = name;
    }

    public byte[] bytes() {
        return bytes;
    }
}
