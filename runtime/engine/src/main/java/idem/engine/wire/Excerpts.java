package idem.engine.wire;

/** Bounds text that a program chose, where it is only shown and has to travel. */
public final class Excerpts {
    private static final String GAP = " ... ";

    private Excerpts() {}

    /** Returns the text if it is short enough, and otherwise its two ends. */
    public static String of(String text, int mostChars) {
        if (text.length() <= mostChars) {
            return text;
        }
        int codePoints = (mostChars - GAP.length()) / 4;
        return text.substring(0, text.offsetByCodePoints(0, codePoints))
                + GAP
                + text.substring(text.offsetByCodePoints(text.length(), -codePoints));
    }
}
