package idem.api;

import idem.api.spi.Field;
import idem.api.spi.Field.Kind;
import idem.api.spi.TableCodecs;
import idem.api.spi.TableCodecs.Chunk;
import idem.api.spi.TableCodecs.Nesting;
import idem.api.spi.TableCodecs.Page;
import idem.api.spi.TableCodecs.RowGroup;
import idem.api.spi.Values;
import java.util.List;

/** One column's place in a split: a decoded page, its chunk's dictionary, and where the next page is. */
final class ParquetColumn {
    private static final int MAX_EXACT_SCALE = 18;
    private static final double EXACT_IN_A_DOUBLE = 0x1p53;

    final Field field;

    /** What its longs are divided by to give numbers, or 0 if that would not be exact or they are no numbers. */
    private final double divisor;

    /** The page's values if they are floats, or once {@link #numbers} has converted them. Otherwise it is empty. */
    double[] doubles = {};

    /** The page's values if they are integers, and otherwise empty. */
    long[] integers = {};

    long pageEndRow = Long.MIN_VALUE;

    private final InputFile file;
    private final List<RowGroup> groups;
    private final int chunkIndex;
    private final Nesting nesting;
    private double[] converted = {};
    private int group = -1;
    private long groupEndRow;
    private long pageFirstRow;
    private Page page = new Page(0, Values.none(), Values.none(), 0);

    ParquetColumn(ParquetSplit split, int index, Field field, Nesting nesting) {
        this.nesting = nesting;
        this.file = split.file();
        this.field = field;
        this.groups = split.groups();
        this.chunkIndex = split.kept().indexOf(index);
        this.groupEndRow = split.firstRow();
        boolean exact = isInteger() || (field.kind() == Kind.DECIMAL && field.scale() <= MAX_EXACT_SCALE);
        this.divisor = exact ? (double) Math.powExact(10L, field.scale()) : 0;
    }

    Values values() {
        return page.values();
    }

    int indexOf(long row) {
        return (int) (row - pageFirstRow);
    }

    /** {@return the page's values as doubles, with NaN for each that takes more care, or none if they all do} */
    double[] numbers() {
        long[] longs = page.values().longs();
        if (doubles.length < longs.length && divisor > 0) {
            converted = converted.length == longs.length ? converted : new double[longs.length];
            double[] numbers = converted;
            for (int at = 0; at < longs.length; at++) {
                double value = (double) longs[at];
                // Both operands are exact, so the one rounding gives the nearest double.
                numbers[at] =
                        Math.abs(value) >= EXACT_IN_A_DOUBLE ? Double.NaN : divisor == 1 ? value : value / divisor;
            }
            doubles = numbers;
        }
        return doubles;
    }

    /** Takes the values of some rows, in place of a page. */
    void hold(Values all, long firstRow) {
        page = new Page(all.objects().length, all, Values.none(), 0);
        moveTo(firstRow);
    }

    /** Gives the values that it holds to other rows. */
    void moveTo(long firstRow) {
        pageFirstRow = firstRow;
        pageEndRow = firstRow + page.rows();
    }

    void advanceTo(long row) {
        while (row >= groupEndRow) {
            RowGroup next = groups.get(++group);
            pageEndRow = groupEndRow;
            groupEndRow += next.rows();
            page = new Page(
                    0,
                    page.values(),
                    Values.none(),
                    next.chunks().get(chunkIndex).start());
        }
        Chunk chunk = groups.get(group).chunks().get(chunkIndex);
        while (row >= pageEndRow) {
            page = TableCodecs.get()
                    .readPage(file, field, nesting, chunk, page, groupEndRow - pageEndRow, row - pageEndRow);
            pageFirstRow = pageEndRow;
            pageEndRow += page.rows();
        }
        doubles = page.values().doubles();
        if (isInteger()) {
            integers = page.values().longs();
        }
    }

    private boolean isInteger() {
        return field.kind() == Kind.INTEGER || field.kind() == Kind.UNSIGNED;
    }
}
