package idem.oasis.reports;

import idem.api.Column;
import idem.api.TableWriter;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/** What each summary of a set stands for, and its insured value. */
public record SummaryInfo(List<String> fields, List<Summary> summaries) {

    /** One summary, with its value of each field. */
    public record Summary(int id, List<String> values, double insuredValue) {}

    /** {@return that of a set whose summaries are known only by their numbers} */
    public static SummaryInfo none() {
        return new SummaryInfo(List.of(), List.of());
    }

    /** {@return that of a set with one summary of everything} */
    public static SummaryInfo ofAll(double insuredValue) {
        return new SummaryInfo(List.of("_not_set_"), List.of(new Summary(1, List.of("All-Risks"), insuredValue)));
    }

    byte[] bytes(ResultTable.Format format) {
        boolean isCsv = format == ResultTable.Format.CSV;
        List<Column> columns = new ArrayList<>(List.of(Column.int64("summary_id")));
        fields.forEach(field -> columns.add(Column.text(field)));
        columns.add(isCsv ? Column.text("tiv") : Column.float64("tiv"));
        TableWriter table = TableWriter.of("info" + format.ending, columns.toArray(Column[]::new));
        for (Summary summary : summaries) {
            table.add(summary.id());
            summary.values().forEach(table::add);
            (isCsv ? table.add(plain(summary.insuredValue())) : table.add(summary.insuredValue())).endRow();
        }
        return table.finish();
    }

    /** Gives cents, and at least one decimal place. */
    private static String plain(double amount) {
        String cents = new BigDecimal(amount).setScale(2, RoundingMode.HALF_UP).toPlainString();
        return cents.endsWith("0") ? cents.substring(0, cents.length() - 1) : cents;
    }
}
