package idem.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvTest {
    private record OneFile(String name, byte[] content) implements Input {
        @Override
        public List<String> files() {
            return List.of(name);
        }

        @Override
        public byte[] bytes(String file) {
            assertThat(file).isEqualTo(name);
            return content;
        }
    }

    private static Csv open(String text, String... header) {
        return Csv.open(new OneFile("t.csv", text.getBytes(UTF_8)), "t.csv", header);
    }

    private static Csv at(String field) {
        Csv rows = open("x,y\n" + field + ",y\n");
        rows.next();
        return rows;
    }

    @ParameterizedTest
    @ValueSource(strings = {"a,b\n1,x\n-2,\n", "a,b\r\n1,x\r\n-2,\r\n", "\uFEFFa,\"b\"\n\"1\",x\n-2,"})
    void readsRowsWhateverTheLineEnds(String text) {
        Csv rows = open(text, "a", "b");
        assertThat(rows.remainingRows()).isEqualTo(2);
        List<String> seen = new ArrayList<>();
        while (rows.next()) {
            seen.add(rows.line() + ":" + rows.longInteger("a") + rows.text("b"));
        }
        assertThat(seen).containsExactly("2:1x", "3:-2");
    }

    @Test
    void readsQuotedFields() {
        assertThat(at("\"a,\"\"b\"\"\"").text("x")).isEqualTo("a,\"b\"");
    }

    @Test
    void readsDecimalsToTheSameBitsAsTheJdk() {
        Random random = new Random(1);
        for (int i = 0; i < 50_000; i++) {
            StringBuilder text = new StringBuilder();
            random.ints(1 + random.nextInt(22), 0, 10).forEach(text::append);
            text.insert(random.nextInt(text.length() + 1), i % 5 == 0 ? "" : ".");
            text.insert(0, i % 7 == 0 ? "-" : "").append(i % 11 == 0 ? "E" + random.nextInt(-330, 200) : "");
            assertThat(Double.doubleToLongBits(at(text.toString()).number("x")))
                    .as(text::toString)
                    .isEqualTo(Double.doubleToLongBits(Double.parseDouble(text.toString())));
        }
    }

    @Test
    void readsEveryDoubleBackAndRoundsNearTiesAsTheJdkDoes() {
        Random random = new Random(2);
        for (int i = 0; i < 300_000; i++) {
            double value = Math.scalb(1 + random.nextDouble(), random.nextInt(-160, 160));
            BigDecimal tie = new BigDecimal(value).add(new BigDecimal(Math.ulp(value) / 2));
            for (String text : List.of(
                    Double.toString(value),
                    tie.round(new MathContext(16 + i % 4)).toString())) {
                double read = Numerals.decimal((text + "\n").getBytes(UTF_8), 0, text.length(), NumberStyle.POINT);
                if (read != Double.parseDouble(text)) {
                    fail(text + " was read as " + read);
                }
            }
        }
    }

    @Test
    void inflatesOneZlibStreamOrRefusesTheRange() throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        file.write(7);
        byte[] content = "0123456789".repeat(5_000).getBytes(UTF_8);
        try (var out = new DeflaterOutputStream(file)) {
            out.write(content);
        }
        int length = file.size() - 1;
        byte[] bytes = Arrays.copyOf(file.toByteArray(), length + 2);
        assertThat(Zlib.inflate("f", bytes, 1, length)).isEqualTo(content);
        for (int wrong : new int[] {0, length - 1, length + 1}) {
            assertThatThrownBy(() -> Zlib.inflate("f", bytes, 1, wrong))
                    .hasMessage("f: the " + wrong + " bytes at 1 are not a whole zlib stream");
        }
    }

    @Test
    void readsAGzipFileThatUnpacksToManyPieces() throws IOException {
        Random random = new Random(3);
        long[] values = random.longs(100_000).toArray();
        String text = Arrays.stream(values).mapToObj(value -> value + "\n").collect(Collectors.joining("", "a\n", ""));
        assertThat(openZipped(zip(text)).longIntegers("a")).isEqualTo(values);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"", ".", "-", "1 1", "1d", "1e", "1e+", "1e5f", "0x1p3", "1.2.3", "NaN", "Infinity", "1e999"})
    void refusesWhatIsNotADecimal(String field) {
        assertThatThrownBy(() -> at(field).number("x")).hasMessageStartingWith("t.csv:2: x must be a finite decimal");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "-", "1.5", "1e-3", "1e19", "9223372036854775808", "\u0663"})
    void refusesWhatIsNotAWholeNumber(String field) {
        assertThatThrownBy(() -> at(field).longInteger("x"))
                .hasMessageStartingWith("t.csv:2: x must be a whole number");
    }

    @Test
    void namesTheLineOfBrokenSyntax() {
        assertThatThrownBy(() -> open("")).hasMessage("t.csv:1: the header line is missing");
        assertThatThrownBy(() -> open("a,a\n")).hasMessage("t.csv:1: the header repeats a column, \"a\"");
        assertThatThrownBy(() -> open("b,c\n", "a", "b"))
                .hasMessage("t.csv:1: the header must be a,b in any order, but has no column a");
        assertThatThrownBy(() -> at("1").text("z")).hasMessage("t.csv:1: the header has no column z, only x,y");
        assertThatThrownBy(() -> at("1,2"))
                .hasMessageStartingWith("t.csv:2: expected 2 fields, found 3 in \"1,2,y\"; put quotes");
        assertThatThrownBy(() -> at("\"1")).hasMessage("t.csv:2: the quote that opens field 1 is never closed");
        assertThatThrownBy(() -> at("\"1\"2"))
                .hasMessageStartingWith("t.csv:2: field 1 goes on after its closing quote");
    }

    @Test
    void fallsBackToAGzipFile() throws IOException {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(zipped)) {
            out.write("a\n7\n".getBytes(UTF_8));
        }
        Csv rows = Csv.open(new OneFile("t.csv.gz", zipped.toByteArray()), "t.csv");
        assertThat(rows.next()).isTrue();
        assertThat(rows.integer("a", 0, 7)).isEqualTo(7);

        Input truncated = new OneFile("t.csv.gz", Arrays.copyOf(zipped.toByteArray(), zipped.size() - 3));
        assertThatThrownBy(() -> Csv.open(truncated, "t.csv")).hasMessage("t.csv.gz: this is not a whole gzip file");
    }

    @Test
    void refusesTextThatIsNotUtf8WithItsLine() {
        String text = "region\n" + "north\n".repeat(5_000) + "M\u00f6rel\n";
        assertThat(open(text).remainingRows()).isEqualTo(5_001);
        assertThatThrownBy(() -> Csv.open(new OneFile("t.csv", text.getBytes(ISO_8859_1)), "t.csv")
                        .texts("region"))
                .hasMessageStartingWith("t.csv:5002: this is not UTF-8");
        byte[] cutInALetter = Arrays.copyOf("a\n\u00f6".getBytes(UTF_8), 3);
        assertThatThrownBy(() ->
                        Csv.open(new OneFile("t.csv", cutInALetter), "t.csv").next())
                .hasMessageStartingWith("t.csv:2: this is not UTF-8");
    }

    @Test
    void readsAllOfAGzipFilesMembersOrRefusesIt() throws IOException {
        byte[] first = zip("a\n40\n");
        byte[] second = zip("60\n".repeat(50_000));
        byte[] whole = ByteBuffer.allocate(first.length + second.length)
                .put(first)
                .put(second)
                .array();
        assertThat(openZipped(whole).remainingRows()).isEqualTo(50_001);
        for (int length = first.length + 1; length < whole.length; length++) {
            assertNotWhole(Arrays.copyOf(whole, length));
        }
        for (int at :
                new int[] {first.length, first.length + 2, first.length + 3, whole.length - 5, whole.length - 1}) {
            byte[] flipped = whole.clone();
            flipped[at] ^= 0x20;
            assertNotWhole(flipped);
        }
        assertNotWhole(Arrays.copyOf(whole, whole.length + 1));
        assertNotWhole(new byte[0]);
    }

    @Test
    void refusesAFileOfBgzipsThatLacksItsEndMarker() throws IOException {
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        for (String rows : new String[] {"a\n40\n", "60\n", "", "80\n", ""}) {
            byte[] plain = zip(rows);
            plain[3] = 4;
            file.write(plain, 0, 10);
            file.writeBytes(new byte[] {6, 0, 'B', 'C', 2, 0, (byte) (plain.length + 7), 0});
            file.write(plain, 10, plain.length - 10);
            if (!rows.isEmpty()) {
                assertNotWhole(file.toByteArray());
            }
        }
        assertThat(openZipped(file.toByteArray()).remainingRows()).isEqualTo(3);
    }

    @Test
    void readsAGzipHeaderWithEveryOptionalField() throws IOException {
        byte[] plain = zip("a\n40\n");
        ByteBuffer full = ByteBuffer.allocate(plain.length + 10).order(ByteOrder.LITTLE_ENDIAN);
        full.put(plain, 0, 10).put(3, (byte) 30).put(new byte[] {2, 0, 0, 7, 'n', 0, 'c', 0});
        CRC32 checksum = new CRC32();
        checksum.update(full.array(), 0, full.position());
        full.putShort((short) checksum.getValue()).put(plain, 10, plain.length - 10);
        assertThat(openZipped(full.array()).remainingRows()).isEqualTo(1);
    }

    private static byte[] zip(String text) throws IOException {
        ByteArrayOutputStream zipped = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(zipped)) {
            out.write(text.getBytes(UTF_8));
        }
        return zipped.toByteArray();
    }

    private static Csv openZipped(byte[] zipped) {
        return Csv.open(new OneFile("t.csv.gz", zipped), "t.csv");
    }

    private static void assertNotWhole(byte[] zipped) {
        assertThatThrownBy(() -> openZipped(zipped)).hasMessage("t.csv.gz: this is not a whole gzip file");
    }
}
