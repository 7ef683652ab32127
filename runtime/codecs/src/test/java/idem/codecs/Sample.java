package idem.codecs;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Column;
import idem.api.Table;
import idem.api.TableWriter;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** A table with every type that can be written. {@code peers.py} has the same rows. */
final class Sample {
    private Sample() {}

    static TableWriter writer(String name) {
        return TableWriter.of(
                name,
                Column.int32("int32"),
                Column.int64("int64"),
                Column.float32("float32"),
                Column.float64("float64"),
                Column.decimal("decimal9", 9, 2),
                Column.decimal("decimal18", 18, 4),
                Column.decimal("decimal38", 38, 10),
                Column.text("region"),
                Column.text("name"),
                Column.date("date"),
                Column.timestamp("timestamp"),
                Column.bool("bool"));
    }

    static List<Object> row(long i) {
        BigInteger wide = BigInteger.TEN.pow(30).multiply(BigInteger.valueOf(i - 9));
        List<Object> row = new ArrayList<>(List.of(
                i % 300 * 7 - 1000,
                i * 1_000_000_000_000L - 5,
                i / 4.0,
                i / 3.0,
                BigDecimal.valueOf(i - 500, 2),
                BigDecimal.valueOf((i - 9) * 1_000_000_000_000L + 1, 4),
                new BigDecimal(wide.add(BigInteger.ONE), 10),
                "M\u00f6rel, \"" + i % 13 + "\"",
                "n" + i + Character.toString(0x1f300),
                LocalDate.of(1969, 12, 1).plusDays(i % 9_000),
                Instant.EPOCH.plus((i - 9) * 1_000_000_007, ChronoUnit.MICROS),
                i % 3 == 0));
        for (int column = (int) (i % 11); column < row.size(); column += 11) {
            row.set(column, null);
        }
        return row;
    }

    static void addRow(TableWriter table, long i) {
        for (Object value : row(i)) {
            switch (value) {
                case null -> table.addNull();
                case Long whole -> table.add(whole.longValue());
                case Double number -> table.add(number.doubleValue());
                case BigDecimal decimal -> table.add(decimal);
                case LocalDate date -> table.add(date);
                case Instant instant -> table.add(instant);
                case Boolean truth -> table.add(truth.booleanValue());
                default -> table.add((String) value);
            }
        }
        table.endRow();
    }

    /** {@return how many rows there were} */
    static int assertRows(Table rows) {
        int count = 0;
        for (; rows.next(); count++) {
            List<Object> expected = row(rows.row());
            List<Object> read = new ArrayList<>();
            for (String column : rows.columns()) {
                read.add(rows.isEmpty(column) ? null : read(rows, column, expected.get(read.size())));
            }
            if (!read.equals(expected)) {
                assertThat(read).as("row " + rows.row()).isEqualTo(expected);
            }
        }
        return count;
    }

    private static Object read(Table rows, String column, Object expected) {
        return switch (expected) {
            case Long _ -> rows.longInteger(column);
            case Double _ -> rows.number(column);
            case BigDecimal exact -> rows.number(column) == exact.doubleValue() ? rows.decimal(column) : "misrounded";
            case LocalDate _ -> rows.date(column);
            case Instant _ -> rows.instant(column);
            case Boolean _ -> rows.bool(column);
            case null, default -> rows.text(column);
        };
    }
}
