package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CsvSplitsTest {
    private static final String[] LINE_ENDS = {"\n", "\r\n", "\r"};
    private static final String[] LETTERS = {"a", "bcd", " ", "\u00f6", "\t", "\"", ";", "\n", "\r\n"};

    /** Rows of every length fall across the ends of windows and of splits. */
    @ParameterizedTest
    @ValueSource(longs = {1, 100, 70_000, Long.MAX_VALUE})
    void theSplitsHaveEachRowOnceWithItsLine(long bytes) {
        Random random = new Random(bytes);
        StringBuilder text = new StringBuilder("Title\nn;text\n");
        List<String> expected = new ArrayList<>();
        long line = 3;
        for (int row = 0; row < 20_000; row++) {
            StringBuilder field = new StringBuilder();
            boolean quoted = random.nextInt(4) == 0;
            random.ints(row == 5_000 ? 200_000 : random.nextInt(12), 0, quoted ? LETTERS.length : 5)
                    .forEach(letter -> field.append(LETTERS[letter]));
            expected.add("t.csv:" + line + ": " + row + " " + (row + 0.125) + " " + field);
            String end = LINE_ENDS[random.nextInt(LINE_ENDS.length)];
            text.append(row).append(",125;");
            text.append(quoted ? '"' + field.toString().replace("\"", "\"\"") + '"' : field)
                    .append(end);
            line += 1 + field.chars().filter(c -> c == '\n').count();
            if (random.nextInt(20) == 0) {
                text.append(";").append(end);
                line++;
            }
        }
        InputFile file = InputFile.of("t.csv", text.toString().getBytes(UTF_8));

        List<String> seen = new ArrayList<>();
        for (Split split : Table.splits(file, bytes, "n", "text")) {
            assertThat(split.firstRow()).isEqualTo(seen.size());
            Table rows = Table.open(file.only(split), split);
            assertThat(rows.remainingRows()).isEqualTo(split.rows());
            while (rows.next()) {
                seen.add(rows.invalid(rows.row() + " " + rows.number("n") + " " + rows.text("text"))
                        .getMessage());
            }
        }
        assertThat(seen).isEqualTo(expected);
    }

    @Test
    void aPartOfAFileRefusesAnotherSplit() {
        InputFile file = InputFile.of("t.csv", "n\n1\n2\n".getBytes(UTF_8));
        List<Split> splits = Table.splits(file, 1);
        assertThatThrownBy(() ->
                        Table.open(file.only(splits.get(0)), splits.get(1)).next())
                .hasMessage("t.csv: byte 4 was left out by only(), for another split");
        assertThatThrownBy(() -> Table.open(InputFile.of("u.csv", new byte[9]), splits.get(0)))
                .hasMessage("this split is of another file than u.csv");
        assertThat(Table.splits(InputFile.of("t.csv", "n\n\n".getBytes(UTF_8)), 1))
                .isEmpty();
    }

    /** Every piece is the same array, so 5 GiB take no memory. */
    @Test
    void readsBeyondFourGibibytes() {
        byte[] piece = ("7," + "x".repeat(4_093) + "\n").getBytes(UTF_8);
        byte[][] pieces = new byte[5 << 18][];
        Arrays.fill(pieces, piece);
        pieces[0] = ("n," + "y".repeat(4_093) + "\n").getBytes(UTF_8);
        long[] starts =
                LongStream.range(0, pieces.length).map(at -> at * piece.length).toArray();
        InputFile file = new HeldFile("t.csv", 5L << 30, starts, pieces);

        Split last = Table.splits(file, 1 << 20, "n").getLast();
        assertThat(last.firstRow() + last.rows()).isEqualTo(pieces.length - 1);
        assertThat(Table.open(file.only(last), last).longIntegers("n"))
                .hasSize(255)
                .containsOnly(7);
    }
}
