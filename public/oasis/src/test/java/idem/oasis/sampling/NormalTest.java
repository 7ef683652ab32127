package idem.oasis.sampling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.apache.commons.numbers.gamma.Erfc;
import org.junit.jupiter.api.Test;

class NormalTest {
    private static double exact(double z) {
        return Erfc.value(-z / Math.sqrt(2)) / 2;
    }

    @Test
    void theTableOfProbabilitiesIsAsGoodAsTheFunction() {
        for (double z = -9; z < 9; z += 0.00137) {
            assertThat(Normal.probability(z)).isCloseTo(exact(z), within(1e-13));
        }
        assertThat(Normal.probability(Math.nextDown(8.0))).isCloseTo(1, within(1e-13));
    }

    @Test
    void aQuantileIsThatOfThePointOfTheGridBelow() {
        for (int point = 25_001; point < 974_000; point += 97) {
            assertThat(exact(Normal.quantile((point + 0.9) / 999_999))).isCloseTo(point / 999_999.0, within(1e-12));
        }
    }

    @Test
    void theTailsAreInterpolatedAndEnd() {
        assertThat(exact(Normal.quantile(0.0100005))).isCloseTo(0.0100005, within(1e-10));
        assertThat(exact(Normal.quantile(0.9899995))).isCloseTo(0.9899995, within(1e-10));
        assertThat(Normal.quantile(0)).isCloseTo(-8.2221, within(1e-4));
        assertThat(Normal.quantile(1)).isCloseTo(8.2095, within(1e-4));
    }
}
