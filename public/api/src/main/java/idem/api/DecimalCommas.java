package idem.api;

import java.util.BitSet;
import java.util.regex.Pattern;

/** Looks through rows for a number that can only have a decimal comma, other than in a column of lists. */
final class DecimalCommas {
    /** Such as 1,2,3, beside which 1,2 is a list too. */
    private static final Pattern LIST = Pattern.compile("\\h*+\\d++(?:,\\d++){2,}+\\h*+");

    private final BitSet withCommas = new BitSet();
    private final BitSet withLists = new BitSet();

    /** {@return a search that has seen the rows which may show a mark} */
    static DecimalCommas inFirstOf(CsvScanner rows) {
        return new DecimalCommas().read(rows, NumberStyle.SAMPLED_ROWS);
    }

    DecimalCommas read(CsvScanner rows, long mostRows) {
        try {
            for (long row = 0; row < mostRows && rows.next(); row++) {
                readCurrent(rows);
            }
        } catch (InvalidInputException _) {
            // The broken row is refused when the cursor gets there.
        }
        return this;
    }

    void readCurrent(CsvScanner rows) {
        for (int field = 0; field < rows.fields(); field++) {
            if (!hasComma(rows, field)) {
                continue;
            }
            String text = rows.text(field);
            if (NumberStyle.needsComma(text)) {
                withCommas.set(field);
            } else if (LIST.matcher(text).matches()
                    && NumberStyle.plain(text, NumberStyle.POINT).isEmpty()) {
                withLists.set(field);
            }
        }
    }

    boolean areShown() {
        withCommas.andNot(withLists);
        return !withCommas.isEmpty();
    }

    private static boolean hasComma(CsvScanner rows, int field) {
        byte[] window = rows.window();
        for (int at = rows.start(field); at < rows.end(field); at++) {
            if (window[at] == NumberStyle.COMMA) {
                return true;
            }
        }
        return false;
    }
}
