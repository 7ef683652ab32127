package idem.api;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Numbers as spreadsheets save them: 1,234.5 in some countries, and 1.234,5 or 1 234,5 in others. */
final class NumberStyle {
    static final byte POINT = '.';
    static final byte COMMA = ',';

    /** The first rows show neither decimal mark, or both. No field can hold this byte, which is not UTF-8. */
    static final byte UNKNOWN = -1;

    static final int ALL_COLUMNS = -1;

    /** How many rows may show a mark. */
    static final int SAMPLED_ROWS = 1_000;

    private static final int MAX_CHARS = 1_100;
    private static final Pattern WITH_POINT = form("\\.", ",");
    private static final Pattern WITH_COMMA = form(",", ".");
    private static final Pattern MISSING =
            Pattern.compile("(?i)\\h*+(?:#?n/?a|nan|[-+]?inf(?:inity)?|null|none|\\\\N|-|)\\h*+");

    private NumberStyle() {}

    /**
     * {@return the decimal mark of the numbers in the first rows that can be read in only one way} A column shows one only
     * if it has nothing but numbers, since 4.10 may also be a code, a version or a day.
     *
     * @param column its place, or {@link #ALL_COLUMNS}
     */
    static byte markOf(CsvScanner rows, int column) {
        boolean notPoint = false;
        boolean notComma = false;
        try {
            for (int row = 0; row < SAMPLED_ROWS && rows.next(); row++) {
                int end = column == ALL_COLUMNS ? rows.fields() : Math.min(column + 1, rows.fields());
                for (int field = Math.max(0, column); field < end; field++) {
                    String text = rows.text(field);
                    boolean withPoint = plain(text, POINT).isPresent();
                    boolean withComma = plain(text, COMMA).isPresent();
                    if (withPoint || withComma || (field == column && !isMissing(text))) {
                        notPoint |= !withPoint;
                        notComma |= !withComma;
                    }
                }
            }
        } catch (InvalidInputException _) {
            // The broken row is refused when the cursor gets there.
        }
        return notPoint == notComma ? UNKNOWN : notComma ? POINT : COMMA;
    }

    /** {@return whether {@code text} is empty, or a word such as NA} */
    static boolean isMissing(String text) {
        return MISSING.matcher(text).matches();
    }

    /** {@return whether {@code text} is a number only if its comma is the decimal mark} */
    static boolean needsComma(String text) {
        return text.contains(",")
                && plain(text, COMMA).isPresent()
                && plain(text, POINT).isEmpty();
    }

    static String nameOf(byte mark) {
        return mark == POINT ? "point" : "comma";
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
