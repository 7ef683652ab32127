package idem.api;

import idem.api.spi.Spellings;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A cursor over the rows of a CSV or Parquet file. It is plain data, so an object may keep one between requests.
 *
 * {@snippet :
 * Table rows = Table.open(wiring.input(), "books.csv", "book", "share");
 * while (rows.next()) {
 *     double share = rows.unsigned("share", 1);
 * }
 * }
 *
 * <p>A column is found whatever its place, its capitals, and the spaces, dashes and underscores between its words. A field
 * that is not what is asked for throws {@link InvalidInputException}, with the file and the place.
 */
public abstract sealed class Table permits Csv, Parquet {
    private static final int MAX_QUOTED_CHARS = 40;
    private static final int MAX_LISTED_CHARS = 200;
    private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;

    final InputFile file;
    private final List<String> columns;
    private final int members;

    /** The names that have been asked for, and their fields. A literal is found again without comparing characters. */
    private String[] askedNames = {};

    private int[] askedFields = {};

    Table(InputFile file, List<String> columns) {
        this(file, columns, 0);
    }

    /** The last names are those of {@code members}, which can be found, but are not listed. */
    Table(InputFile file, List<String> columns, int members) {
        this.members = members;
        this.file = file;
        this.columns = List.copyOf(columns);
    }

    /**
     * Opens {@linkplain Input#file a file of the input}, with the cursor before its first row.
     *
     * @param columns those that the table must have
     */
    public static Table open(Input input, String file, String... columns) {
        return open(input.file(file), columns);
    }

    /**
     * Opens a file, with the cursor before its first row.
     *
     * @param columns those that the table must have
     */
    public static Table open(InputFile file, String... columns) {
        return Parquet.isItsFormat(file) ? Parquet.whole(file, columns) : Csv.whole(file, columns);
    }

    /** Opens the rows of one split, with the cursor before the first. */
    public static Table open(Split split) {
        return switch (split) {
            case CsvSplit csv -> Csv.part(csv);
            case ParquetSplit parquet -> new Parquet(parquet, List.of());
            case NestedSplit nested -> new Parquet(nested.split(), nested.members());
        };
    }

    /**
     * Cuts a table into splits, in the order of its rows. A table with no rows has none.
     *
     * @param bytes about how much of the file each split reads; one of Parquet has at least a row group
     * @param columns those that the table must have; if there are any, a split of Parquet can read no others
     */
    public static List<Split> splits(InputFile file, long bytes, String... columns) {
        if (bytes < 1) {
            throw new IllegalArgumentException("a split must have at least 1 byte, not " + bytes);
        }
        return Parquet.isItsFormat(file)
                ? Parquet.whole(file, columns).cut(bytes, columns)
                : Csv.whole(file, columns).cut(bytes);
    }

    /**
     * {@return the files of a table that may have several, in the order of their names, in which numbers count as numbers} It leaves
     * out checksums, and markers such as Spark's {@code _SUCCESS}. As with one file, capitals and an added {@code .gz} don't count.
     *
     * @param name of a file, of a folder, or with a {@code *} for any characters but a slash
     * @throws InvalidInputException if there is none, or a part is unfinished, hidden or there twice
     */
    public static List<String> files(Input input, String name) {
        return TableFiles.matching(input, name);
    }

    /** {@return the columns' names as the file spells them, in order} To ask for one, use {@link #has}. */
    public final List<String> columns() {
        return members == 0 ? columns : List.copyOf(columns.subList(0, columns.size() - members));
    }

    /**
     * {@return whether the file itself has such a column} One that only a folder's name gives does not count.
     *
     * @throws InvalidInputException if it only has one that may or may not be meant, as "layer-1" for {@code layer1}
     */
    public final boolean has(String column) {
        return Arrays.stream(matching(column)).anyMatch(field -> !isOfFolder(field));
    }

    /** {@return true after moving to the next row, or false if there is none} */
    public abstract boolean next();

    /** {@return how many rows of the whole table come before the current one} */
    public abstract long row();

    /** {@return how many rows are still to come, for sizing arrays} */
    public final int remainingRows() {
        long rows = countRemaining();
        if (rows > MAX_ARRAY_LENGTH) {
            throw new InvalidInputException(
                    file.name(), "has " + rows + " rows, which no array can hold; read it in splits");
        }
        return (int) rows;
    }

    /** {@return whether a field of the current row is null, empty or only spaces} */
    public final boolean isEmpty(String column) {
        return isEmptyAt(field(column));
    }

    /** {@return a field of the current row, as written} */
    public final String text(String column) {
        return textAt(field(column));
    }

    /** {@return a field without the spaces around it, as a name or a key should be read} */
    public final String trimmed(String column) {
        return text(column).strip();
    }

    /** {@return a field that is a whole number of up to 64 bits} */
    public final long longInteger(String column) {
        return longAt(field(column), column);
    }

    /** {@return a field that is a whole number from {@code min} to {@code max}, both included} */
    public final int integer(String column, int min, int max) {
        long value = longInteger(column);
        if (value < min || value > max) {
            throw mustBe(column, min == max ? Integer.toString(min) : "from " + min + " to " + max);
        }
        return (int) value;
    }

    /** {@return a field that is a finite number, as the nearest {@code double}} */
    public final double number(String column) {
        return numberAt(field(column), column);
    }

    /** {@return a field that is a finite number, as the nearest {@code float}} A cast of {@link #number} would round it twice. */
    public final float floatNumber(String column) {
        int field = field(column);
        double number = numberAt(field, column);
        // A second rounding errs only if the first has ended just between two floats.
        boolean isTie = (float) Math.nextUp(number) != (float) Math.nextDown(number);
        float value = isTie && !isBinaryAt(field) ? decimalAt(field, column).floatValue() : (float) number;
        if (Float.isInfinite(value)) {
            throw mustBe(column, "a number that a float can hold");
        }
        return value;
    }

    /** {@return a {@linkplain #number number} that has no sign and, once rounded, is at most {@code max}} */
    public final double unsigned(String column, double max) {
        int field = field(column);
        double value = numberAt(field, column);
        if (value > max || Double.compare(value, 0) < 0 || hasPlusAt(field)) {
            throw mustBe(column, "from 0 to " + max + ", with no sign");
        }
        return value;
    }

    /** {@return a field that is a number, exactly} */
    public final BigDecimal decimal(String column) {
        return decimalAt(field(column), column);
    }

    /** {@return a field that is a date, such as 2027-01-31} */
    public LocalDate date(String column) {
        return TextValues.date(this, column);
    }

    /** {@return a field that is a date and a time, which is in UTC unless it has an offset} */
    public Instant instant(String column) {
        return TextValues.instant(this, column);
    }

    /** {@return a field that is true or false, or 1 or 0} */
    public final boolean bool(String column) {
        return TextValues.bool(this, column);
    }

    /** {@return a column's {@linkplain #number numbers} in all the rows that are still to come} The cursor stays. */
    public final double[] numbers(String column) {
        return numbers(column, false, 0);
    }

    /** {@return the same as {@link #numbers(String)}, with {@code ifEmpty} for each field that {@link #isEmpty}} */
    public final double[] numbers(String column, double ifEmpty) {
        return numbers(column, true, ifEmpty);
    }

    private double[] numbers(String column, boolean mayBeEmpty, double ifEmpty) {
        int field = field(column);
        double[] values = new double[remainingRows()];
        Table rows = fork();
        for (int at = 0; rows.next(); at++) {
            values[at] = mayBeEmpty && rows.isEmptyAt(field) ? ifEmpty : rows.numberAt(field, column);
            at += rows.takeNumbers(field, values, at + 1, mayBeEmpty, ifEmpty);
        }
        return values;
    }

    /** {@return a column's {@linkplain #longInteger whole numbers} in all the rows that are still to come} The cursor stays. */
    public final long[] longIntegers(String column) {
        int field = field(column);
        long[] values = new long[remainingRows()];
        Table rows = fork();
        for (int at = 0; rows.next(); at++) {
            values[at] = rows.longAt(field, column);
            at += rows.takeLongs(field, values, at + 1);
        }
        return values;
    }

    /** {@return a column's {@linkplain #text texts} in all the rows that are still to come} The cursor stays. */
    public final String[] texts(String column) {
        int field = field(column);
        String[] values = new String[remainingRows()];
        Table rows = fork();
        for (int at = 0; rows.next(); at++) {
            values[at] = rows.textAt(field);
        }
        return values;
    }

    /**
     * {@return a table with a row for each element of a list or a map, in the current row of a Parquet file} Its columns have the names that they
     * have here: the list's own, or else such as {@code claims.amount}, {@code limits.key} and {@code limits.value}. A null list has no elements.
     *
     * @throws InvalidInputException if the column is no list
     */
    public Table elements(String column) {
        throw mustBe(column, "a list, as only Parquet can hold");
    }

    /** {@return an exception, to be thrown, that refuses the current row} */
    public abstract InvalidInputException invalid(String problem);

    /** {@return an exception, to be thrown, that says what a field must be and what it is} */
    public final InvalidInputException mustBe(String column, String rule) {
        return invalid(column + " must be " + rule + ", but is " + shownAt(field(column)));
    }

    /** {@return a second cursor, whose next row is this one's next} */
    abstract Table fork();

    abstract long countRemaining();

    boolean isOfFolder(int field) {
        return false;
    }

    abstract InvalidInputException invalidHeader(String problem);

    abstract boolean isEmptyAt(int field);

    abstract String textAt(int field);

    abstract long longAt(int field, String column);

    abstract double numberAt(int field, String column);

    /** {@return whether a field is stored as a double, and so is not rounded to become one} */
    abstract boolean isBinaryAt(int field);

    abstract BigDecimal decimalAt(int field, String column);

    abstract boolean hasPlusAt(int field);

    /** Moves past the rows whose numbers are already decoded and need no check, and returns how many it has copied. */
    int takeNumbers(int field, double[] into, int offset, boolean mayBeEmpty, double ifEmpty) {
        return 0;
    }

    /** Does the same for whole numbers. */
    int takeLongs(int field, long[] into, int offset) {
        return 0;
    }

    /** {@return a field as a message shows it} */
    String shownAt(int field) {
        return quoted(textAt(field));
    }

    static String quoted(String text) {
        return '"' + shortened(text, MAX_QUOTED_CHARS) + '"';
    }

    @SuppressWarnings("ReferenceEquality") // This is only a short cut for lookUp.
    final int field(String column) {
        String[] names = askedNames;
        for (int asked = 0; asked < names.length; asked++) {
            if (names[asked] == column) {
                return askedFields[asked];
            }
        }
        return lookUp(column);
    }

    private int lookUp(String column) {
        int asked = Arrays.asList(askedNames).indexOf(column);
        if (asked < 0) {
            int field = onlyMatch(column);
            asked = askedNames.length;
            askedNames = Arrays.copyOf(askedNames, asked + 1);
            askedFields = Arrays.copyOf(askedFields, asked + 1);
            askedFields[asked] = field;
        }
        // A table that has been restored from a checkpoint holds copies of the literals.
        askedNames[asked] = column;
        return askedFields[asked];
    }

    /** A column at the top hides a struct's member, as in a table that was flattened and kept its structs. */
    private int[] matching(String column) {
        int[] atTheTop = Spellings.matching(columns(), column);
        int[] fields = atTheTop.length > 0 ? atTheTop : Spellings.matching(columns, column);
        String doubt = fields.length > 0 ? "" : doubtAbout(columns, column);
        if (!doubt.isEmpty()) {
            throw invalidHeader("has no column " + column + doubt);
        }
        return fields;
    }

    /** {@return what to add to the message that a column is missing, if another may have been meant} */
    static String doubtAbout(List<String> columns, String missing) {
        int[] doubtful = Spellings.doubtful(columns, missing);
        return doubtful.length == 0
                ? ""
                : ", and the number in " + quoted(columns.get(doubtful[0])) + " may be another; spell the two alike";
    }

    private int onlyMatch(String column) {
        int[] fields = matching(column);
        if (fields.length == 0) {
            throw invalidHeader(
                    "has no column " + column + ", only " + shortened(String.join(",", columns), MAX_LISTED_CHARS));
        } else if (fields.length > 1) {
            throw invalidHeader("has several columns that could be " + column + ": "
                    + Arrays.stream(fields).mapToObj(columns::get).collect(Collectors.joining(", ")));
        }
        return fields[0];
    }

    private static String shortened(String text, int chars) {
        String start = text.length() > chars ? text.substring(0, chars) + "..." : text;
        return start.replaceAll("[\\p{Cntrl}\\p{Cs}]", "?");
    }
}
