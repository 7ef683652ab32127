package idem.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import idem.api.spi.Field;
import idem.api.spi.Field.Kind;
import idem.api.spi.FileNames;
import idem.api.spi.TableCodecs;
import idem.api.spi.TableCodecs.Chunk;
import idem.api.spi.TableCodecs.Footer;
import idem.api.spi.TableCodecs.RowGroup;
import idem.api.spi.Values;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A table in a Parquet file. A column is decoded a page at a time, and only once one of its fields is asked for. */
final class Parquet extends Table {
    /** Begins and ends each file. */
    static final String MAGIC = "PAR1";

    private final ParquetSplit split;
    private final long endRow;
    private long row;

    /** By field. A checkpoint leaves them out, and their pages are decoded again when they are next needed. */
    private transient @Nullable ParquetColumn @Nullable [] opened;

    Parquet(ParquetSplit split) {
        super(split.file(), split.fields().stream().map(Field::name).toList());
        this.split = split;
        this.endRow = split.firstRow() + split.rows();
        this.row = split.firstRow() - 1;
    }

    static boolean isItsName(String name) {
        return Stream.of(".parquet", ".parq", ".pq").anyMatch(ending -> FileNames.endsIn(name, ending));
    }

    static boolean isItsFormat(InputFile file) {
        return isItsName(file.name())
                || (file.size() >= 3L * MAGIC.length()
                        && hasMagicAt(file, 0)
                        && hasMagicAt(file, file.size() - MAGIC.length()));
    }

    static Parquet whole(InputFile file, String... columns) {
        Footer footer = TableCodecs.get().readFooter(file);
        List<Integer> all = IntStream.range(0, footer.fields().size()).boxed().toList();
        Parquet table = new Parquet(new ParquetSplit(file, footer.fields(), all, footer.groups(), 0));
        for (String column : columns) {
            table.open(table.field(column));
        }
        return table;
    }

    /** A split is one or more whole row groups, with the chunks of {@code columns} or, if there are none, of all. */
    List<Split> cut(long bytes, String... columns) {
        List<Integer> kept = columns.length == 0
                ? split.kept()
                : Stream.of(columns).map(this::field).distinct().toList();
        List<Split> splits = new ArrayList<>();
        List<RowGroup> groups = new ArrayList<>();
        long firstRow = 0;
        long taken = 0;
        for (int at = 0; at < split.groups().size(); at++) {
            RowGroup group = split.groups().get(at);
            List<Chunk> chunks = kept.stream().map(group.chunks()::get).toList();
            groups.add(new RowGroup(group.rows(), chunks));
            taken += chunks.stream()
                    .mapToLong(chunk -> chunk.end() - chunk.start())
                    .sum();
            if (taken >= bytes || at == split.groups().size() - 1) {
                splits.add(new ParquetSplit(file, split.fields(), kept, List.copyOf(groups), firstRow));
                firstRow += splits.getLast().rows();
                groups.clear();
                taken = 0;
            }
        }
        return splits;
    }

    @Override
    public boolean next() {
        if (row + 1 >= endRow) {
            return false;
        }
        row++;
        return true;
    }

    @Override
    public long row() {
        return row;
    }

    @Override
    public LocalDate date(String column) {
        return valueAt(field(column)) instanceof LocalDate date ? date : super.date(column);
    }

    @Override
    public Instant instant(String column) {
        return valueAt(field(column)) instanceof Instant instant ? instant : super.instant(column);
    }

    @Override
    public InvalidInputException invalid(String problem) {
        return new InvalidInputException(file.name(), "row " + (row + 1) + ": " + problem);
    }

    @Override
    InvalidInputException invalidHeader(String problem) {
        return new InvalidInputException(file.name(), "the table " + problem);
    }

    @Override
    Table fork() {
        Parquet fork = new Parquet(split);
        fork.row = row;
        return fork;
    }

    @Override
    long countRemaining() {
        return endRow - row - 1;
    }

    @Override
    boolean isEmptyAt(int field) {
        ParquetColumn column = current(field);
        int at = column.indexOf(row);
        return column.values().isNull(at)
                || (at < column.values().objects().length && valueAt(field) instanceof String text && text.isBlank());
    }

    @Override
    String textAt(int field) {
        ParquetColumn column = current(field);
        return column.values().text(column.indexOf(row), column.field);
    }

    @Override
    String shownAt(int field) {
        return switch (valueAt(field)) {
            case null -> "null";
            case String text -> "the text " + quoted(text);
            default -> textAt(field);
        };
    }

    @Override
    boolean hasPlusAt(int field) {
        return false;
    }

    @Override
    long longAt(int field, String name) {
        ParquetColumn column = current(field);
        int at = column.indexOf(row);
        return at < column.integers.length && column.integers[at] != Values.NULL_LONG
                ? column.integers[at]
                : convertedLong(field, name);
    }

    @Override
    double numberAt(int field, String name) {
        ParquetColumn column = current(field);
        int at = column.indexOf(row);
        return at < column.doubles.length && Double.isFinite(column.doubles[at])
                ? column.doubles[at]
                : convertedNumber(column, at, field, name);
    }

    @Override
    int takeNumbers(int field, double[] into, int offset, boolean mayBeEmpty, double ifEmpty) {
        ParquetColumn column = current(field);
        double[] numbers = column.numbers();
        int first = column.indexOf(row) + 1;
        int at = first;
        for (; at < numbers.length; at++) {
            double number = numbers[at];
            if (!Double.isFinite(number)) {
                if (!mayBeEmpty || !column.values().isNull(at)) {
                    break;
                }
                number = ifEmpty;
            }
            into[offset - first + at] = number;
        }
        row += at - first;
        return at - first;
    }

    @Override
    int takeLongs(int field, long[] into, int offset) {
        ParquetColumn column = current(field);
        long[] integers = column.integers;
        int first = column.indexOf(row) + 1;
        int at = first;
        for (; at < integers.length && integers[at] != Values.NULL_LONG; at++) {
            into[offset - first + at] = integers[at];
        }
        row += at - first;
        return at - first;
    }

    @Override
    BigDecimal decimalAt(int field, String name) {
        return switch (valueAt(field)) {
            case BigDecimal decimal -> decimal;
            case Long whole -> BigDecimal.valueOf(whole);
            case Number binary when Double.isFinite(binary.doubleValue()) -> new BigDecimal(binary.toString());
            case null, default -> throw mustBe(name, "a finite number");
        };
    }

    /** A float is taken for a whole number only while its neighbours are no more than 1 away. */
    private long convertedLong(int field, String name) {
        try {
            return switch (valueAt(field)) {
                case Long whole -> whole;
                case BigDecimal decimal -> decimal.longValueExact();
                case Double d when d == Math.rint(d) && Math.ulp(d) <= 1 -> d.longValue();
                case Float f when f == Math.rint(f) && Math.ulp(f) <= 1 -> f.longValue();
                case null, default -> throw new ArithmeticException();
            };
        } catch (ArithmeticException _) {
            throw mustBe(name, "an exact whole number of at most 64 bits");
        }
    }

    private double convertedNumber(ParquetColumn column, int at, int field, String name) {
        double[] numbers = column.numbers();
        if (at < numbers.length && Double.isFinite(numbers[at])) {
            return numbers[at];
        } else if (valueAt(field) instanceof Number number && Double.isFinite(number.doubleValue())) {
            return number.doubleValue();
        }
        throw mustBe(name, "a finite number");
    }

    private @Nullable Object valueAt(int field) {
        ParquetColumn column = current(field);
        return column.values().get(column.indexOf(row), column.field);
    }

    /** {@return a column whose page has the current row} */
    private ParquetColumn current(int field) {
        ParquetColumn column = opened == null ? null : opened[field];
        return column != null && row < column.pageEndRow ? column : advanced(field);
    }

    private ParquetColumn advanced(int field) {
        if (row < split.firstRow()) {
            throw new IllegalStateException("there is no current row of " + file.name() + "; call next() first");
        }
        ParquetColumn column = open(field);
        column.advanceTo(row);
        return column;
    }

    private ParquetColumn open(int index) {
        if (opened == null) {
            opened = new ParquetColumn[split.fields().size()];
        }
        ParquetColumn column = opened[index];
        if (column == null) {
            Field field = split.fields().get(index);
            if (field.kind() == Kind.UNREADABLE) {
                throw new InvalidInputException(
                        file.name(),
                        "the column " + field.name() + " is " + field.type()
                                + ", which can't be read; save it as plain columns of numbers, dates or text");
            } else if (!split.kept().contains(index)) {
                throw new IllegalArgumentException(
                        "this split of " + file.name() + " lacks the column " + field.name() + "; name it to splits()");
            }
            column = new ParquetColumn(split, index);
            opened[index] = column;
        }
        return column;
    }

    private static boolean hasMagicAt(InputFile file, long position) {
        byte[] found = new byte[MAGIC.length()];
        file.read(position, found, 0, found.length);
        return Arrays.equals(found, MAGIC.getBytes(US_ASCII));
    }
}
