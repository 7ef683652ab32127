package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.spi.Field;
import idem.api.spi.Field.Kind;
import idem.api.spi.Gzip;
import idem.api.spi.TableCodecs;
import idem.api.spi.Values;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.CRC32;

/**
 * Writes CSV in UTF-8, with commas and line feeds. If it is gzipped, it is one member with no name or time. Each batch is
 * deflated by itself, so all that is kept between them is the checksum and the length.
 */
final class CsvEncoder implements TableWriter.Encoder {
    private static final int GZIP_HEADER_BYTES = 10;
    private static final int GZIP_END_BYTES = 10;
    private static final byte UNKNOWN_SYSTEM = -1;
    private static final short EMPTY_LAST_BLOCK = 3;

    private final List<Field> fields;
    private final String header;
    private final RepeatedHeader repeatedHeader;
    private final boolean zipped;
    private final CRC32 checksum = new CRC32();
    private long length;
    private long rowsWritten;

    /** Whether a reader will take a point for a decimal point only in a column that shows it to be one. */
    private boolean mustShowPoints;

    /** The columns that have shown that, in the rows that a reader samples. */
    private final boolean[] showsPoint;

    /** How many fields of the row that is being written may be their columns' names. */
    private int likeTheirNames;

    CsvEncoder(List<Field> fields, boolean zipped) {
        this.fields = fields;
        header = fields.stream().map(field -> escaped(field.name())).collect(Collectors.joining(",", "", "\n"));
        repeatedHeader = new RepeatedHeader(fields.stream().map(Field::name).toList());
        this.zipped = zipped;
        mustShowPoints = fields.size() == 1;
        showsPoint = new boolean[fields.size()];
    }

    @Override
    public int rowsInABatch() {
        return 1 << 13;
    }

    @Override
    public byte[] start() {
        byte[] names = packed(header);
        return !zipped
                ? names
                : littleEndian(GZIP_HEADER_BYTES + names.length)
                        .putInt(Gzip.MAGIC)
                        .put(GZIP_HEADER_BYTES - 1, UNKNOWN_SYSTEM)
                        .put(GZIP_HEADER_BYTES, names)
                        .array();
    }

    @Override
    public byte[] encode(List<Values> columns, int rows) {
        StringBuilder text = new StringBuilder();
        mustShowPoints = mustShowPoints || hasTextWithDecimalComma(columns, rows);
        for (int row = 0; row < rows; row++, rowsWritten++) {
            int start = text.length();
            likeTheirNames = 0;
            for (int at = 0; at < fields.size(); at++) {
                append(text, at, columns.get(at), row);
                text.append(at + 1 < fields.size() ? ',' : '\n');
            }
            if (text.length() - start == fields.size()) {
                // Readers pass over a row of bare separators.
                text.insert(start, "\"\"");
            } else if ((text.length() - start == header.length() || likeTheirNames > 1)
                    && text.indexOf("\"", start) < 0
                    && repeatedHeader.is(List.of(text.substring(start).strip().split(",", -1)))) {
                // They refuse a row that has the header's names, unless its last field is in quotes.
                text.insert(text.length() - 1, '"').insert(text.lastIndexOf(",") + 1, '"');
            }
        }
        return packed(text.toString());
    }

    @Override
    public byte[] end() {
        return !zipped
                ? new byte[0]
                : littleEndian(GZIP_END_BYTES)
                        .putShort(EMPTY_LAST_BLOCK)
                        .putInt((int) checksum.getValue())
                        .putInt((int) length)
                        .array();
    }

    private boolean hasTextWithDecimalComma(List<Values> columns, int rows) {
        for (int at = 0; at < fields.size(); at++) {
            Field field = fields.get(at);
            for (int row = 0;
                    field.kind() == Kind.TEXT && row < Math.min(rows, NumberStyle.SAMPLED_ROWS - rowsWritten);
                    row++) {
                if (NumberStyle.needsComma(columns.get(at).text(row, field))) {
                    return true;
                }
            }
        }
        return false;
    }

    private void append(StringBuilder text, int at, Values column, int row) {
        if (column.isNull(row)) {
            return;
        }
        Field field = fields.get(at);
        String value = column.text(row, field);
        if (field.kind() == Kind.TEXT) {
            text.append(escaped(value));
            likeTheirNames += repeatedHeader.mayBeNameOf(at, value) ? 1 : 0;
            return;
        }
        text.append(value);
        if (mustShowPoints && !showsPoint[at] && value.contains(".") && field.kind() != Kind.TIMESTAMP) {
            // Unlike one more zero, an exponent leaves a decimal's scale as it is.
            text.append(NumberStyle.plain(value, NumberStyle.COMMA).isPresent() ? "E0" : "");
            showsPoint[at] = rowsWritten < NumberStyle.SAMPLED_ROWS && !namesAreKeyAndValue();
        }
    }

    /** In such a table, one row shows nothing of another's mark. */
    private boolean namesAreKeyAndValue() {
        return CsvHeader.areOfSettings(fields.stream().map(Field::name).toList());
    }

    /** Quotes whatever a reader could take for a null, for padding, or for a separator of any kind. */
    private static String escaped(String value) {
        boolean plain = !value.isEmpty() && !value.startsWith(" ") && !value.endsWith(" ");
        for (int at = 0; plain && at < value.length(); at++) {
            char c = value.charAt(at);
            plain = c >= ' ' && c != ',' && c != ';' && c != '|' && c != '"' && c != '\uFEFF';
        }
        return plain ? value : '"' + value.replace("\"", "\"\"") + '"';
    }

    private byte[] packed(String text) {
        byte[] content = text.getBytes(UTF_8);
        if (!zipped) {
            return content;
        }
        checksum.update(content);
        length += content.length;
        return TableCodecs.get().deflate(content);
    }

    private static ByteBuffer littleEndian(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
