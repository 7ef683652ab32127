package idem.engine.serving;

import idem.engine.calls.WordList;
import idem.verifier.outcome.TapeFormat;
import idem.verifier.program.ObjectIds;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Appends what each wired object serves and replies to its tape, as {@link TapeFormat} lays that out. */
final class TapeWriter {
    private final Services.ResultSink results;
    private final WordList turn = new WordList();

    TapeWriter(Services.ResultSink results) {
        this.results = results;
    }

    void request(long sender, int method, boolean hasFuture, int[] words, int from, int to) {
        add((int) sender, method | (hasFuture ? TapeFormat.HAS_FUTURE : 0), words, from, to);
    }

    void reply(int[] words, int length) {
        add(TapeFormat.REPLY, 0, words, 0, length);
    }

    /** An audit computes an object's children again, so they need no tapes. */
    void endTurn(long object) {
        int[] words = turn.take();
        if (words.length > 0 && !ObjectIds.isChild(object)) {
            ByteBuffer bytes = ByteBuffer.allocate(words.length * Integer.BYTES).order(ByteOrder.LITTLE_ENDIAN);
            bytes.asIntBuffer().put(words);
            results.append(Services.ResultSink.TAPES, TapeFormat.nameOf(object), bytes.array());
        }
    }

    private void add(int sender, int code, int[] words, int from, int to) {
        int length = to - from;
        turn.putInt(sender);
        turn.putInt(Math.min(length, TapeFormat.LONG) << TapeFormat.LENGTH_SHIFT | code);
        if (length >= TapeFormat.LONG) {
            turn.putInt(length);
        }
        int at = turn.claim(length);
        System.arraycopy(words, from, turn.array(), at, length);
    }
}
