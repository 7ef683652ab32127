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

    private static final int PENDING_BYTES = 2048;

    /** The digest is much faster for many blocks at once than for a few bytes. */
    private final ByteBuffer pending = ByteBuffer.allocate(PENDING_BYTES).order(ByteOrder.LITTLE_ENDIAN);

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
        addLength(bytes.length);
        if (bytes.length <= pending.remaining()) {
            pending.put(bytes);
        } else {
            flush();
            digest.update(bytes);
        }
        return this;
    }

    public Hashing add(int[] words) {
        return add(words, 0, words.length);
    }

    public Hashing add(int[] words, int start, int end) {
        addLength(end - start);
        for (int from = start; from < end; ) {
            int count = Math.min(roomInWords(), end - from);
            pending.asIntBuffer().put(words, from, count);
            pending.position(pending.position() + Integer.BYTES * count);
            from += count;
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
        flush();
        return digest.digest();
    }

    private void addLength(int length) {
        var _ = roomInWords();
        pending.putInt(length);
    }

    /** Makes room for one word at least. */
    private int roomInWords() {
        if (pending.remaining() < Integer.BYTES) {
            flush();
        }
        return pending.remaining() / Integer.BYTES;
    }

    private void flush() {
        digest.update(pending.array(), 0, pending.position());
        pending.clear();
    }
}
