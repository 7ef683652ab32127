package idem.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import idem.api.spi.Spellings;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The row that names a CSV file's columns, and what it shows of how the file was saved.
 *
 * @param spaced whether spaces follow its separators, in which case no field's leading spaces count
 * @param end where in the file it ends, on {@code lastLine}
 */
record CsvHeader(List<String> columns, byte separator, boolean spaced, long line, long lastLine, long end) {
    static CsvHeader of(CsvScanner row, byte separator) {
        List<String> columns =
                IntStream.range(0, row.fields()).mapToObj(row::text).toList();
        boolean spaced =
                columns.size() > 1 && IntStream.range(1, columns.size()).allMatch(row::followsSpace);
        return new CsvHeader(columns, separator, spaced, row.line(), row.linesPassed(), row.position());
    }

    /** {@return whether these are the columns of a table of keys and values, where each row holds another kind of thing} */
    static boolean areOfSettings(List<String> columns) {
        return Spellings.matching(columns, "key").length > 0 && Spellings.matching(columns, "value").length > 0;
    }

    /** {@return a scanner of the rows in a range of the file} */
    CsvScanner scanner(InputFile file, long from, long to, long linesBefore) {
        return new CsvScanner(file, from, to, linesBefore, separator, spaced, columns.size());
    }

    CsvScanner rowsBelow(InputFile file) {
        return scanner(file, end, file.size(), lastLine);
    }

    /** {@return whether its last name is in quotes} */
    boolean endsInAQuote(InputFile file) {
        int length = (int) Math.min(end, "\"\r\n".length());
        return new String(file.read(end - length, length), ISO_8859_1).strip().endsWith("\"");
    }

    /** {@return how many of its columns have a name} */
    long names() {
        return columns.stream().filter(column -> !column.isBlank()).count();
    }
}
