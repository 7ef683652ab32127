package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.IntStream;

/** Knows a CSV file's header when it comes again among the rows, perhaps in another order, as it does where files were joined. */
final class RepeatedHeader {
    private final List<String> names;

    /** A bit for each name's length and its first and last letters, which rules out nearly every row at its last field. */
    private long hints;

    RepeatedHeader(List<String> columns) {
        names = comparable(columns);
        // A single word may well be among its column's values, and so may numbers, as under the header 0,1.
        if (names.stream()
                        .filter(name -> name.chars().anyMatch(Character::isLetter))
                        .count()
                > 1) {
            for (String column : columns) {
                byte[] name = column.getBytes(UTF_8);
                hints |= hint(name, 0, name.length);
            }
        }
    }

    /** {@return whether the current row, which is as wide as the header, has its names} */
    boolean isCurrentOf(CsvScanner rows) {
        byte[] bytes = rows.window();
        for (int field = rows.fields() - 1; field >= 0; field--) {
            int start = rows.start(field);
            // The first field may begin with a second byte order mark, which is not ASCII.
            if ((hints & hint(bytes, start, rows.end(field))) == 0 && (field > 0 || bytes[start] >= 0)) {
                return false;
            }
        }
        return is(IntStream.range(0, rows.fields()).mapToObj(rows::text).toList());
    }

    boolean is(List<String> row) {
        return hints != 0 && comparable(row).equals(names);
    }

    private static long hint(byte[] bytes, int start, int end) {
        return 1L << (start == end ? 0 : (bytes[start] | ' ') + 5 * (bytes[end - 1] | ' ') + 11 * (end - start));
    }

    private static List<String> comparable(List<String> cells) {
        return cells.stream()
                .map(cell -> FilePattern.folded(cell.replace("\uFEFF", "").replace("\"", "")))
                .sorted()
                .toList();
    }
}
