package idem.oasis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Vulnerability 1 is uniform damage, so an item of 1,000 loses 1,000 times its random number. Vulnerabilities 2 and 3 take
 * a half and three quarters at intensity 1. The random numbers here are NumPy's and SciPy's, from the seeds that Oasis
 * documents, and those of a Philox that was written apart from ours.
 */
class SamplingTest {
    private static final String ITEMS = "item_id,coverage_id,areaperil_id,vulnerability_id,group_id ";
    private static final String CORRELATIONS =
            "item_id,peril_correlation_group,damage_correlation_value,hazard_group_id,hazard_correlation_value,source_item_id ";

    private final OasisFolder folder = new OasisFolder();
    private final Map<List<Integer>, Float> losses = new HashMap<>();

    SamplingTest() {
        folder.table("static/damage_bin_dict", """
                bin_index,bin_from,bin_to,interpolation,damage_type
                1,0,0,0,1 2,0,1,0.5,1 3,0.5,0.5,0.5,1 4,0.75,0.75,0.75,1 5,0,1,0.625,1 6,300,300,300,2 7,73,73,73,3""");
        folder.table("static/vulnerability", """
                vulnerability_id,intensity_bin_id,damage_bin_id,probability
                1,1,2,1 2,1,3,1 2,2,4,1 3,1,4,1 4,1,5,1 5,1,6,1 6,1,7,1""");
        folder.table(
                "static/footprint",
                "event_id,areaperil_id,intensity_bin_id,probability 7,10,1,1 7,11,1,0.5 7,11,2,0.5");
        folder.table("input/events", "event_id 7");
        folder.table("input/coverages", "coverage_id,tiv 1,1000 2,1000");
        folder.table("input/items", ITEMS + "1,1,10,1,12345");
        folder.table("input/correlations", CORRELATIONS + "1,3,0.25,99,0,0");
    }

    /**
     * Samples 29 and 30 are on either side of the end of the first columns that are worked out together. The correlated
     * numbers here are exact, and Oasis's grid of quantiles moves them by up to 10⁻⁵.
     */
    @ParameterizedTest
    @CsvSource({
        "0, 1, 120.3931, 316.3773, 446.2550, 157.5787, 945.8918",
        "1, 1, 971.9902, 142.0906, 888.8436, 821.0605, 251.3527",
        "2, 1, 732.5797,  33.1890, 826.9004, 536.9969, 364.3835",
        "0, 0, 318.3466, 594.0370, 358.2062, 302.3086, 949.7642",
        "1, 0, 861.7087,  74.8520, 747.3234, 848.8485, 328.5949",
        "2, 0, 707.4926, 196.4446, 894.9841, 522.2357, 514.7340"
    })
    void eachGeneratorDrawsItsNumbers(int generator, int uncorrelated, float a, float b, float c, float d, float e)
            throws Exception {
        run("samples,40 random_generator," + generator + " ignore_correlation," + uncorrelated);
        assertThat(of(1, 1, 2, 29, 30, 40))
                .containsExactly(new float[] {a, b, c, d, e}, within(uncorrelated == 1 ? 2e-4f : 0.01f));
    }

    /** The hazard's numbers are 0.27, 0.88, 0.67, 0.35, 0.20 and 0.65, and above a half is the second intensity. */
    @Test
    void theIntensityIsDrawnBeforeTheDamage() throws Exception {
        folder.table("input/items", ITEMS + "1,1,11,2,12345");
        run("samples,6 random_generator,0");
        assertThat(of(1, 1, 2, 3, 4, 5, 6)).containsExactly(500, 750, 750, 500, 500, 750);
        assertThat(of(1, -1, -2, -3, -4, -5)).containsExactly(625, 125, 1000, 1, 750);
    }

    /** The damage's numbers are 0.12 and 0.32. */
    @Test
    void orIsFoldedIntoIt() throws Exception {
        folder.table("input/items", ITEMS + "1,1,11,2,12345");
        run("samples,2 random_generator,0 ignore_correlation,1 effective_damageability,1");
        assertThat(of(1, 1, 2)).containsExactly(500, 500);
    }

    /** A density of 0.25 + 1.5 t has the mean 0.625, and its integral 0.25 t + 0.75 t² is 0.1203931 at t = 0.267271. */
    @Test
    void aBinWhoseMeanIsOffCentreSlopes() throws Exception {
        folder.table("input/items", ITEMS + "1,1,10,4,12345");
        run("samples,1 random_generator,0 ignore_correlation,1");
        assertThat(of(1, 1)).containsExactly(new float[] {267.271f}, within(2e-3f));
    }

    /** The perils alone would take 500 and 750. One after the other they would take 875. */
    @ParameterizedTest
    @CsvSource({"0, 500, 750", "1, 400, 600", "2, 0, 750", "3, 350, 525"})
    void aCoveragesPerilsAreCombinedByTheRule(int rule, float first, float second) throws Exception {
        twoItems("1,1,10,2,5 2,1,10,3,5", 0);
        run("samples,1 gul_alloc_rule," + rule);
        assertThat(of(1, -1, 1)).containsExactly(first, first);
        assertThat(of(2, -1, 1)).containsExactly(second, second);
    }

    @Test
    void perilsShareTheExposedValueEvenIfTheirLossesAreLeftAlone() throws Exception {
        twoItems("1,1,10,2,5 2,1,10,3,5", 0);
        run("gul_alloc_rule,0");
        assertThat(of(1, -3)).containsExactly(500);
    }

    @Test
    void multiplyingDoesNotCapOnePerilsAmount() throws Exception {
        folder.table("input/coverages", "coverage_id,tiv 1,200");
        folder.table("input/items", ITEMS + "1,1,10,5,5");
        run("gul_alloc_rule,3");
        assertThat(of(1, -1)).containsExactly(300);
    }

    @Test
    void onlyTheFirstBinCountsAsNoLoss() throws Exception {
        folder.addRow("static/damage_bin_dict.csv", "8,0,0.1,0,1");
        folder.addRow("static/vulnerability.csv", "7,1,1,0.25\n7,1,8,0.75");
        folder.table("input/items", ITEMS + "1,1,10,7,5");
        run("");
        assertThat(of(1, -4)).containsExactly(0.75f);
    }

    @Test
    void damageCanBeAnAmountOrDaysOfAYear() throws Exception {
        twoItems("1,1,10,5,5 2,2,10,6,5", 0);
        run("samples,1");
        assertThat(of(1, -1, 1)).containsExactly(300, 300);
        assertThat(of(2, -1, 1)).containsExactly(200, 200);
    }

    @Test
    void aBlendIsWeightedByItsCell() throws Exception {
        folder.table("static/aggregate_vulnerability", "aggregate_vulnerability_id,vulnerability_id 100,2 100,3");
        folder.table("static/weights", "areaperil_id,vulnerability_id,weight 10,2,30 10,3,10 11,2,1");
        folder.table("input/items", ITEMS + "1,1,10,100,5");
        run("samples,4 ignore_correlation,1");
        assertThat(of(1, -1)).containsExactly(562.5f);
        assertThat(of(1, 1, 2, 3, 4)).containsExactlyInAnyOrder(500, 500, 500, 750);
    }

    /** The source, which comes second, loses 750 in samples 2 and 3. Only then does the dependent lose anything. */
    @Test
    void aDependentCoverageFollowsItsSourcesBinInEachSample() throws Exception {
        folder.table(
                "static/conditional_vulnerability",
                "vulnerability_id,source_damage_bin,damage_bin,probability 50,4,3,1");
        twoItems("1,1,11,50,5 2,2,11,2,6", 2);
        run("samples,4 random_generator,0");
        assertThat(of(1, -1, 1, 2, 3, 4)).containsExactly(250, 0, 500, 500, 0);
    }

    @Test
    void aSourceForAnItemThatFollowsTheHazardIsRefused() {
        twoItems("1,1,10,2,5 2,2,10,2,6", 2);
        folder.assertRefused("input/correlations.csv: item_id 1 must have a source_item_id if, and only if");
    }

    private void twoItems(String rows, int sourceOfFirst) {
        folder.table("input/items", ITEMS + rows);
        folder.table("input/correlations", CORRELATIONS + "1,0,0,99,0," + sourceOfFirst + " 2,0,0,99,0,0");
    }

    private void run(String settings) throws Exception {
        folder.table("settings", "key,value " + settings);
        ByteBuffer stream = ByteBuffer.wrap(folder.run().bytes("gul.bin")).order(ByteOrder.LITTLE_ENDIAN);
        assertThat(stream.getInt()).isEqualTo(0x02000001);
        stream.getInt();
        while (stream.hasRemaining()) {
            assertThat(stream.getInt()).isEqualTo(7);
            int item = stream.getInt();
            int sample;
            do {
                sample = stream.getInt();
                losses.put(List.of(item, sample), stream.getFloat());
            } while (sample != 0);
        }
    }

    private float[] of(int item, int... samples) {
        float[] found = new float[samples.length];
        for (int i = 0; i < found.length; i++) {
            found[i] = Objects.requireNonNull(losses.get(List.of(item, samples[i])), Arrays.toString(samples));
        }
        return found;
    }
}
