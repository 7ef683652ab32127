package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The row that names a CSV file's columns, and what it shows of how the file was saved.
 *
 * @param spaced whether spaces follow its separators, in which case no field's leading spaces count
 * @param end where in the file it ends, on {@code lastLine}
 */
record CsvHeader(List<String> columns, byte separator, boolean spaced, long line, long lastLine, long end) {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final byte[] SEPARATORS = {',', ';', '\t', '|'};
    private static final int MAX_ROWS_ABOVE = 100;

    /**
     * Finds the first row that has all of {@code required}. Nothing else can tell a title from a header, so if no
     * columns are required it is the first row, with the first separator that divides it.
     */
    static CsvHeader find(InputFile file, String... required) {
        long start = startsWithMark(file) ? BYTE_ORDER_MARK.length : 0;
        CsvHeader nearest = null;
        InvalidInputException broken = null;
        for (byte separator : SEPARATORS) {
            CsvScanner rows = new CsvScanner(file, start, file.size(), 0, separator, true, 1);
            try {
                for (int above = 0; above <= MAX_ROWS_ABOVE && rows.next(); above++) {
                    if (above == 0 && rows.fields() <= 2 && rows.text(0).matches("sep=.?")) {
                        continue;
                    }
                    CsvHeader row = of(rows, separator);
                    if (required.length == 0
                            ? row.columns.size() > 1
                            : row.lacking(required).isEmpty()) {
                        return row;
                    } else if (nearest == null
                            || row.lacking(required).size()
                                    < nearest.lacking(required).size()) {
                        nearest = row;
                    }
                    if (required.length == 0) {
                        break;
                    }
                }
            } catch (InvalidInputException e) {
                broken = broken == null ? e : broken;
            }
        }
        if (broken != null && (nearest == null || nearest.lacking(required).size() == required.length)) {
            throw broken;
        } else if (nearest == null) {
            throw new InvalidInputException(file.name(), 1, "the header line is missing");
        } else if (required.length > 0) {
            throw new InvalidInputException(
                    file.name(),
                    nearest.line,
                    "the header must be " + String.join(",", required) + " in any order, but has no column "
                            + nearest.lacking(required).getFirst());
        }
        return nearest;
    }

    /** {@return a scanner of the rows in a range of the file} */
    CsvScanner scanner(InputFile file, long from, long to, long linesBefore) {
        return new CsvScanner(file, from, to, linesBefore, separator, spaced, columns.size());
    }

    private static CsvHeader of(CsvScanner row, byte separator) {
        List<String> columns =
                IntStream.range(0, row.fields()).mapToObj(row::text).toList();
        boolean spaced =
                columns.size() > 1 && IntStream.range(1, columns.size()).allMatch(row::followsSpace);
        return new CsvHeader(columns, separator, spaced, row.line(), row.linesPassed(), row.position());
    }

    private List<String> lacking(String[] required) {
        return Arrays.stream(required)
                .filter(name -> ColumnNames.matching(columns, name).length == 0)
                .toList();
    }

    private static boolean startsWithMark(InputFile file) {
        byte[] first = new byte[(int) Math.min(file.size(), BYTE_ORDER_MARK.length)];
        file.read(0, first, 0, first.length);
        return Arrays.equals(first, BYTE_ORDER_MARK);
    }
}
