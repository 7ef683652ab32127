package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.spi.Spellings;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Knows a CSV file's header when it comes again among the rows, as it does where files were joined. It then has all the names in any
 * order, or at least two in their own columns.
 */
final class RepeatedHeader {
    private final List<String> names;

    /** A bit for each name's first and last letters or digits in ASCII, which rules out nearly every row at its last field. */
    private long hints;

    private int letters;

    /** Each column's name, or nothing if that has no letter. */
    private final List<String> inPlace;

    /** Each of those as {@link #endsOf} gives it, or -1. */
    private final int[] ends;

    RepeatedHeader(List<String> columns) {
        names = comparable(columns);
        inPlace = columns.stream()
                .map(name -> name.chars().anyMatch(Character::isLetter) ? comparable(name) : "")
                .toList();
        ends = IntStream.range(0, columns.size())
                .map(at -> {
                    byte[] name = columns.get(at).getBytes(UTF_8);
                    return inPlace.get(at).isEmpty() ? -1 : endsOf(name, 0, name.length);
                })
                .toArray();
        // A single word may well be among its column's values, and so may numbers, as under the header 0,1.
        if (names.stream()
                        .filter(name -> name.chars().anyMatch(Character::isLetter))
                        .count()
                > 1) {
            for (String column : columns) {
                byte[] name = column.getBytes(UTF_8);
                hints |= hint(name, 0, name.length);
                letters += sumOfLetters(name, 0, name.length);
            }
        }
    }

    /** {@return whether the current row, which is as wide as the header, has its names} */
    boolean isCurrentOf(CsvScanner rows) {
        return (mayHaveAllNames(rows) || mayHaveTwoInPlace(rows))
                && is(IntStream.range(0, rows.fields()).mapToObj(rows::text).toList());
    }

    private boolean mayHaveAllNames(CsvScanner rows) {
        byte[] bytes = rows.window();
        for (int field = rows.fields() - 1; field >= 0; field--) {
            if ((hints & hint(bytes, rows.start(field), rows.end(field))) == 0) {
                return false;
            }
        }
        return hasTheLettersOfTheNames(rows);
    }

    private boolean mayHaveTwoInPlace(CsvScanner rows) {
        byte[] bytes = rows.window();
        int alike = 0;
        for (int field = 0; field < ends.length; field++) {
            int start = rows.start(field);
            int end = rows.end(field);
            if (start < end && mayBeginWith(field, bytes[start]) && endsOf(bytes, start, end) == ends[field]) {
                alike++;
            }
        }
        return alike > 1 && isQuotedEvenly(rows);
    }

    private boolean mayBeginWith(int column, byte first) {
        return (first | ' ') == ends[column] >> Byte.SIZE || !isLetterOrDigit(first);
    }

    /** Writers quote all the names or none, so quotes around some fields mark a row as data. */
    private static boolean isQuotedEvenly(CsvScanner rows) {
        long quoted = IntStream.range(0, rows.fields()).filter(rows::isQuoted).count();
        return quoted == 0 || quoted == rows.fields() || rows.hasStrayQuote();
    }

    /** {@return false for nearly all that is not a column's name} */
    boolean mayBeNameOf(int column, String value) {
        char first = value.isEmpty() ? ' ' : value.charAt(0);
        if (first < 0x80 && !mayBeginWith(column, (byte) first)) {
            return false;
        }
        byte[] bytes = value.getBytes(UTF_8);
        return endsOf(bytes, 0, bytes.length) == ends[column];
    }

    /** It spares most rows that the hints let through from being decoded. */
    private boolean hasTheLettersOfTheNames(CsvScanner rows) {
        int sum = 0;
        for (int field = 0; field < rows.fields(); field++) {
            sum += sumOfLetters(rows.window(), rows.start(field), rows.end(field));
        }
        return sum == letters;
    }

    private static int sumOfLetters(byte[] bytes, int start, int end) {
        int sum = 0;
        for (int at = start; at < end; at++) {
            int small = bytes[at] | ' ';
            sum += small >= 'a' && small <= 'z' ? small : beginsALetterBeyondAscii(bytes[at]) ? 1 : 0;
        }
        return sum;
    }

    /** It leaves out the ranges of UTF-8 that have spaces or the byte order mark. */
    private static boolean beginsALetterBeyondAscii(byte first) {
        int lead = first & 0xff;
        return (lead >= 0xc3 && lead <= 0xe0) || (lead >= 0xe4 && lead <= 0xee);
    }

    boolean is(List<String> row) {
        long inTheirColumns = IntStream.range(0, row.size())
                .filter(at -> !inPlace.get(at).isEmpty() && inPlace.get(at).equals(comparable(row.get(at))))
                .count();
        return hints != 0 && (inTheirColumns > 1 || comparable(row).equals(names));
    }

    private static long hint(byte[] bytes, int start, int end) {
        int both = endsOf(bytes, start, end);
        return 1L << ((both >> Byte.SIZE) + 5 * (both & 0xff));
    }

    /** {@return a field's first and last letters or digits in ASCII, a byte each, or 0 if it has none} */
    private static int endsOf(byte[] bytes, int start, int end) {
        int first = start;
        int last = end - 1;
        while (first <= last && !isLetterOrDigit(bytes[first])) {
            first++;
        }
        while (first < last && !isLetterOrDigit(bytes[last])) {
            last--;
        }
        return first > last ? 0 : (bytes[first] | ' ') << Byte.SIZE | (bytes[last] | ' ');
    }

    private static boolean isLetterOrDigit(byte ascii) {
        return (ascii >= '0' && ascii <= '9') || ((ascii | ' ') >= 'a' && (ascii | ' ') <= 'z');
    }

    private static List<String> comparable(List<String> cells) {
        return cells.stream().map(RepeatedHeader::comparable).sorted().toList();
    }

    private static String comparable(String cell) {
        return Spellings.charactersOf(cell.replace("\uFEFF", "").replace("\"", ""));
    }
}
