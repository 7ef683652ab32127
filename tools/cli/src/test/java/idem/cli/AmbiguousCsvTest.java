package idem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.Table;
import idem.bugs.OpenBug;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files from a spreadsheet that groups thousands with points, whose bytes are also those of a file of decimals. */
class AmbiguousCsvTest {
    @ParameterizedTest
    @ValueSource(strings = {"value\n250.000\n120.000\n", "zone;value\nnorth;250.000\nsouth;4.10\n"})
    @OpenBug(name = "csv-grouped-thousands-pass-for-decimals", symptom = "the amount")
    void anAmountIsReadWholeOrRefused(String text) {
        try {
            double[] amounts =
                    Table.open(InputFile.of("t.csv", text.getBytes(UTF_8))).numbers("value");
            assertThat(amounts[0]).as("the amount").isEqualTo(250_000);
        } catch (InvalidInputException refusal) {
            assertThat(refusal).hasMessageContaining("250.000");
        }
    }
}
