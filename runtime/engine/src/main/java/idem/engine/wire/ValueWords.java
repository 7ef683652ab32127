package idem.engine.wire;

/**
 * The words of a program's value, in a message. Those of doubles and packed bytes have no leading zeros to leave out, so they go as they
 * are, which is smaller and many times quicker.
 *
 * <pre>
 * words = count, 1, their bytes | count, 0, each as a signed number
 * </pre>
 */
public final class ValueWords {
    private static final int SAMPLES = 16;

    /** A larger number takes four bytes or five. */
    private static final int LEAST_WIDE = 1 << 20;

    private final int[] array;

    public ValueWords(int[] array) {
        this.array = array;
    }

    public int[] array() {
        return array;
    }

    void write(ByteWriter out) {
        boolean isRaw = areMostlyWide();
        out.putUnsigned(array.length);
        out.putUnsigned(isRaw ? 1 : 0);
        if (isRaw) {
            out.putWords(array, 0, array.length);
        } else {
            for (int word : array) {
                out.putSigned(word);
            }
        }
    }

    static ValueWords read(ByteSource in) {
        int[] words = new int[in.count()];
        if (in.below(2) == 1) {
            in.getWords(words, 0, words.length);
        } else {
            for (int i = 0; i < words.length; i++) {
                words[i] = (int) in.signed(Integer.MIN_VALUE, Integer.MAX_VALUE);
            }
        }
        return new ValueWords(words);
    }

    /** The step is odd, so that both halves of a long are seen. */
    private boolean areMostlyWide() {
        int surplus = 0;
        for (long at = 0; at < array.length; at += (array.length / SAMPLES) | 1) {
            surplus += Math.abs((long) array[(int) at]) >= LEAST_WIDE ? 1 : -2;
        }
        return surplus > 0;
    }
}
