package idem.engine.reuse;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * A task's reply, as it is stored and sent. Its <em>seal</em> is the task's whole key, and a checksum of all that follows. So one check shows that
 * it is that task's reply, and that no disk has changed it.
 *
 * <pre>
 * key: 32 bytes | CRC-32C: int | CRC-32: int | what the task cost, in microseconds: int | the reply's words, little-endian
 * </pre>
 *
 * The two polynomials share no factor, so together they are a CRC of 64 bits. See {@code journal/what-a-reuse-costs.md}.
 */
public record SealedReply(byte[] bytes) {
    /** A larger reply would hold up the packets behind it. */
    public static final int MOST_WORDS = 1 << 20;

    private static final int COST_AT = Hashing.BYTES + Long.BYTES;

    static final int HEAD_BYTES = COST_AT + Integer.BYTES;
    static final int MOST_BYTES = HEAD_BYTES + Integer.BYTES * MOST_WORDS;

    /** Seals the first {@code count} words of a reply. */
    public static SealedReply of(byte[] key, int[] reply, int count, long costNs) {
        var sealed = new SealedReply(new byte[HEAD_BYTES + Integer.BYTES * count]);
        sealed.from(COST_AT)
                .putInt(Math.clamp(Math.ceilDiv(costNs, 1000), 1, Integer.MAX_VALUE))
                .asIntBuffer()
                .put(reply, 0, count);
        sealed.from(0).put(key).putLong(sealed.checksum());
        return sealed;
    }

    public long costNs() {
        return 1000L * from(COST_AT).getInt();
    }

    public int wordCount() {
        return (bytes.length - HEAD_BYTES) / Integer.BYTES;
    }

    public int[] words() {
        int[] words = new int[wordCount()];
        copyWords(words, 0);
        return words;
    }

    public void copyWords(int[] into, int offset) {
        from(HEAD_BYTES).asIntBuffer().get(into, offset, wordCount());
    }

    public boolean isSealedWith(byte[] key) {
        return bytes.length > HEAD_BYTES
                && Arrays.equals(bytes, 0, Hashing.BYTES, key, 0, Hashing.BYTES)
                && from(Hashing.BYTES).getLong() == checksum();
    }

    /** It covers the key too, or the start of one reply could pass with the rest of another. */
    private long checksum() {
        return crc(new CRC32()) << Integer.SIZE | crc(new CRC32C());
    }

    private long crc(Checksum sum) {
        sum.update(bytes, 0, Hashing.BYTES);
        sum.update(bytes, COST_AT, bytes.length - COST_AT);
        return sum.getValue();
    }

    private ByteBuffer from(int position) {
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).position(position);
    }
}
