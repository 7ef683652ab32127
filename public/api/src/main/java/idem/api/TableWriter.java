package idem.api;

import idem.api.spi.Field;
import idem.api.spi.Field.Kind;
import idem.api.spi.FileNames;
import idem.api.spi.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Turns rows into the bytes of a Parquet, CSV or gzipped CSV file. They follow from the columns and the rows alone, on
 * any machine. It is plain data, so an object may keep one between requests.
 *
 * {@snippet :
 * TableWriter table = TableWriter.of("totals.parquet", Column.text("region"), Column.float64("loss"));
 * table.add("north").add(12.5).endRow();
 * results.publish("totals.parquet", table.finish());
 * }
 *
 * <p>A table that may outgrow the heap is begun with {@link #to}, and ended with {@link #publish}.
 *
 * <p>Each {@code add} fills the row's next column. A value that its column can't hold throws {@link
 * IllegalArgumentException}, and is not added. Only a column of floats rounds.
 */
public final class TableWriter {
    private static final int FIRST_CAPACITY = 64;
    private static final long MAX_BATCH_BYTES = 32 << 20;
    private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;

    private final String name;
    private final Field[] fields;
    private final Encoder encoder;
    private final Values[] batch;
    private final Optional<Publisher> results;
    private final List<byte[]> ready = new ArrayList<>();
    private long readyBytes;
    private int capacity;
    private int rows;
    private int filled;
    private long textChars;
    private boolean finished;

    /** Makes the pieces of a file in one format. */
    sealed interface Encoder permits CsvEncoder, ParquetEncoder {
        int rowsInABatch();

        byte[] start();

        byte[] encode(List<Values> columns, int rows);

        byte[] end();
    }

    private TableWriter(String name, List<Field> fields, Encoder encoder, Optional<Publisher> results) {
        this.results = results;
        this.name = name;
        this.fields = fields.toArray(Field[]::new);
        this.encoder = encoder;
        this.batch = new Values[fields.size()];
        Arrays.setAll(batch, _ -> Values.none());
        resize(FIRST_CAPACITY);
        emit(encoder.start());
    }

    /**
     * Starts a table.
     *
     * @param name ends in {@code .parquet}, {@code .csv} or {@code .csv.gz}, which chooses the format
     */
    public static TableWriter of(String name, Column... columns) {
        return start(name, columns, Optional.empty());
    }

    /**
     * Starts a table that is {@linkplain Publisher#append appended} to a result as its rows come.
     *
     * @param name the result's, whose ending chooses the format as for {@link #of}
     */
    public static TableWriter to(Publisher results, String name, Column... columns) {
        return start(name, columns, Optional.of(results));
    }

    private static TableWriter start(String name, Column[] columns, Optional<Publisher> results) {
        List<Field> fields = Stream.of(columns).map(column -> column.field).toList();
        if (fields.isEmpty() || fields.stream().map(Field::name).distinct().count() < fields.size()) {
            throw new IllegalArgumentException(name + " needs at least one column, and no two with one name");
        } else if (Parquet.isItsName(name)) {
            return new TableWriter(name, fields, new ParquetEncoder(fields), results);
        } else if (FileNames.endsIn(name, ".csv") || FileNames.endsIn(name, ".csv.gz")) {
            return new TableWriter(name, fields, new CsvEncoder(fields, FileNames.endsIn(name, ".gz")), results);
        }
        throw new IllegalArgumentException(name + " names no format; end it in .parquet, .csv or .csv.gz");
    }

    /** Adds to a column of whole numbers, decimals or floats. */
    public TableWriter add(long value) {
        Field field = nextField();
        return switch (field.kind()) {
            case INTEGER -> {
                if (field.storage() == Field.INT32 && value != (int) value) {
                    throw misfit(value);
                }
                batch[filled].longs()[rows] = value;
                yield added(false);
            }
            case DECIMAL -> add(BigDecimal.valueOf(value));
            case FLOAT -> add((double) (float) value);
            case DOUBLE -> add((double) value);
            default -> throw misfit(value);
        };
    }

    /** Adds to a column of floats. */
    public TableWriter add(double value) {
        Kind kind = nextField().kind();
        if (kind != Kind.DOUBLE && (kind != Kind.FLOAT || Float.isFinite((float) value) != Double.isFinite(value))) {
            throw misfit("the double " + value);
        }
        batch[filled].doubles()[rows] = kind == Kind.FLOAT ? (float) value : value;
        return added(false);
    }

    /** Adds to a column of decimals. Round it first if it has more decimals than the column. */
    public TableWriter add(BigDecimal value) {
        Field field = nextField();
        if (field.kind() != Kind.DECIMAL
                || value.stripTrailingZeros().scale() > field.scale()
                || (value.signum() != 0
                        && (long) value.precision() - value.scale() > field.precision() - field.scale())) {
            throw misfit("the decimal " + value);
        }
        BigDecimal scaled = value.setScale(field.scale(), RoundingMode.UNNECESSARY);
        if (field.storage() == Field.FIXED_BYTES) {
            batch[filled].objects()[rows] = scaled;
        } else {
            batch[filled].longs()[rows] = scaled.unscaledValue().longValueExact();
        }
        return added(false);
    }

    /** Adds to a column of text. */
    public TableWriter add(String value) {
        if (nextField().kind() != Kind.TEXT) {
            throw misfit("the text " + Table.quoted(value));
        }
        for (int at = 0; at < value.length(); at++) {
            if (Character.isSurrogate(value.charAt(at))
                    && !Character.isSupplementaryCodePoint(value.codePointAt(at++))) {
                throw misfit("half of a surrogate pair");
            }
        }
        textChars += value.length();
        batch[filled].objects()[rows] = value;
        return added(false);
    }

    /** Adds to a column of dates. */
    public TableWriter add(LocalDate value) {
        long day = value.toEpochDay();
        return putLong(day, nextField().kind() == Kind.DATE && day == (int) day, value);
    }

    /** Adds to a column of timestamps. Truncate it first if it has part of a microsecond. */
    public TableWriter add(Instant value) {
        boolean fits = Math.abs(value.getEpochSecond()) < Long.MAX_VALUE / 1_000_000 && value.getNano() % 1_000 == 0;
        long micros = value.getEpochSecond() * 1_000_000 + value.getNano() / 1_000;
        return putLong(micros, nextField().kind() == Kind.TIMESTAMP && fits, value);
    }

    /** Adds to a column of truth values. */
    public TableWriter add(boolean value) {
        return putLong(value ? 1 : 0, nextField().kind() == Kind.BOOL, value);
    }

    /** Leaves a field of any type without a value. */
    public TableWriter addNull() {
        nextField();
        return added(true);
    }

    /** Ends a row, all of whose columns must have been added. */
    public void endRow() {
        requireOpen();
        if (filled < fields.length) {
            throw new IllegalStateException(name + ": the row has no " + fields[filled].name() + "; add it, or a null");
        }
        filled = 0;
        rows++;
        if (rows == encoder.rowsInABatch() || textChars + (long) rows * fields.length * Long.BYTES >= MAX_BATCH_BYTES) {
            flush();
            results.ifPresent(publisher -> publisher.append(name, take()));
        } else if (rows == capacity) {
            resize(Math.min(4 * capacity, encoder.rowsInABatch()));
        }
    }

    /** {@return how many bytes {@link #take} would give} */
    public long readyBytes() {
        return readyBytes;
    }

    /** {@return the file's next piece, which may be empty} The file is the same whenever its pieces are taken. */
    public byte[] take() {
        if (readyBytes > MAX_ARRAY_LENGTH) {
            throw new IllegalStateException(name + ": over 2 GiB are ready, which no array can hold; take them sooner");
        }
        ByteBuffer piece = ByteBuffer.allocate((int) readyBytes);
        ready.forEach(piece::put);
        ready.clear();
        readyBytes = 0;
        return piece.array();
    }

    /** {@return all of the file that has not been {@linkplain #take taken}} Nothing can be added afterwards. */
    public byte[] finish() {
        requireOpen();
        if (filled > 0) {
            throw new IllegalStateException(name + ": the last row has not ended; call endRow()");
        }
        flush();
        emit(encoder.end());
        finished = true;
        resize(0);
        return take();
    }

    /** Finishes a table that was begun with {@link #to}, and publishes it. */
    public void publish() {
        if (results.isEmpty()) {
            throw new IllegalStateException(name + " has no publisher; begin it with TableWriter.to, or call finish()");
        }
        results.get().publish(name, finish());
    }

    private Field nextField() {
        requireOpen();
        if (filled == fields.length) {
            throw new IllegalStateException(name + ": the row has all its " + filled + " columns; call endRow()");
        }
        return fields[filled];
    }

    private TableWriter putLong(long stored, boolean fits, Object value) {
        if (!fits) {
            throw misfit(value);
        }
        batch[filled].longs()[rows] = stored;
        return added(false);
    }

    private TableWriter added(boolean isNull) {
        batch[filled++].nulls()[rows] = isNull;
        return this;
    }

    private IllegalArgumentException misfit(Object value) {
        Field field = fields[filled];
        return new IllegalArgumentException(
                name + ": the column " + field.name() + " is " + field.type() + ", and can't hold " + value);
    }

    private void requireOpen() {
        if (finished) {
            throw new IllegalStateException(name + " is finished");
        }
    }

    private void flush() {
        if (rows > 0) {
            emit(encoder.encode(List.of(batch), rows));
        }
        rows = 0;
        textChars = 0;
    }

    private void emit(byte[] piece) {
        ready.add(piece);
        readyBytes += piece.length;
    }

    private void resize(int length) {
        capacity = length;
        for (int at = 0; at < fields.length; at++) {
            int storage = fields[at].storage();
            boolean floats = storage == Field.FLOAT || storage == Field.DOUBLE;
            boolean objects = storage == Field.BYTES || storage == Field.FIXED_BYTES;
            batch[at] = new Values(
                    Arrays.copyOf(batch[at].longs(), floats || objects ? 0 : length),
                    Arrays.copyOf(batch[at].doubles(), floats ? length : 0),
                    Arrays.copyOf(batch[at].objects(), objects ? length : 0),
                    Arrays.copyOf(batch[at].nulls(), length));
        }
    }
}
