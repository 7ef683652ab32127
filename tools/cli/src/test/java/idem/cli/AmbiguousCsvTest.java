package idem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.Table;
import idem.bugs.OpenBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files from a spreadsheet that groups thousands with points, whose bytes are also those of a file of decimals. */
class AmbiguousCsvTest {
    @ParameterizedTest
    @ValueSource(strings = {"value\n250.000\n120.000\n", "zone;value\nnorth;250.000\nsouth;4.10\n"})
    @OpenBug(name = "csv-grouped-thousands-pass-for-decimals", symptom = "the amount")
    void anAmountIsReadWholeOrRefused(String text) {
        assertReadOrRefused(text, "250.000", 250_000);
    }

    /** Its spreadsheet writes decimal commas, and quotes them. */
    @Test
    @OpenBug(name = "csv-grouped-thousands-pass-for-decimals", symptom = "the amount")
    void soIsOneWithThreeDecimalsBetweenCommasBesideAColumnOfCodes() {
        assertReadOrRefused("zone,value\n4.10,\"1,250\"\n", "1,250", 1.25);
    }

    @Test
    @OpenBug(name = "csv-grouped-thousands-pass-for-decimals", symptom = "the amount")
    void andAThousandThere() {
        assertReadOrRefused("zone,value\n4.10,1.000\n", "1.000", 1000);
    }

    private static void assertReadOrRefused(String text, String cell, double amount) {
        try {
            double[] amounts =
                    Table.open(InputFile.of("t.csv", text.getBytes(UTF_8))).numbers("value");
            assertThat(amounts[0]).as("the amount").isEqualTo(amount);
        } catch (InvalidInputException refusal) {
            assertThat(refusal).hasMessageContaining(cell);
        }
    }
}
