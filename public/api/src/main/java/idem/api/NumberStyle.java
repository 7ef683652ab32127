package idem.api;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Numbers as spreadsheets save them: 1,234.5 in some countries, and 1.234,5 or 1 234,5 in others. */
final class NumberStyle {
    static final byte POINT = '.';
    static final byte COMMA = ',';

    /** The file's first rows show neither decimal mark, or both. No field can hold this byte, which is not UTF-8. */
    static final byte UNKNOWN = -1;

    private static final int SAMPLED_ROWS = 1_000;
    private static final int MAX_CHARS = 1_100;
    private static final Pattern WITH_POINT = form("\\.", ",");
    private static final Pattern WITH_COMMA = form(",", ".");

    private NumberStyle() {}

    /** {@return the decimal mark of the numbers in the first rows that can be read in only one way} */
    static byte markOf(CsvScanner rows) {
        boolean point = false;
        boolean comma = false;
        try {
            for (int row = 0; row < SAMPLED_ROWS && rows.next(); row++) {
                for (int field = 0; field < rows.fields(); field++) {
                    String text = rows.text(field);
                    boolean withPoint = plain(text, POINT).isPresent();
                    boolean withComma = plain(text, COMMA).isPresent();
                    point |= withPoint && !withComma;
                    comma |= withComma && !withPoint;
                }
            }
        } catch (InvalidInputException _) {
            // The broken row is refused when the cursor gets there.
        }
        return point == comma ? UNKNOWN : point ? POINT : COMMA;
    }

    /** {@return the number as Java writes it, if {@code text} is one whose decimal mark is {@code mark}} */
    static Optional<String> plain(String text, byte mark) {
        Matcher parts = (mark == POINT ? WITH_POINT : WITH_COMMA).matcher(text);
        if (text.length() > MAX_CHARS || !parts.matches()) {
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
