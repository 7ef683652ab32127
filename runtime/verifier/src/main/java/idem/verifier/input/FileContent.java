package idem.verifier.input;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The bytes of one file, which never change. It is thread-safe. */
public interface FileContent {
    long size();

    /**
     * Copies bytes that are known to be within both the file and the array.
     *
     * @throws UnreadableInputError if it can't give them all
     */
    void read(long position, byte[] into, int offset, int length);

    default byte[] read(long position, int length) {
        byte[] bytes = new byte[length];
        read(position, bytes, 0, length);
        return bytes;
    }

    /** Returns the hash of all its bytes, in lower-case hex. */
    default String sha256() {
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            byte[] buffer = new byte[(int) Math.min(64 << 10, size())];
            for (long position = 0; position < size(); position += buffer.length) {
                int length = (int) Math.min(buffer.length, size() - position);
                read(position, buffer, 0, length);
                digest.update(buffer, 0, length);
            }
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    /** Takes the array itself, which must not change afterwards. */
    static FileContent of(byte[] bytes) {
        return new FileContent() {
            @Override
            public long size() {
                return bytes.length;
            }

            @Override
            public void read(long position, byte[] into, int offset, int length) {
                System.arraycopy(bytes, (int) position, into, offset, length);
            }
        };
    }
}
