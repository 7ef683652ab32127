package idem.oasis.tables;

import idem.api.Csv;
import idem.api.InvalidInputException;
import idem.api.Table;
import java.util.HashMap;
import java.util.Map;

/** A table in CSV or Parquet. */
final class TableRows extends Rows {
    private final String file;
    private final Table table;
    /** The answers of {@link #has}, which is asked in every row. */
    private final Map<String, Boolean> columns = new HashMap<>();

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
        return table.longInteger(column);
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
    double exactNumber(String column) {
        return table.number(column);
    }
}
