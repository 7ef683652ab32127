package idem.engine.reuse;

import idem.engine.ports.BlobRef;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/** A SHA-256 of several parts. Each is preceded by its length, so no two lists of parts give the same bytes. One thread uses it. */
public final class Hashing {
    static final int BYTES = 32;

    private static final int WORDS_AT_ONCE = 512;

    private final ByteBuffer scratch =
            ByteBuffer.allocate(Integer.BYTES * WORDS_AT_ONCE).order(ByteOrder.LITTLE_ENDIAN);
    private final MessageDigest digest;

    public Hashing() {
        try {
            digest = MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    public static long prefixOf(byte[] sha256) {
        return ByteBuffer.wrap(sha256).getLong();
    }

    public Hashing add(String text) {
        // Unlike UTF-8, this keeps lone surrogates apart.
        return add(text.chars().toArray());
    }

    public Hashing add(byte[] bytes) {
        return add(bytes, 0);
    }

    Hashing add(byte[] bytes, int from) {
        addLength(bytes.length - from);
        digest.update(bytes, from, bytes.length - from);
        return this;
    }

    public Hashing add(int[] words) {
        return add(words, 0, words.length);
    }

    public Hashing add(int[] words, int start, int end) {
        addLength(end - start);
        for (int from = start; from < end; from += WORDS_AT_ONCE) {
            int count = Math.min(WORDS_AT_ONCE, end - from);
            scratch.asIntBuffer().put(words, from, count);
            digest.update(scratch.array(), 0, Integer.BYTES * count);
        }
        return this;
    }

    /** Stands for the bytes of a file of the input. */
    public static byte[] ofChunks(List<BlobRef> chunks) {
        var all = new Hashing();
        chunks.forEach(chunk -> all.add(chunk.sha256() + " " + chunk.size()));
        return all.finish();
    }

    /** Returns the hash, and begins anew. */
    public byte[] finish() {
        return digest.digest();
    }

    private void addLength(int length) {
        digest.update(scratch.putInt(0, length).array(), 0, Integer.BYTES);
    }
}
