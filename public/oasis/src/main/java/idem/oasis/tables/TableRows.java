package idem.oasis.tables;

import idem.api.Csv;
import idem.api.InvalidInputException;
import idem.api.Table;
import java.util.HashMap;
import java.util.Map;

/** A table in CSV or Parquet. */
final class TableRows extends Rows {
    private static final String CELL = "areaperil_id";

    private final String file;
    private final Table table;
    /** The answers of {@link #has}, which is asked in every row. */
    private final Map<String, Boolean> columns = new HashMap<>();

    /** Until one is met, ids are read without being made into text. */
    private boolean hasLargeCellIds;

    TableRows(String file, Table table, boolean singlePrecision) {
        super(singlePrecision);
        this.file = file;
        this.table = table;
    }

    @Override
    public boolean next() {
        return table.next();
    }

    @Override
    public String file() {
        return file;
    }

    @Override
    public int line() {
        return table instanceof Csv csv ? csv.line() : Math.toIntExact(table.row() + 1);
    }

    @Override
    public boolean has(String column) {
        return columns.computeIfAbsent(column, table::has);
    }

    @Override
    public long longInteger(String column) {
        return column.equals(CELL) ? cellId() : table.longInteger(column);
    }

    /** Oasis can be set up with unsigned ids of 64 bits for its cells. One from 2^63 up is kept as a negative number. */
    private long cellId() {
        if (!hasLargeCellIds) {
            try {
                return table.longInteger(CELL);
            } catch (InvalidInputException _) {
                hasLargeCellIds = true;
            }
        }
        try {
            return Long.parseUnsignedLong(table.trimmed(CELL));
        } catch (NumberFormatException _) {
            return table.longInteger(CELL);
        }
    }

    @Override
    public InvalidInputException mustBe(String column, String rule) {
        return table.mustBe(column, rule);
    }

    @Override
    boolean hasMore() {
        return table.remainingRows() > 0;
    }

    @Override
    public double exactNumber(String column) {
        return table.number(column);
    }

    @Override
    public String text(String column) {
        return table.trimmed(column);
    }
}
