package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Finds the rows and fields in a range of a file, through a window that holds at least one whole row. */
final class CsvScanner {
    private static final int WINDOW_BYTES = 1 << 16;
    private static final int MAX_ROW_BYTES = 1 << 26;

    /** After the window's bytes come a line feed, which ends every search, and room to read a word from there. */
    private static final int SLACK_BYTES = 2 * Long.BYTES;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long ONES = 0x0101010101010101L;
    private static final long HIGH_BITS = ONES << 7;
    private static final int INCOMPLETE = -1;

    private final InputFile file;
    private final long end;
    private final byte separator;
    private final boolean skipsSpaces;

    /** A checkpoint leaves it out, and {@link #window()} reads it again. */
    private transient byte @Nullable [] window;

    private long windowStart;
    private int filled;
    private int nextRow;
    private long linesPassed;

    /** Field i of the current row runs from bounds[2 * i] up to bounds[2 * i + 1], inside its quotes if it has any. */
    private int[] bounds;

    private int fields;
    private long line;

    CsvScanner(InputFile file, long start, long end, long linesBefore, byte separator, boolean skipsSpaces, int width) {
        this.file = file;
        this.windowStart = start;
        this.end = end;
        this.linesPassed = linesBefore;
        this.line = linesBefore;
        this.separator = separator;
        this.skipsSpaces = skipsSpaces;
        this.bounds = new int[2 * width];
    }

    /** {@return a second scanner, whose next row is this one's next} */
    CsvScanner fork() {
        return new CsvScanner(file, position(), end, linesPassed, separator, skipsSpaces, bounds.length / 2);
    }

    /** {@return where in the file the current row ends} */
    long position() {
        return windowStart + nextRow;
    }

    long linesPassed() {
        return linesPassed;
    }

    /** {@return the line on which the current row begins} */
    long line() {
        return line;
    }

    int fields() {
        return fields;
    }

    byte[] window() {
        byte[] bytes = window;
        return bytes != null ? bytes : load(new byte[filled + SLACK_BYTES], 0);
    }

    int start(int field) {
        return bounds[2 * field];
    }

    int end(int field) {
        return bounds[2 * field + 1];
    }

    String text(int field) {
        String text = new String(window(), start(field), end(field) - start(field), UTF_8);
        return isQuoted(field) ? text.replace("\"\"", "\"") : text;
    }

    /** {@return whether a field of the current row has a quote without being in quotes} */
    boolean hasStrayQuote() {
        for (int field = 0; field < fields; field++) {
            if (!isQuoted(field) && text(field).contains("\"")) {
                return true;
            }
        }
        return false;
    }

    boolean followsSpace(int field) {
        return window()[start(field) - (isQuoted(field) ? 2 : 1)] == ' ';
    }

    /** {@return true after moving to the next row that has more than spaces and separators, or false if none has} */
    boolean next() {
        while (position() < end) {
            long first = linesPassed + 1;
            if (nextRow == filled || !scanRow()) {
                refill();
            } else if (!isBlank()) {
                line = first;
                return true;
            } else {
                Arrays.fill(bounds, 0);
            }
        }
        return false;
    }

    /** Does as {@link #next} does, but faster, since it need not find the fields nor check the encoding. */
    boolean skip() {
        return skipPlainRow() || next();
    }

    /** {@return true after moving past a row that has no quotes} It may also leave any other row to {@link #next}. */
    boolean skipPlainRow() {
        byte[] bytes = window();
        if (nextRow < filled && bytes[nextRow] > ' ' && bytes[nextRow] != separator) {
            int at = find(bytes, nextRow, '"' * ONES);
            while (bytes[at] < 0 || bytes[at] == '\t') {
                at = find(bytes, at + 1, '"' * ONES);
            }
            at += bytes[at] == '\r' ? 1 : 0;
            if (bytes[at] == '\n' && at < filled) {
                nextRow = at + 1;
                linesPassed++;
                return true;
            }
        }
        return false;
    }

    /** {@return false if the row may go on beyond the window} */
    private boolean scanRow() {
        byte[] bytes = window();
        long separators = separator * ONES;
        boolean plain = true;
        int at = nextRow;
        for (int field = 0; ; field++, at++) {
            if (2 * field == bounds.length) {
                bounds = Arrays.copyOf(bounds, 2 * bounds.length);
            }
            at = skipsSpaces ? afterSpaces(at) : at;
            if (bytes[at] == '"') {
                plain = false;
                at = scanQuoted(field, at + 1);
                if (at == INCOMPLETE) {
                    return false;
                }
            } else {
                bounds[2 * field] = at;
                at = find(bytes, at, separators);
                while (!endsField(bytes[at])) {
                    plain = false;
                    at = find(bytes, at + 1, separators);
                }
                bounds[2 * field + 1] = at;
            }
            if (bytes[at] != separator) {
                fields = field + 1;
                return endRow(at, plain);
            }
        }
    }

    /** {@return the place of the first byte that is the one repeated in {@code wanted}, is at most CR, or is not ASCII} */
    private static int find(byte[] bytes, int from, long wanted) {
        for (int at = from; ; at += Long.BYTES) {
            long word = (long) WORDS.get(bytes, at);
            // A borrow spoils only the bytes after the first that is found.
            long found = (((word ^ wanted) - ONES) | (word - ('\r' + 1) * ONES) | word) & HIGH_BITS;
            if (found != 0) {
                return at + (Long.numberOfTrailingZeros(found) >>> 3);
            }
        }
    }

    private int scanQuoted(int field, int start) {
        byte[] bytes = window();
        int at = start;
        while (at < filled && (bytes[at] != '"' || bytes[at + 1] == '"')) {
            at += bytes[at] == '"' ? 2 : 1;
        }
        int after = at < filled ? afterSpaces(at + 1) : filled;
        if (after == filled && hasMore()) {
            return INCOMPLETE;
        } else if (at >= filled) {
            throw invalidRow("the quote that opens field " + (field + 1) + " is never closed");
        } else if (!endsField(bytes[after])) {
            throw invalidRow(
                    "field " + (field + 1) + " goes on after its closing quote; write a quote within it twice");
        }
        bounds[2 * field] = start;
        bounds[2 * field + 1] = at;
        return after;
    }

    private boolean endRow(int lineEnd, boolean plain) {
        int last = window()[lineEnd] == '\r' && window()[lineEnd + 1] == '\n' ? lineEnd + 1 : lineEnd;
        if (last == filled && hasMore()) {
            return false;
        }
        linesPassed += plain ? 1 : checkedLines(lineEnd);
        nextRow = Math.min(last + 1, filled);
        return true;
    }

    /**
     * {@return how many lines a row takes} It must be UTF-8: a string that is made from other bytes has one mark for each
     * of them, so names that differ would become one.
     */
    private int checkedLines(int rowEnd) {
        int lines = 1;
        boolean ascii = true;
        for (int at = nextRow; at < rowEnd; at++) {
            byte b = window()[at];
            if (b <= '\r') {
                ascii &= b >= 0;
                lines += b == '\n' || (b == '\r' && window()[at + 1] != '\n') ? 1 : 0;
            }
        }
        if (!ascii) {
            try {
                UTF_8.newDecoder().decode(ByteBuffer.wrap(window(), nextRow, rowEnd - nextRow));
            } catch (CharacterCodingException _) {
                throw invalidRow("this is not UTF-8; save the file in that encoding");
            }
        }
        return lines;
    }

    private boolean isBlank() {
        for (int field = 0; field < fields; field++) {
            for (int at = start(field); at < end(field); at++) {
                if (window()[at] != ' ' && window()[at] != '\t') {
                    return false;
                }
            }
            if (isQuoted(field)) {
                return false;
            }
        }
        return true;
    }

    private void refill() {
        int kept = filled - nextRow;
        if (kept >= MAX_ROW_BYTES) {
            throw invalidRow("this row is longer than 64 MiB; see whether a quote is left open");
        }
        int wanted = (int) Math.min(end - position(), Math.clamp(2L * kept, WINDOW_BYTES, MAX_ROW_BYTES));
        byte[] last = window();
        byte[] next = wanted + SLACK_BYTES <= last.length ? last : new byte[wanted + SLACK_BYTES];
        System.arraycopy(last, nextRow, next, 0, kept);
        windowStart += nextRow;
        filled = wanted;
        nextRow = 0;
        // If the next row is refused, no field may show bytes that a restored window would lack.
        Arrays.fill(bounds, 0);
        load(next, kept);
    }

    /** Makes {@code bytes} the window, and reads all of it but the first {@code kept}. */
    private byte[] load(byte[] bytes, int kept) {
        if (kept < filled) {
            file.read(windowStart + kept, bytes, kept, filled - kept);
        }
        bytes[filled] = '\n';
        window = bytes;
        return bytes;
    }

    private boolean hasMore() {
        return windowStart + filled < end;
    }

    private boolean endsField(byte b) {
        return b == separator || b == '\n' || b == '\r';
    }

    boolean isQuoted(int field) {
        return start(field) > 0 && window()[start(field) - 1] == '"';
    }

    private int afterSpaces(int from) {
        int at = from;
        while (window()[at] == ' ') {
            at++;
        }
        return at;
    }

    private InvalidInputException invalidRow(String problem) {
        return new InvalidInputException(file.name(), linesPassed + 1, problem);
    }
}
