package idem.examples.rollup;

import idem.api.Column;
import idem.api.Future;
import idem.api.InputFile;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Split;
import idem.api.Table;
import idem.api.TableWriter;
import idem.api.Wiring;
import idem.examples.common.Sizes;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sums claims by region and year, into {@code totals.parquet}. It reads every file whose name begins with {@code claims},
 * in Parquet or CSV, with the columns {@code region}, {@code date} and {@code loss}. A claim with no loss yet counts as open.
 */
public final class Rollup implements Program {
    private static final String RESULT = "totals.parquet";

    public record Key(String region, int year) {}

    /** The loss is exact, so it does not depend on where the splits end. */
    public record Total(long claims, long open, BigDecimal loss) {
        Total plus(Total other) {
            return new Total(claims + other.claims, open + other.open, loss.add(other.loss));
        }
    }

    public interface Reader {
        Future<Map<Key, Total>> sum(Split split);
    }

    public interface Report {
        void add(Future<Map<Key, Total>> part);

        void publish();
    }

    @Override
    public void wire(Wiring wiring) {
        Sizes sizes = new Sizes(wiring.input(), "readers", "split_kib");
        Reader[] readers = new Reader[sizes.get("readers", 1, 8)];
        for (int i = 0; i < readers.length; i++) {
            readers[i] = wiring.create("reader-" + i, Reader.class, Rollup::sum);
        }
        Report report = wiring.create("report", Report.class, new ParquetReport(wiring.publisher(RESULT)));

        int next = 0;
        for (String name : Table.files(wiring.input(), "claims*")) {
            InputFile file = wiring.input().file(name);
            for (Split split :
                    Table.splits(file, 1024L * sizes.get("split_kib", 1, 16_384), "region", "date", "loss")) {
                report.add(readers[next++ % readers.length].sum(split));
            }
        }
        report.publish();
    }

    private static Future<Map<Key, Total>> sum(Split split) {
        Map<Key, Total> totals = new HashMap<>();
        Table rows = Table.open(split);
        while (rows.next()) {
            Total claim =
                    rows.isEmpty("loss") ? new Total(1, 1, BigDecimal.ZERO) : new Total(1, 0, rows.decimal("loss"));
            totals.merge(new Key(rows.trimmed("region"), rows.date("date").getYear()), claim, Total::plus);
        }
        return Future.of(totals);
    }

    private static final class ParquetReport implements Report {
        private final Map<Key, Total> totals =
                new TreeMap<>(Comparator.comparing(Key::region).thenComparingInt(Key::year));
        private final Publisher results;

        ParquetReport(Publisher results) {
            this.results = results;
        }

        @Override
        public void add(Future<Map<Key, Total>> part) {
            part.get().forEach((key, total) -> totals.merge(key, total, Total::plus));
        }

        @Override
        public void publish() {
            TableWriter table = TableWriter.of(
                    RESULT,
                    Column.text("region"),
                    Column.int32("year"),
                    Column.int64("claims"),
                    Column.int64("open"),
                    Column.decimal("loss", 38, 2));
            for (Map.Entry<Key, Total> row : totals.entrySet()) {
                Total total = row.getValue();
                table.add(row.getKey().region()).add(row.getKey().year());
                table.add(total.claims()).add(total.open()).add(total.loss().setScale(2, RoundingMode.HALF_EVEN));
                table.endRow();
            }
            results.publish(RESULT, table.finish());
        }
    }
}
