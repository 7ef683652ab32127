package idem.oasis.tables;

import idem.api.Csv;
import idem.api.InvalidInputException;
import java.util.HashMap;
import java.util.Map;

final class CsvRows extends Rows {
    private final String file;
    private final Csv csv;
    /** The answers of {@link #has}, which is asked in every row. */
    private final Map<String, Boolean> columns = new HashMap<>();

    CsvRows(String file, Csv csv, boolean singlePrecision) {
        super(singlePrecision);
        this.file = file;
        this.csv = csv;
    }

    @Override
    public boolean next() {
        return csv.next();
    }

    @Override
    public String file() {
        return file;
    }

    @Override
    public int line() {
        return csv.line();
    }

    @Override
    public boolean has(String column) {
        return columns.computeIfAbsent(column, csv::has);
    }

    @Override
    public long longInteger(String column) {
        return csv.longInteger(column);
    }

    @Override
    public InvalidInputException mustBe(String column, String rule) {
        return csv.mustBe(column, rule);
    }

    @Override
    boolean hasMore() {
        return csv.remainingRows() > 0;
    }

    @Override
    double exactNumber(String column) {
        return csv.number(column);
    }
}
