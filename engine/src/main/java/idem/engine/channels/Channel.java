package idem.engine.channels;

import idem.engine.wire.WordBuffer;
import idem.engine.wire.WordCursor;
import idem.verifier.program.ObjectIds;

/** Names a stream: the requests of one object to another, or its replies to the other's. */
public record Channel(long sender, long receiver, boolean replies) {
    private static final long POSITION_STEP = 0x9E3779B97F4A7C15L;
    private static final long SCRAMBLE = 0xD6E8FEB86659FD93L;

    public static Channel requests(long sender, long receiver) {
        return new Channel(sender, receiver, false);
    }

    static Channel read(WordCursor in) {
        return new Channel(in.getLong(), in.getLong(), in.getInt() != 0);
    }

    void write(WordBuffer out) {
        out.putLong(sender).putLong(receiver).putInt(replies ? 1 : 0);
    }

    /** Hashes words that start at {@code position}. A stream's hash is the sum over its parts, however it is cut. */
    static long hash(int[] words, int from, int to, long position) {
        long sum = 0;
        long salt = position * POSITION_STEP;
        for (int i = from; i < to; i++) {
            long scrambled = (words[i] ^ salt) * SCRAMBLE;
            sum += scrambled ^ (scrambled >>> 29);
            salt += POSITION_STEP;
        }
        return sum;
    }

    /** Digests one end's view of the stream. It is zero while the stream is empty, since the other end may not exist. */
    long digest(long length, long hash) {
        return length == 0 ? 0 : ObjectIds.mix(ObjectIds.mix(identity() + length) + hash);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Channel that
                && sender == that.sender
                && receiver == that.receiver
                && replies == that.replies;
    }

    @Override
    public int hashCode() {
        return (int) identity();
    }

    private long identity() {
        return ObjectIds.mix(sender * POSITION_STEP + 2 * receiver + (replies ? 1 : 0));
    }
}
