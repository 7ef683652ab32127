package idem.oasis.tables;

import idem.api.InputFile;
import idem.api.InvalidInputException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;

/**
 * Little-endian records of a fixed size. A layout lists their fields as {@code name:type}, where the type is {@code i}
 * for an int, {@code u} for an unsigned int, {@code l} for a long, {@code f} for a float, and {@code n} for the record's
 * own number from 1, which takes no room.
 */
public final class BinaryRows extends Rows {
    private record Field(char type, int offset) {}

    private static final int RECORDS_PER_READ = 8_192;

    private final InputFile file;
    private final Map<String, Field> fields = new HashMap<>();
    private final int recordBytes;
    private final long start;
    private final long count;
    private long number;

    /** The records that were read last, of which the current one is one. */
    private ByteBuffer bytes = ByteBuffer.allocate(0);

    /** Reads the records from byte {@code start} up to byte {@code end}. */
    public BinaryRows(InputFile file, long start, long end, String layout) {
        super(true);
        this.file = file;
        int offset = 0;
        for (String field : layout.split(" ", -1)) {
            char type = field.charAt(field.length() - 1);
            fields.put(field.substring(0, field.length() - 2), new Field(type, offset));
            offset += type == 'n' ? 0 : type == 'l' ? Long.BYTES : Integer.BYTES;
        }
        recordBytes = offset;
        if (start < 0 || start > end || end > file.size() || (end - start) % recordBytes != 0) {
            throw new InvalidInputException(
                    file.name(),
                    "does not hold whole records of " + recordBytes + " bytes from byte " + start + " to byte " + end
                            + "; it is cut short, or from another version of Oasis");
        }
        this.start = start;
        count = (end - start) / recordBytes;
    }

    /** {@return a cursor on the one record that a file begins with} */
    public static Rows header(InputFile file, String layout) {
        Rows header = new BinaryRows(file, 0, (long) Integer.BYTES * layout.split(" ", -1).length, layout);
        header.next();
        return header;
    }

    @Override
    public boolean next() {
        if (number < count && number % RECORDS_PER_READ == 0) {
            int length = (int) Math.min(RECORDS_PER_READ, count - number) * recordBytes;
            bytes = ByteBuffer.wrap(file.read(start + number * recordBytes, length))
                    .order(ByteOrder.LITTLE_ENDIAN);
        }
        return ++number <= count;
    }

    @Override
    public String file() {
        return file.name();
    }

    @Override
    public int line() {
        return Math.toIntExact(number);
    }

    @Override
    public boolean has(String column) {
        return fields.containsKey(column);
    }

    @Override
    public long longInteger(String column) {
        Field field = field(column);
        return switch (field.type()) {
            case 'n' -> number;
            case 'l' -> bytes.getLong(position(field));
            case 'u' -> Integer.toUnsignedLong(bytes.getInt(position(field)));
            default -> bytes.getInt(position(field));
        };
    }

    @Override
    public InvalidInputException mustBe(String column, String rule) {
        Field field = field(column);
        String found =
                field.type() == 'f' ? Float.toString((float) exactNumber(column)) : Long.toString(longInteger(column));
        return new InvalidInputException(
                file.name(),
                "at byte " + (start + (number - 1) * recordBytes + field.offset()) + ", " + column + " must be " + rule
                        + ", but is " + found);
    }

    @Override
    boolean hasMore() {
        return number < count;
    }

    @Override
    public double exactNumber(String column) {
        Field field = field(column);
        return field.type() == 'f' ? bytes.getFloat(position(field)) : (double) longInteger(column);
    }

    private Field field(String column) {
        Field field = fields.get(column);
        if (field == null) {
            throw new InvalidInputException(file.name(), "has no field " + column);
        }
        return field;
    }

    private int position(Field field) {
        return (int) ((number - 1) % RECORDS_PER_READ) * recordBytes + field.offset();
    }
}
