package idem.engine.snapshot;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * The SHA-256 hash of some bytes, which stands for them. The bytes may be an input that somebody chose, so no hash will do
 * for which two inputs with one value can be found.
 */
record ChunkName(long first, long second, long third, long fourth) {
    static final int BYTES = 32;

    static ChunkName of(byte[] bytes, int offset, int length) {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            digest.update(bytes, offset, length);
            return read(ByteBuffer.wrap(digest.digest()));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("this JDK has no SHA-256", e);
        }
    }

    static ChunkName read(ByteBuffer in) {
        return new ChunkName(in.getLong(), in.getLong(), in.getLong(), in.getLong());
    }

    void write(ByteBuffer out) {
        out.putLong(first).putLong(second).putLong(third).putLong(fourth);
    }

    // A record's generated methods would each be linked through method handles, which is slow in a cold JVM.
    @Override
    public boolean equals(Object other) {
        return other instanceof ChunkName name
                && first == name.first
                && second == name.second
                && third == name.third
                && fourth == name.fourth;
    }

    @Override
    public int hashCode() {
        return (int) first;
    }
}
