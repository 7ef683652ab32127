package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A cursor over the rows of a CSV file that starts with a header line.
 *
 * {@snippet :
 * Csv rows = Csv.open(wiring.input(), "books.csv");
 * while (rows.next()) {
 *     double share = rows.unsigned("share", 1);
 * }
 * }
 *
 * <p>The file is UTF-8 and its lines end in LF or CRLF. A field may be in double quotes, within one line. Whatever else
 * could be misread, such as a short row or a number with a space in it, throws {@link InvalidInputException} with the
 * file and the line.
 */
public final class Csv {
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);
    private static final int MAX_QUOTED_CHARS = 40;

    private final String file;
    private final byte[] bytes;
    private final String[] columns;

    /** Field i of the current row runs from bounds[2 * i] up to bounds[2 * i + 1], inside its quotes if it has any. */
    private int[] bounds = new int[16];

    private int position;
    private int line;

    private Csv(String file, byte[] bytes) {
        this.file = file;
        this.bytes = bytes;
        requireUtf8();
        int markLength = BYTE_ORDER_MARK.length;
        if (Arrays.equals(bytes, 0, Math.min(markLength, bytes.length), BYTE_ORDER_MARK, 0, markLength)) {
            position = markLength;
        }
        if (position == bytes.length) {
            throw new InvalidInputException(file, 1, "the header line is missing");
        }
        columns = new String[split()];
        // Interned, so that looking a column up by a literal name compares no characters.
        Arrays.setAll(columns, field -> text(field).intern());
        if (Arrays.stream(columns).distinct().count() < columns.length) {
            throw invalid("the header repeats a column");
        }
    }

    /**
     * Opens {@code file} or, if there is none, the same name with {@code .gz} added. The cursor is before the first row.
     *
     * @param header if any names are given, the columns that the file must have, in order
     */
    public static Csv open(Input input, String file, String... header) {
        String zipped = file + ".gz";
        Csv csv = !input.files().contains(file) && input.files().contains(zipped)
                ? new Csv(zipped, Gzip.unzip(zipped, input.bytes(zipped)))
                : new Csv(file, input.bytes(file));
        if (header.length > 0 && !Arrays.equals(header, csv.columns)) {
            throw csv.invalid("the header must be " + String.join(",", header));
        }
        return csv;
    }

    /** {@return the names in the header, in order} */
    public List<String> columns() {
        return List.of(columns);
    }

    /** {@return how many rows are still to come, for sizing arrays} */
    public int remainingRows() {
        int rows = position < bytes.length ? 1 : 0;
        for (int i = position; i < bytes.length - 1; i++) {
            rows += bytes[i] == '\n' ? 1 : 0;
        }
        return rows;
    }

    /** {@return true after moving to the next row, or false if there is none} */
    public boolean next() {
        if (position >= bytes.length) {
            return false;
        }
        int fields = split();
        if (fields != columns.length) {
            throw invalid("expected " + columns.length + " fields, found " + fields);
        }
        return true;
    }

    /** {@return the current row's line in the file, where the header's is 1} */
    public int line() {
        return line;
    }

    /** {@return a field of the current row, as written} */
    public String text(String column) {
        return text(field(column));
    }

    /** {@return a field that is a whole number of up to 64 bits} */
    public long longInteger(String column) {
        int field = field(column);
        try {
            return Numerals.whole(bytes, bounds[2 * field], bounds[2 * field + 1]);
        } catch (NumberFormatException e) {
            throw mustBe(column, "a whole number of at most 64 bits");
        }
    }

    /** {@return a field that is a whole number from {@code min} to {@code max}, both included} */
    public int integer(String column, int min, int max) {
        long value = longInteger(column);
        if (value < min || value > max) {
            throw mustBe(column, min == max ? Integer.toString(min) : "from " + min + " to " + max);
        }
        return (int) value;
    }

    /** {@return a field that is a decimal, perhaps with a sign and an exponent, as the nearest {@code double}} */
    public double number(String column) {
        int field = field(column);
        double value = Numerals.decimal(bytes, bounds[2 * field], bounds[2 * field + 1]);
        if (!Double.isFinite(value)) {
            throw mustBe(column, "a finite decimal number");
        }
        return value;
    }

    /** {@return a {@linkplain #number number} that has no sign and, once rounded, is at most {@code max}} */
    public double unsigned(String column, double max) {
        double value = number(column);
        if (value > max || Numerals.isSign(bytes[bounds[2 * field(column)]])) {
            throw mustBe(column, "from 0 to " + max + ", with no sign");
        }
        return value;
    }

    /** {@return an exception, to be thrown, that refuses the current line} */
    public InvalidInputException invalid(String problem) {
        return new InvalidInputException(file, line, problem);
    }

    /** {@return an exception, to be thrown, that says what a field must be and what it is} */
    public InvalidInputException mustBe(String column, String rule) {
        String found = text(column).replaceAll("\\p{Cntrl}", "?");
        if (found.length() > MAX_QUOTED_CHARS) {
            found = found.substring(0, MAX_QUOTED_CHARS) + "...";
        }
        return invalid(column + " must be " + rule + ", but is \"" + found + "\"");
    }

    @SuppressWarnings("ReferenceEquality") // The first loop is only a short cut for the second.
    private int field(String column) {
        for (int field = 0; field < columns.length; field++) {
            if (columns[field] == column) {
                return field;
            }
        }
        int field = Arrays.asList(columns).indexOf(column);
        if (field < 0) {
            throw new InvalidInputException(file, 1, "the header has no column " + column);
        }
        return field;
    }

    private String text(int field) {
        int start = bounds[2 * field];
        String text = new String(bytes, start, bounds[2 * field + 1] - start, UTF_8);
        return start > 0 && bytes[start - 1] == '"' ? text.replace("\"\"", "\"") : text;
    }

    /** Finds the fields of the next line, and returns how many there are. */
    private int split() {
        line++;
        int at = position;
        for (int field = 0; ; field++) {
            if (2 * field == bounds.length) {
                bounds = Arrays.copyOf(bounds, 2 * bounds.length);
            }
            boolean quoted = byteAt(at) == '"';
            int start = quoted ? at + 1 : at;
            int end = quoted ? closingQuote(start) : endOfBareField(start);
            bounds[2 * field] = start;
            bounds[2 * field + 1] = end;
            at = quoted ? end + 1 : end;
            if (byteAt(at) != ',') {
                at += byteAt(at) == '\r' ? 1 : 0;
                if (byteAt(at) != '\n') {
                    throw invalid("field " + (field + 1) + " is followed by neither a comma nor the end of the line");
                }
                position = at + 1;
                return field + 1;
            }
            at++;
        }
    }

    private int endOfBareField(int start) {
        for (int at = start; at < bytes.length; at++) {
            byte b = bytes[at];
            if (b <= ',' && (b == ',' || b == '\n' || b == '\r')) {
                return at;
            }
        }
        return bytes.length;
    }

    private int closingQuote(int start) {
        for (int at = start; byteAt(at) != '\n'; at++) {
            if (bytes[at] == '"') {
                if (byteAt(at + 1) != '"') {
                    return at;
                }
                at++;
            }
        }
        throw invalid("a quote is not closed on this line");
    }

    /** The end of the file reads as the end of a line. */
    private byte byteAt(int at) {
        return at < bytes.length ? bytes[at] : (byte) '\n';
    }

    /** A string that is made from other bytes has one mark for each of them, so names that differ would become one. */
    private void requireUtf8() {
        CharsetDecoder decoder = UTF_8.newDecoder();
        ByteBuffer rest = ByteBuffer.wrap(bytes);
        CharBuffer decoded = CharBuffer.allocate(1 << 12);
        CoderResult result;
        do {
            result = decoder.decode(rest, decoded.clear(), true);
        } while (result.isOverflow());
        if (result.isError()) {
            long linesBefore = IntStream.range(0, rest.position())
                    .filter(at -> bytes[at] == '\n')
                    .count();
            throw new InvalidInputException(file, linesBefore + 1, "this is not UTF-8; save the file in that encoding");
        }
    }
}
