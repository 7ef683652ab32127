package idem.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No column is taken for another, and no number is rounded twice. */
class TableFieldsTest {
    private static Table firstRowOf(String column, String field) {
        Table rows = Table.open(InputFile.of("t.csv", ("id," + column + "\n1," + field).getBytes(UTF_8)));
        assertThat(rows.next()).isTrue();
        return rows;
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            Annual-Limit ! annualLimit
            Loss - EUR   ! loss_eur
            Layer 1      ! layer1
            layer-1      ! layer_1
            1-in-200     ! 1_in_200
            2027-01      ! 2027_01
            A-           ! a-
            _code        ! code
            """)
    void findsAColumnWhateverBreaksItsWords(String written, String asked) {
        assertThat(firstRowOf(written, "7").longInteger(asked)).isEqualTo(7);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '!', textBlock = """
            A-         ! A
            A          ! A-
            A- share   ! aShare
            -10        ! 10
            shock -10  ! shock_10
            shock_-10  ! shock10
            shock(-10) ! shock(10)
            """)
    void aSignMakesAnotherName(String written, String asked) {
        assertThat(firstRowOf(written, "7").has(asked)).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"shock-10,shock10", "rate_1_5,rate15", "layer 11 2,layer_1_12"})
    void refusesANameWhoseNumberMayBeAnother(String written, String asked) {
        Table rows = firstRowOf(written, "7");
        assertThatThrownBy(() -> rows.has(asked)).hasMessageContainingAll(written, "may be another");
        assertThatThrownBy(() -> Table.open(rows.file, asked)).hasMessageContainingAll(written, "may be another");
    }

    @Test
    void aFloatIsTheNearestToWhatIsWritten() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 2_000; round++) {
            float below = Float.intBitsToFloat(random.nextInt(Float.floatToIntBits(Float.MAX_VALUE)));
            var between = new BigDecimal(((double) below + Math.nextUp(below)) / 2);
            BigDecimal nudge = between.movePointLeft(20).multiply(BigDecimal.valueOf(random.nextInt(-1, 2)));
            String text = (random.nextBoolean() ? "-" : "") + between.add(nudge);

            assertThat(firstRowOf("f", text).floatNumber("f")).as(text).isEqualTo(Float.parseFloat(text));
        }
        assertThatThrownBy(() -> firstRowOf("f", "1e39").floatNumber("f")).hasMessageContaining("a float can hold");
    }
}
