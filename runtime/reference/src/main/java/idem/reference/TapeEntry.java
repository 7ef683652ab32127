package idem.reference;

import idem.verifier.outcome.TapeFormat;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A request or a reply on a tape.
 *
 * @param at where it starts
 */
record TapeEntry(IntBuffer tape, int at) {
    static Stream<TapeEntry> allOn(IntBuffer tape) {
        return Stream.iterate(new TapeEntry(tape, 0), TapeEntry::exists, TapeEntry::next);
    }

    boolean exists() {
        return at < tape.limit();
    }

    TapeEntry next() {
        return new TapeEntry(tape, start() + length());
    }

    /** That of a reply is {@link TapeFormat#REPLY}. */
    int sender() {
        return tape.get(at);
    }

    boolean isReply() {
        return sender() == TapeFormat.REPLY;
    }

    int method() {
        return tape.get(at + 1) & (TapeFormat.HAS_FUTURE - 1);
    }

    boolean hasFuture() {
        return (tape.get(at + 1) & TapeFormat.HAS_FUTURE) != 0;
    }

    int[] words() {
        int[] words = new int[length()];
        tape.get(start(), words);
        return words;
    }

    boolean is(Request request) {
        return exists()
                && sender() == request.sender()
                && method() == request.type().number()
                && hasFuture() == request.type().hasFuture()
                && Arrays.equals(words(), request.arguments().words());
    }

    private boolean isLong() {
        return tape.get(at + 1) >>> TapeFormat.LENGTH_SHIFT == TapeFormat.LONG;
    }

    private int start() {
        return at + (isLong() ? 3 : 2);
    }

    private int length() {
        int length = isLong() ? tape.get(at + 2) : tape.get(at + 1) >>> TapeFormat.LENGTH_SHIFT;
        Objects.checkFromIndexSize(start(), length, tape.limit());
        return length;
    }
}
