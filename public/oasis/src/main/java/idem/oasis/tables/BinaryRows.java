package idem.oasis.tables;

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

    private final String file;
    private final ByteBuffer bytes;
    private final Map<String, Field> fields = new HashMap<>();
    private final int recordBytes;
    private final int start;
    private final int count;
    private int number;

    /** Reads the records from byte {@code start} up to byte {@code end}. */
    public BinaryRows(String file, byte[] bytes, long start, long end, String layout) {
        super(true);
        this.file = file;
        this.bytes = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        int offset = 0;
        for (String field : layout.split(" ", -1)) {
            char type = field.charAt(field.length() - 1);
            fields.put(field.substring(0, field.length() - 2), new Field(type, offset));
            offset += type == 'n' ? 0 : type == 'l' ? Long.BYTES : Integer.BYTES;
        }
        recordBytes = offset;
        if (start < 0 || start > end || end > bytes.length || (end - start) % recordBytes != 0) {
            throw new InvalidInputException(
                    file,
                    "does not hold whole records of " + recordBytes + " bytes from byte " + start + " to byte " + end
                            + "; it is cut short, or from another version of Oasis");
        }
        this.start = (int) start;
        count = (int) (end - start) / recordBytes;
    }

    /** {@return a cursor on the one record that a file begins with} */
    public static Rows header(String file, byte[] bytes, String layout) {
        Rows header = new BinaryRows(file, bytes, 0, (long) Integer.BYTES * layout.split(" ", -1).length, layout);
        header.next();
        return header;
    }

    @Override
    public boolean next() {
        return ++number <= count;
    }

    @Override
    public String file() {
        return file;
    }

    @Override
    public int line() {
        return number;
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
                file, "at byte " + position(field) + ", " + column + " must be " + rule + ", but is " + found);
    }

    @Override
    boolean hasMore() {
        return number < count;
    }

    @Override
    double exactNumber(String column) {
        Field field = field(column);
        return field.type() == 'f' ? bytes.getFloat(position(field)) : (double) longInteger(column);
    }

    private Field field(String column) {
        Field field = fields.get(column);
        if (field == null) {
            throw new InvalidInputException(file, "has no field " + column);
        }
        return field;
    }

    private int position(Field field) {
        return start + (number - 1) * recordBytes + field.offset();
    }
}
