package idem.oasis.reports;

import idem.api.Column;
import idem.api.TableWriter;
import java.util.Arrays;

/** A result in Parquet, whose columns have the types that Oasis gives them. */
final class ParquetResult implements ResultTable {
    private static final String INTS = ".*(Id|Type)|EPCalc|Period|Year|Month|Day|Hour|Minute";

    private final TableWriter writer;

    ParquetResult(String header) {
        Column[] columns =
                Arrays.stream(header.split(",", -1)).map(ParquetResult::column).toArray(Column[]::new);
        writer = TableWriter.of("result.parquet", columns);
    }

    @Override
    public ResultTable whole(long number) {
        writer.add(number);
        return this;
    }

    @Override
    public ResultTable decimal(double number, int places) {
        writer.add(number);
        return this;
    }

    @Override
    public ResultTable text(String field) {
        writer.add(field);
        return this;
    }

    @Override
    public void endRow() {
        writer.endRow();
    }

    @Override
    public byte[] bytes() {
        return writer.finish();
    }

    private static Column column(String name) {
        return name.matches(INTS) ? Column.int32(name) : Column.float32(name);
    }
}
