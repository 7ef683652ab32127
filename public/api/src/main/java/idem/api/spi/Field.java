package idem.api.spi;

/**
 * A column's name and type. It names its kind by number, since checkpoints keep only the JDK's and the program's enums.
 *
 * @param type as messages name it
 * @param storage Parquet's number for its physical type
 * @param width how many bytes each value has, if that is fixed by the column
 * @param scale how many decimals the whole numbers of a decimal or a timestamp stand for; those of a timestamp are of seconds
 */
public record Field(
        String name, String type, int kindNumber, int storage, int width, int precision, int scale, boolean optional) {
    /** Parquet's numbers for the physical types that are written. */
    public static final int BOOLEAN = 0, INT32 = 1, INT64 = 2, FLOAT = 4, DOUBLE = 5, BYTES = 6, FIXED_BYTES = 7;

    private static final Kind[] KINDS = Kind.values();

    /** What a column's values mean. */
    public enum Kind {
        BOOL,
        INTEGER,
        UNSIGNED,
        FLOAT,
        DOUBLE,
        DECIMAL,
        DATE,
        TIMESTAMP,
        TEXT,
        UUID,
        UNREADABLE
    }

    /** Describes a column by its kind itself. */
    @SuppressWarnings("EnumOrdinal") // New kinds go at the end.
    public Field(
            String name, String type, Kind kind, int storage, int width, int precision, int scale, boolean optional) {
        this(name, type, kind.ordinal(), storage, width, precision, scale, optional);
    }

    /** {@return the same under another name} */
    public Field named(String other) {
        return new Field(other, type, kindNumber, storage, width, precision, scale, optional);
    }

    /** {@return what the values mean} */
    public Kind kind() {
        return KINDS[kindNumber];
    }
}
