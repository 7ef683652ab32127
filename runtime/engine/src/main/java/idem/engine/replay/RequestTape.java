package idem.engine.replay;

import idem.engine.calls.WordList;

/**
 * The requests that an object has begun, in order, and the times between them that it was asked for its next sender.
 *
 * <pre>
 * request    method | sender:2 | length | arguments
 * question   ASKED
 * </pre>
 */
public final class RequestTape {
    static final int ASKED = -1;

    private final WordList words = new WordList();
    private boolean isWhole = true;

    public void request(long sender, int method, int[] arguments, int from, int to) {
        isWhole &= to - from <= Stretch.MOST_WORDS - words.size();
        if (isWhole) {
            words.putInt(method);
            words.putLong(sender);
            words.putInt(to - from);
            int at = words.claim(to - from);
            System.arraycopy(arguments, from, words.array(), at, to - from);
        }
    }

    public void askedForSender() {
        words.putInt(ASKED);
    }

    public boolean isWhole() {
        return isWhole;
    }

    public int size() {
        return words.size();
    }

    public int[] take() {
        return words.take();
    }
}
