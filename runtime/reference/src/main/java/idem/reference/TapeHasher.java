package idem.reference;

import idem.verifier.outcome.TapeFormat;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;

/** Hashes the tape that an audited run keeps of one object, without keeping it. {@link TapeFormat} has its layout. */
final class TapeHasher {
    private final MessageDigest digest;

    TapeHasher(MessageDigest digest) {
        this.digest = digest;
    }

    void began(Request request) {
        RequestType type = request.type();
        add(
                (int) request.sender(),
                type.number() | (type.hasFuture() ? TapeFormat.HAS_FUTURE : 0),
                request.arguments());
    }

    void replied(Words reply) {
        add(TapeFormat.REPLY, 0, reply);
    }

    private void add(int sender, int method, Words value) {
        int[] words = value.words();
        if (words.length < TapeFormat.LONG) {
            hash(sender, words.length << TapeFormat.LENGTH_SHIFT | method);
        } else {
            hash(sender, TapeFormat.LONG << TapeFormat.LENGTH_SHIFT | method, words.length);
        }
        hash(words);
    }

    private void hash(int... words) {
        ByteBuffer bytes = ByteBuffer.allocate(words.length * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
        bytes.asIntBuffer().put(words);
        digest.update(bytes);
    }
}
