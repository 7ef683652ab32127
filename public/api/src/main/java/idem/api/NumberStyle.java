package idem.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Numbers as spreadsheets save them: 1,234.5 in some countries, and 1.234,5 or 1 234,5 in others. */
final class NumberStyle {
    static final byte POINT = '.';
    static final byte COMMA = ',';

    /** A column's first rows show neither decimal mark, or both. No field can hold this byte, which is not UTF-8. */
    static final byte UNKNOWN = -1;

    private static final int SAMPLED_ROWS = 1_000;
    private static final int MAX_CHARS = 1_100;
    private static final Pattern WITH_POINT = form("\\.", ",");
    private static final Pattern WITH_COMMA = form(",", ".");
    private static final Pattern MISSING = Pattern.compile("(?i)\\h*+(?:#?n/?a|nan|null|none|\\\\N|-|)\\h*+");

    private NumberStyle() {}

    /**
     * {@return a character for each column: the decimal mark of its first numbers that have only one reading} Only a
     * column of nothing but numbers shows a mark, and only for itself, since 4.10 may also be a code, a version or a day.
     * If two columns disagree, neither is trusted.
     */
    static String marksOf(CsvScanner rows, int width) {
        boolean[] notPoint = new boolean[width];
        boolean[] notComma = new boolean[width];
        try {
            for (int row = 0; row < SAMPLED_ROWS && rows.next() && rows.fields() == width; row++) {
                for (int field = 0; field < width; field++) {
                    String text = rows.text(field);
                    if (!MISSING.matcher(text).matches()) {
                        notPoint[field] |= plain(text, POINT).isEmpty();
                        notComma[field] |= plain(text, COMMA).isEmpty();
                    }
                }
            }
        } catch (InvalidInputException _) {
            // The broken row is refused when the cursor gets there.
        }
        byte[] marks = new byte[width];
        for (int field = 0; field < width; field++) {
            marks[field] = notPoint[field] == notComma[field] ? UNKNOWN : notComma[field] ? POINT : COMMA;
        }
        String shown = new String(marks, ISO_8859_1);
        return shown.indexOf(POINT) >= 0 && shown.indexOf(COMMA) >= 0 ? noMarks(width) : shown;
    }

    static String noMarks(int width) {
        return Character.toString(Byte.toUnsignedInt(UNKNOWN)).repeat(width);
    }

    /** {@return the number as Java writes it, if {@code text} is one whose decimal mark is {@code mark}} */
    static Optional<String> plain(String text, byte mark) {
        Matcher parts = (mark == POINT ? WITH_POINT : WITH_COMMA).matcher(text);
        if (text.length() > MAX_CHARS || !parts.matches()) {
            return Optional.empty();
        } else if (parts.group("group") != null && !parts.group("exponent").isEmpty()) {
            // Nothing writes thousands before an exponent, so the point in 1.234E+05 is a decimal point.
            return Optional.empty();
        }
        String whole = parts.group("group") == null
                ? parts.group("whole")
                : parts.group("whole").replace(parts.group("group"), "");
        String fraction = parts.group("fraction");
        return whole.isEmpty() && (fraction == null || fraction.isEmpty())
                ? Optional.empty()
                : Optional.of(parts.group("sign")
                        + whole
                        + (fraction == null ? "" : "." + fraction)
                        + parts.group("exponent"));
    }

    private static Pattern form(String mark, String grouping) {
        String groups = "[1-9]\\d{0,2}(?<group>[" + grouping + " \u00a0\u202f'\u2019])\\d{3}(?:\\k<group>\\d{3}){0,9}";
        return Pattern.compile("\\h*+(?<sign>[-+]?)(?<whole>" + groups + "|\\d*)(?:" + mark
                + "(?<fraction>\\d*))?(?<exponent>[eE][-+]?\\d{1,4}|)\\h*");
    }
}
