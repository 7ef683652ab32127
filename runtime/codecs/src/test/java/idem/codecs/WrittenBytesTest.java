package idem.codecs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Column;
import idem.api.Input;
import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.Table;
import idem.api.TableWriter;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class WrittenBytesTest {
    private record OneFile(String name, byte[] content) implements Input {
        @Override
        public List<String> files() {
            return List.of(name);
        }

        @Override
        public byte[] bytes(String file) {
            return content;
        }
    }

    /**
     * These are the files that {@code peers.py check} has read with pyarrow and DuckDB. A change to a hash changes users'
     * results and receipts, so run that again, and put the change in the changelog.
     */
    @ParameterizedTest
    @CsvSource(textBlock = """
            sample.parquet, 140000, 72d3b5eabf4ccec528fcc867287f3e40
            empty.parquet,  0,      fd8a460722e6c95386ab663ff1527e2d
            sample.csv,     140000, 0b4543cd30a94beb4c6a36ab99cd827c
            sample.csv.gz,  140000, 962f0ec6c276d1959b3eb612b628979d
            """)
    void theBytesAreTheKnownOnesAndReadBack(String name, int rows, String hash) throws Exception {
        TableWriter table = Sample.writer(name);
        ByteArrayOutputStream pieces = new ByteArrayOutputStream();
        for (int row = 0; row < rows; row++) {
            Sample.addRow(table, row);
            if (row % 1_000 == 0) {
                pieces.writeBytes(table.take());
            }
        }
        byte[] last = table.finish();
        assertThat(last.length).isLessThan(Math.max(pieces.size() / 10, 1_000));
        pieces.writeBytes(last);
        byte[] bytes = pieces.toByteArray();
        Files.write(Files.createDirectories(Path.of("target/written")).resolve(name), bytes);

        assertThat(Sample.assertRows(Table.open(new OneFile(name, bytes), name)))
                .isEqualTo(rows);
        assertThat(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes), 0, 16))
                .isEqualTo(hash);
    }

    @ParameterizedTest
    @ValueSource(strings = {"t.parquet", "t.csv", "t.csv.gz"})
    void awkwardTextsAndEmptyRowsComeBack(String name) {
        List<String> texts =
                List.of("", " ", " a ", "\t", "\"", "a\r\nb", "a;b", "007", "\uFEFFx", "x".repeat(2 << 20));
        TableWriter table = TableWriter.of(name, Column.text("a;b"));
        texts.forEach(text -> table.add(text).endRow());
        table.addNull().endRow();
        Table rows = Table.open(new OneFile(name, table.finish()), name);
        assertThat(rows.texts("a;b"))
                .startsWith(texts.toArray(String[]::new))
                .endsWith("")
                .hasSize(texts.size() + 1);
    }

    /** The dictionary outgrows its page, and a column has whole pages of nulls before and after its values. */
    @Test
    void aColumnMayChangeItsEncodingMidway() {
        String[] texts = IntStream.range(0, 130_000)
                .mapToObj(row -> row < 33_000 ? "same" : "a text that is like no other " + row)
                .toArray(String[]::new);
        TableWriter table = TableWriter.of("t.parquet", Column.text("a"), Column.int64("b"), Column.float64("c"));
        for (int row = 0; row < texts.length; row++) {
            table.add(texts[row]);
            (row / 10_000 == 5 ? table.add(7) : table.addNull()).addNull().endRow();
        }
        Table rows = Table.open(InputFile.of("t.parquet", table.finish()));
        assertThat(rows.texts("a")).isEqualTo(texts);
        assertThat(String.join("", rows.texts("b"))).isEqualTo("7".repeat(10_000));
        assertThat(String.join("", rows.texts("c"))).isEmpty();
    }

    /** No checksum covers the pages' headers or the footer. */
    @Test
    void noChangedBitIsReadAsAnotherValue() {
        TableWriter table = Sample.writer("t.parquet");
        IntStream.range(0, 200).forEach(row -> Sample.addRow(table, row));
        byte[] bytes = table.finish();
        List<String> columns = Table.open(InputFile.of("t.parquet", bytes)).columns();
        List<List<String>> written = textsOf(bytes, columns);
        int footer = bytes.length
                - ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(bytes.length - 8)
                - 8;
        List<Integer> misread = new ArrayList<>();
        for (int bit = 0; bit < bytes.length * Byte.SIZE; bit += bit < footer * Byte.SIZE ? 7 : 1) {
            byte[] damaged = bytes.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            try {
                if (!textsOf(damaged, columns).equals(written)) {
                    misread.add(bit);
                }
            } catch (InvalidInputException refused) {
                assertThat(refused).hasMessageStartingWith("t.parquet");
            }
        }
        assertThat(misread).isEmpty();
    }

    private static List<List<String>> textsOf(byte[] parquet, List<String> columns) {
        Table rows = Table.open(InputFile.of("t.parquet", parquet));
        return columns.stream().map(column -> List.of(rows.texts(column))).toList();
    }

    @Test
    void everyNanHasTheSameBits() {
        for (int rows : new int[] {1, 100}) {
            assertThat(withNans(Double.longBitsToDouble(0xfff8_4000_0000_0001L), rows))
                    .isEqualTo(withNans(Double.NaN, rows));
        }
    }

    @Test
    void writesPlainCsv() {
        TableWriter table = TableWriter.of("t.csv", Column.text("a"), Column.float32("b"), Column.decimal("c", 5, 2));
        table.add("x,y").add(0.1).add(3).endRow();
        assertThat(new String(table.finish(), UTF_8)).isEqualTo("a,b,c\n\"x,y\",0.1,3.00\n");
        assertThatThrownBy(table::addNull).hasMessage("t.csv is finished");
    }

    @Test
    void refusesAValueThatItsColumnWouldChange() {
        assertMisfit(Column.int32("x"), table -> table.add(1L << 31), "int32, and can't hold 2147483648");
        assertMisfit(Column.int64("x"), table -> table.add(1.0), "int64, and can't hold the double 1.0");
        assertMisfit(Column.float32("x"), table -> table.add(1e39), "float32, and can't hold the double 1.0E39");
        assertMisfit(Column.decimal("x", 4, 2), table -> table.add(new BigDecimal("1.005")), "the decimal 1.005");
        assertMisfit(
                Column.decimal("x", 4, 2), table -> table.add(100), "decimal(4,2), and can't hold the decimal 100");
        assertMisfit(Column.date("x"), table -> table.add("today"), "date, and can't hold the text \"today\"");
        assertMisfit(Column.date("x"), table -> table.add(LocalDate.MAX), "+999999999-12-31");
        assertMisfit(Column.timestamp("x"), table -> table.add(Instant.ofEpochSecond(0, 1)), ".000000001Z");
        assertMisfit(Column.text("x"), table -> table.add("a\ud83c"), "half of a surrogate pair");
    }

    @Test
    void refusesARowOfTheWrongLength() {
        TableWriter table =
                TableWriter.of("t.parquet", Column.bool("a"), Column.bool("b")).add(true);
        assertThatThrownBy(table::endRow).hasMessageStartingWith("t.parquet: the row has no b");
        assertThatThrownBy(table::finish).hasMessageEndingWith("call endRow()");
        assertThatThrownBy(() -> table.add(true).add(true)).hasMessageContaining("has all its 2 columns");
        assertThatThrownBy(() -> TableWriter.of("t.xlsx", Column.bool("a"))).hasMessageContaining("names no format");
    }

    private static byte[] withNans(double nan, int rows) {
        TableWriter table = TableWriter.of("t.parquet", Column.float32("a"), Column.float64("b"));
        IntStream.range(0, rows).forEach(_ -> table.add(nan).add(nan).endRow());
        return table.finish();
    }

    private static void assertMisfit(Column column, Consumer<TableWriter> adding, String ending) {
        assertThatThrownBy(() -> adding.accept(TableWriter.of("t.parquet", column)))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith("t.parquet: the column x is ")
                .hasMessageEndingWith(ending);
    }
}
