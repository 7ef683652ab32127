package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.spi.Activity;
import idem.api.spi.InputReader;
import idem.api.spi.TaskActivity;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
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
            Table rows = Table.open(split);
            assertThat(rows.remainingRows()).isEqualTo(split.rows());
            while (rows.next()) {
                seen.add(rows.invalid(rows.row() + " " + rows.number("n") + " " + rows.text("text"))
                        .getMessage());
            }
        }
        assertThat(seen).isEqualTo(expected);
    }

    @Test
    void aTableWithoutRowsHasNoSplits() {
        assertThat(Table.splits(InputFile.of("t.csv", "n\n\n".getBytes(UTF_8)), 1))
                .isEmpty();
    }

    /** Every row is the same, so 5 GiB take no memory. */
    @Test
    void readsBeyondFourGibibytes() {
        int rowBytes = 4_096;
        byte[] rows = ("7," + "x".repeat(rowBytes - 3) + "\n").repeat(17).getBytes(UTF_8);
        InputFile file = InputReader.file("t.csv", 5L << 30);
        Activity.enter(new TaskActivity() {
            @Override
            public InputReader input() {
                return (_, position, into, offset, length) ->
                        System.arraycopy(rows, (int) (position % rowBytes), into, offset, length);
            }
        });
        try {
            Split last = Table.splits(file, 1 << 20, "7").getLast();
            assertThat(last.firstRow() + last.rows()).isEqualTo(file.size() / rowBytes - 1);
            assertThat(Table.open(last).longIntegers("7")).hasSize(255).containsOnly(7);
        } finally {
            Activity.enter(null);
        }
    }
}
