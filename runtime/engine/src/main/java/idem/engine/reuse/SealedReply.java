package idem.engine.reuse;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A task's reply, as it is stored and sent. The seal is the SHA-256 of the task's key and the rest of the bytes. So one check shows that it
 * is that task's reply, and that no disk has changed it.
 *
 * <pre>
 * seal: 32 bytes | what the task cost, in microseconds: int | the reply's words, little-endian
 * </pre>
 */
public record SealedReply(byte[] bytes) {
    /** A larger reply would hold up the packets behind it. */
    public static final int MOST_WORDS = 1 << 20;

    static final int HEAD_BYTES = Hashing.BYTES + Integer.BYTES;
    static final int MOST_BYTES = HEAD_BYTES + Integer.BYTES * MOST_WORDS;

    /** Seals the first {@code count} words of a reply. */
    public static SealedReply of(byte[] key, int[] reply, int count, long costNs, Hashing hashing) {
        var sealed = new SealedReply(new byte[HEAD_BYTES + Integer.BYTES * count]);
        sealed.from(Hashing.BYTES)
                .putInt(Math.clamp(Math.ceilDiv(costNs, 1000), 1, Integer.MAX_VALUE))
                .asIntBuffer()
                .put(reply, 0, count);
        sealed.from(0).put(sealed.sealFor(key, hashing));
        return sealed;
    }

    public long costNs() {
        return 1000L * from(Hashing.BYTES).getInt();
    }

    public int[] words() {
        int[] words = new int[(bytes.length - HEAD_BYTES) / Integer.BYTES];
        from(HEAD_BYTES).asIntBuffer().get(words);
        return words;
    }

    public boolean isSealedWith(byte[] key, Hashing hashing) {
        return bytes.length > HEAD_BYTES
                && Arrays.equals(bytes, 0, Hashing.BYTES, sealFor(key, hashing), 0, Hashing.BYTES);
    }

    private byte[] sealFor(byte[] key, Hashing hashing) {
        return hashing.add(key).add(bytes, Hashing.BYTES).finish();
    }

    private ByteBuffer from(int position) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(position);
    }
}
