package idem.engine.snapshot;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Lets a graph name a string that an earlier graph of the image has had, such as the method of every suspended frame. The writer
 * and the reader each keep one, and fill it alike.
 *
 * <pre>
 * string = count:0 the string | count:(its slot + 1)
 * </pre>
 */
final class RecentStrings {
    private static final int SLOTS = 64;

    /** A shorter string has little to gain, and a longer one would be dear to hash. */
    private static final int LEAST_LENGTH = 24;

    private static final int MOST_LENGTH = 512;

    private final @Nullable String[] recent = new String[SLOTS];

    @SuppressWarnings("ReferenceEquality") // Strings that were two objects stay two.
    void write(String text, StreamWriter out) {
        if (isKept(text) && recent[slotOf(text)] == text) {
            out.writeCount(slotOf(text) + 1L);
        } else {
            out.writeCount(0);
            out.writeString(remember(text));
        }
    }

    String read(StreamReader in) {
        int slot = in.readLength() - 1;
        String text = slot < 0 ? remember(in.readString()) : slot < SLOTS ? recent[slot] : null;
        if (text == null) {
            throw ImageException.misread("a string is named before it has come");
        }
        return text;
    }

    void clear() {
        Arrays.fill(recent, null);
    }

    private String remember(String text) {
        if (isKept(text)) {
            recent[slotOf(text)] = text;
        }
        return text;
    }

    private static boolean isKept(String text) {
        return text.length() >= LEAST_LENGTH && text.length() <= MOST_LENGTH;
    }

    private static int slotOf(String text) {
        return text.hashCode() & (SLOTS - 1);
    }
}
