package idem.codecs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Column;
import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.Split;
import idem.api.Table;
import idem.api.TableWriter;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads the files that {@code peers.py} had pyarrow and DuckDB write, and three of Spark 4.1.2. */
class PeersFilesTest {
    static List<String> samples() {
        return List.of(
                "pyarrow-snappy",
                "pyarrow-gzip-plain",
                "pyarrow-zstd-v2-delta",
                "pyarrow-lz4-int96",
                "pyarrow-uncompressed",
                "duckdb-snappy",
                "duckdb-zstd-v2");
    }

    @ParameterizedTest
    @MethodSource("samples")
    void readsEveryValueWholeAndInSplits(String name) throws IOException {
        InputFile file = file(name);
        assertThat(Sample.assertRows(Table.open(file))).isEqualTo(500);
        int rows = 0;
        for (Split split : Table.splits(file, 1)) {
            assertThat(split.firstRow()).isEqualTo(rows);
            rows += Sample.assertRows(Table.open(split));
        }
        assertThat(rows).isEqualTo(500);
    }

    @ParameterizedTest
    @MethodSource("samples")
    void aColumnAtOnceHasItsRowsNumbers(String name) throws IOException {
        Table rows = Table.open(file(name));
        rows.next();
        for (int column = 0; column <= 6; column++) {
            int at = column;
            assertThat(rows.numbers(rows.columns().get(at), -7))
                    .isEqualTo(LongStream.range(1, 500)
                            .mapToDouble(row -> Sample.row(row).get(at) instanceof Number n ? n.doubleValue() : -7)
                            .toArray());
        }
        assertThatThrownBy(() -> rows.numbers("float64")).hasMessageContainingAll("row 4: float64", "is null");
        assertThatThrownBy(() -> rows.longIntegers("int32")).hasMessageContainingAll("row 12: int32", "is null");
        assertThat(rows.row()).isZero();
    }

    @Test
    void aColumnMayFirstBeReadInAnyRow() throws IOException {
        for (int row : new int[] {1, 299, 300, 499}) {
            Table rows = Table.open(file("pyarrow-snappy"));
            while (rows.row() < row) {
                rows.next();
            }
            assertThat(rows.text("Name")).isEqualTo(Sample.row(row).get(8));
            assertThat(rows.texts("name")).hasSize(499 - row);
        }
    }

    @ParameterizedTest
    @MethodSource("samples")
    void pagesThatArePassedOverLeaveNoTrace(String name) throws IOException {
        InputFile file = file(name);
        for (String column : Table.open(file).columns()) {
            String[] all = Table.open(file).texts(column);
            for (Table rows = Table.open(file); rows.next(); ) {
                if (rows.row() % 230 == 0) {
                    assertThat(rows.text(column)).isEqualTo(all[(int) rows.row()]);
                }
            }
        }
    }

    @Test
    void aPageThatIsPassedOverIsNotUnpacked() {
        TableWriter table = TableWriter.of("t.parquet", Column.int64("n"));
        LongStream.range(0, 100_000).forEach(n -> table.add(n).endRow());
        byte[] bytes = table.finish();
        bytes[1_000] ^= 1;
        Table rows = Table.open(InputFile.of("t.parquet", bytes));
        assertThatThrownBy(() -> rows.longIntegers("n")).hasMessageContaining("damaged");
        while (rows.row() < 99_999) {
            rows.next();
        }
        assertThat(rows.longInteger("n")).isEqualTo(99_999);
    }

    @Test
    void aSplitReadsOnlyTheColumnsThatWereNamed() throws IOException {
        InputFile file = file("pyarrow-snappy");
        List<Split> splits = Table.splits(file, 1, "name", "int32");
        assertThat(splits).extracting(Split::rows).containsExactly(300L, 200L);
        assertThat(Table.splits(file, 1 << 20, "name")).hasSize(1);
        Table rows = Table.open(splits.get(1));
        rows.next();
        assertThat(rows.longInteger("int32")).isEqualTo(-1000);
        assertThatThrownBy(() -> rows.number("float64")).hasMessageEndingWith("float64; name it to splits()");
    }

    @ParameterizedTest
    @CsvSource(textBlock = """
            uint32,   4000000000
            uint64,   18446744073709551615
            int8,     -3
            nothing,  ''
            uuid,     01234567-89ab-cdef-0123-456789abcdef
            nan,      NaN
            nanos,    2027-01-31T18:30:00.123456789Z
            least,    -9223372036854775808
            """)
    void readsOtherTypesBesideNestedOnes(String column, String text) throws IOException {
        assertThat(Table.open(file("duckdb-types")).texts(column)).containsExactly(text);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            list    | the column list is a list, where one value was expected
            struct  | the column struct is a struct, where one value was expected
            map     | the column map is a map, where one value was expected
            time    | the column time is of the type TIME, which can't be read
            blob    | the column blob holds bytes that are not UTF-8
            absent  | the table has no column absent, only list,struct,
            nothing | row 1: nothing must be an exact whole number of at most 64 bits, but is null
            digits  | row 1: digits must be an exact whole number of at most 64 bits, but is the text "12"
            uint64  | row 1: uint64 must be an exact whole number
            coarse  | row 1: coarse must be an exact whole number
            nanos   | row 1: nanos must be an exact whole number
            """)
    void refusesAColumnByName(String column, String message) {
        assertThatThrownBy(() -> Table.open(file("duckdb-types"), column).longIntegers(column))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageStartingWith("t.parquet: " + message);
    }

    @Test
    void aPeriodOrADurationOfPandasIsNoNumber() throws IOException {
        Table rows = Table.open(file("pandas-counts"));
        assertThat(rows.longIntegers("loss")).containsExactly(7);
        assertThatThrownBy(() -> rows.longIntegers("année")).hasMessageContaining("pandas's period");
        assertThatThrownBy(() -> rows.numbers("delay")).hasMessageContaining("Arrow's duration");
        assertThatThrownBy(() -> rows.numbers("lag")).hasMessageContaining("Arrow's duration");
        assertThat(rows.longIntegers("terms.limit")).containsExactly(5);
        assertThatThrownBy(() -> rows.numbers("terms.wait")).hasMessageContaining("Arrow's duration");
        rows.next();
        assertThatThrownBy(() -> rows.elements("waits")).hasMessageContaining("Arrow's duration");
    }

    @Test
    void aWideIntegerOfPolarsIsNoText() throws IOException {
        Table rows = Table.open(file("polars-int128"));
        assertThat(rows.numbers("loss")).containsExactly(1.5);
        assertThatThrownBy(() -> rows.texts("big")).hasMessageContaining("128 bits");
        assertThatThrownBy(() -> rows.texts("ubig")).hasMessageContaining("128 bits");
    }

    @Test
    void aFloatIsRoundedOnceFromEachKindOfNumber() {
        var justAbove = new BigDecimal("1.0000000596046448");
        long whole = (1L << 60) + (1L << 36) + 1;
        TableWriter writer =
                TableWriter.of("t.parquet", Column.decimal("a", 17, 16), Column.int64("b"), Column.float64("c"));
        writer.add(justAbove).add(whole).add(justAbove.doubleValue()).endRow();

        Table row = Table.open(InputFile.of("t.parquet", writer.finish()));
        assertThat(row.next()).isTrue();
        assertThat(row.floatNumber("a")).isEqualTo(Math.nextUp(1f));
        assertThat(row.floatNumber("b")).isEqualTo((float) whole);
        assertThat(row.floatNumber("c")).isEqualTo(1f);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pyarrow-nested", "pyarrow-nested-v2", "duckdb-nested"})
    void readsStructsListsAndMaps(String name) throws IOException {
        int row = 0;
        for (Split split : Table.splits(file(name), 1, "site", "losses", "claims", "limits")) {
            for (Table rows = Table.open(split); rows.next(); row++) {
                int n = row;
                assertThat(rows.text("site.city")).isEqualTo(n % 5 == 0 || n % 7 == 0 ? "" : "city " + n % 3);
                assertThat(rows.text("Site.Place.Zone")).isEqualTo(n % 5 == 0 || n % 2 == 0 ? "" : "" + n);
                assertThat(rows.elements("losses").numbers("losses", -1))
                        .isEqualTo(IntStream.range(0, n % 11 == 0 ? 0 : n % 9)
                                .mapToDouble(at -> at == 2 ? -1 : n + at / 4.0)
                                .toArray());
                Table claims = rows.elements("claims");
                assertThat(claims.remainingRows()).isEqualTo(n % 3);
                while (claims.next()) {
                    assertThat(claims.longInteger("claims.id")).isEqualTo(10L * n + claims.row());
                    assertThat(claims.date("claims.day")).isEqualTo(LocalDate.ofEpochDay(n));
                }
                assertThat(rows.elements("limits").texts("limits.key")).containsExactly("wind", "flood");
                assertThat(rows.elements("limits").longIntegers("limits.value")).containsExactly(n, -n);
            }
        }
        assertThat(row).isEqualTo(600);
    }

    @Test
    void namesWhatIsWrongWithANestedColumn() throws IOException {
        Table rows = Table.open(file("pyarrow-nested"));
        IntStream.range(0, 4).forEach(_ -> rows.next());
        assertThatThrownBy(() -> rows.elements("losses").numbers("losses"))
                .hasMessageContaining("row 4, element 3: losses must be a finite number, but is null");
        assertThatThrownBy(() -> rows.number("losses")).hasMessageEndingWith("elements(\"losses\")");
        assertThatThrownBy(() -> rows.number("claims.id")).hasMessageEndingWith("elements(\"claims\")");
        assertThatThrownBy(() -> rows.elements("site")).hasMessageEndingWith("but that is no list, or has only lists");
        assertThatThrownBy(() -> rows.elements("grid")).hasMessageContaining("in a list within a list");
        assertThatThrownBy(
                        () -> Table.open(Table.splits(file("pyarrow-nested"), 1).getFirst())
                                .elements("losses"))
                .hasMessageEndingWith("losses; name it to splits()");
        assertThat(rows.columns()).containsExactly("site", "losses", "claims", "limits", "grid");
    }

    @Test
    void theFoldersOfAPartitionedTableAreItsColumns() throws IOException {
        InputFile file = InputFile.of(
                "t/year=2027/zone=007/region=M%C3%B6rel%2F$1/day=2027-01-31/gap=__HIVE_DEFAULT_PARTITION__/n=9/part-0.parquet",
                bytes("pyarrow-required"));
        Table rows = Table.open(Table.splits(file, 1, "n", "Year").getFirst());
        assertThat(rows.longIntegers("year")).hasSize(50).containsOnly(2027);
        assertThat(rows.numbers("year")).containsOnly(2027);
        rows.next();
        assertThat(List.of(rows.text("year"), rows.text("zone"), rows.text("region"), rows.text("n")))
                .containsExactly("2027", "007", "Mörel/$1", "0");
        assertThat(rows.date("day")).isEqualTo("2027-01-31");
        assertThat(rows.isEmpty("gap")).isTrue();
    }

    @Test
    void aFoldersNameIsANumberHoweverItsWriterSpeltThat() throws IOException {
        Table rows =
                Table.open(InputFile.of("month=01/rate=1e-07/cap=1e%2B3/zone=n1/0.parquet", bytes("pyarrow-required")));
        rows.next();
        assertThat(rows.integer("month", 1, 12)).isEqualTo(1);
        assertThat(rows.text("month")).isEqualTo("01");
        assertThat(rows.number("rate")).isEqualTo(1e-7);
        assertThat(rows.decimal("cap")).isEqualByComparingTo("1000");
        assertThatThrownBy(() -> rows.number("zone")).hasMessageEndingWith("but is the text \"n1\"");
    }

    @Test
    void aFolderDoesNotStandInForAnOptionalColumn() throws IOException {
        Table rows = Table.open(InputFile.of("share=0.5/n=9/0.parquet", bytes("pyarrow-required")));
        assertThat(rows.has("share")).isFalse();
        assertThat(rows.has("n")).isTrue();
    }

    @Test
    void aColumnAtTheTopHidesAMemberOfItsName() throws IOException {
        Table rows = Table.open(file("pyarrow-flattened"), "site.city");
        assertThat(rows.texts("site.city")).containsExactly("BERN");
        assertThat(rows.texts("site.zone")).containsExactly("A");
    }

    @Test
    void convertsOnlyWhatIsExact() throws IOException {
        Table rows = Table.open(file("duckdb-types"));
        assertThatThrownBy(() -> rows.text("int8")).hasMessageEndingWith("call next() first");
        rows.next();
        assertThat(rows.longInteger("least")).isEqualTo(Long.MIN_VALUE);
        assertThat(rows.number("uint64")).isEqualTo(0x1p64);
        assertThat(rows.date("midnight")).isEqualTo("2027-01-31");
        assertThatThrownBy(() -> rows.date("nanos")).hasMessageContaining("nanos must be a date");
        assertThatThrownBy(() -> rows.number("nan")).hasMessageEndingWith("must be a finite number, but is NaN");
        assertThatThrownBy(() -> rows.number("nothing")).hasMessageEndingWith("must be a finite number, but is null");
        assertThatThrownBy(() -> rows.unsigned("int8", 9)).hasMessageEndingWith("with no sign, but is -3");
    }

    @Test
    void readsRequiredColumnsAndEmptyTablesAndRefusesBrotli() throws IOException {
        assertThat(Table.open(InputFile.of("part-0000", bytes("pyarrow-required")))
                        .longIntegers("n"))
                .isEqualTo(LongStream.range(0, 50).toArray());
        assertThat(Table.open(file("pyarrow-empty"), "n").next()).isFalse();
        assertThat(Table.splits(file("pyarrow-empty"), 1)).isEmpty();
        assertThatThrownBy(() -> Table.open(file("pyarrow-brotli")).numbers("n"))
                .hasMessageContaining("the column n is compressed with BROTLI");
    }

    /** At level 20, each of its frames names a window of 32 MiB. */
    @Test
    void readsZstandardWhateverItsWindow() throws IOException {
        assertThat(Table.open(file("spark-zstd-20")).longIntegers("id"))
                .isEqualTo(LongStream.range(0, 200).toArray());
    }

    /** Both files have 1 January of the years 1, 500, 1000, 1500 and 2000. They are named after Spark's modes of rebasing. */
    @ParameterizedTest
    @ValueSource(strings = {"day", "moment"})
    void refusesEarlyDatesOnlyInSparksLegacyCalendar(String column) throws IOException {
        assertThat(Table.open(file("spark-corrected")).texts(column))
                .extracting(text -> text.substring(0, 10))
                .containsExactly("0001-01-01", "0500-01-01", "1000-01-01", "1500-01-01", "2000-01-01");
        assertThatThrownBy(() -> Table.open(file("spark-legacy")).texts(column))
                .hasMessageContaining("the column " + column + " has early dates in Spark's legacy calendar");
    }

    @Test
    void refusesAFileThatIsCutShort() throws IOException {
        byte[] whole = bytes("duckdb-snappy");
        for (int length : new int[] {0, 4, 11, whole.length / 2, whole.length - 1}) {
            assertThatThrownBy(() -> Table.open(InputFile.of("t.parquet", Arrays.copyOf(whole, length))))
                    .hasMessageStartingWith("t.parquet: this is not a whole Parquet file");
        }
    }

    /** A page with no checksum may give other values, but they are the same each time, and no library's failure shows. */
    @ParameterizedTest
    @MethodSource("samples")
    void aDamagedFileHasOneOutcome(String name) throws IOException {
        byte[] whole = bytes(name);
        Random random = new Random(1);
        int refused = 0;
        for (int trial = 0; trial < Integer.getInteger("idem.damages", 150); trial++) {
            byte[] damaged = whole.clone();
            damaged[random.nextInt(damaged.length)] ^= (byte) (1 + random.nextInt(255));
            String outcome = outcome(damaged);
            assertThat(outcome(damaged)).as("trial " + trial).isEqualTo(outcome);
            refused += outcome.startsWith("t.parquet: ") ? 1 : 0;
        }
        assertThat(refused).isPositive();
    }

    private static String outcome(byte[] bytes) {
        try {
            Table rows = Table.open(InputFile.of("t.parquet", bytes));
            return "read "
                    + Arrays.deepHashCode(
                            rows.columns().stream().map(rows::texts).toArray());
        } catch (InvalidInputException e) {
            assertThat(e).hasNoCause();
            return e.getMessage();
        }
    }

    private static InputFile file(String name) throws IOException {
        return InputFile.of("t.parquet", bytes(name));
    }

    private static byte[] bytes(String name) throws IOException {
        return Files.readAllBytes(Path.of("src/test/files", name + ".parquet"));
    }
}
