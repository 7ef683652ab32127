package idem.oasis;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each expected loss is worked out from the terms in the comment above it. Every item is worth 2,000. */
class FinancialModuleTest {
    private static final String LINKS = "from_agg_id,level_id,to_agg_id ";
    private static final String POLICIES = "level_id,agg_id,layer_id,profile_id ";
    private static final String OUTPUTS = "output,agg_id,layer_id ";
    private static final String STEPS =
            "profile_id,calcrule_id,deductible1,limit1,step_id,trigger_start,trigger_end,payout_start,limit2,scale1,scale2 ";

    /** A rule and its columns, and then what it pays of 1,000. A column that a rule doesn't use is 9. */
    private static final List<String> PLAIN_RULES = List.of(
            "1,100,9,9,9,800,9,9,9=800",
            "1,300,9,9,9,800,9,9,9=700",
            "2,100,9,9,200,600,0.5,9,9=300",
            "2,100,9,9,500,600,0.5,9,9=200",
            "3,900,9,9,9,950,9,9,9=950",
            "3,1001,9,9,9,950,9,9,9=0",
            "4,0.125,9,9,9,900,9,9,9=750",
            "5,0.125,9,9,9,0.75,9,9,9=750",
            "5,0.5,9,9,9,0.75,9,9,9=500",
            "6,0.25,9,9,9,9,9,9,9=500",
            "9,0.25,9,9,9,900,9,9,9=775",
            "12,1200,9,9,9,9,9,9,9=0",
            "14,9,9,9,9,400,9,9,9=400",
            "15,100,9,9,9,0.5,9,9,9=500",
            "16,0.25,9,9,9,9,9,9,9=750",
            "17,0.25,9,9,100,700,0.5,9,9=325",
            "18,0.25,9,9,100,700,0.5,9,9=200",
            "20,999,9,9,9,9,9,9,9=0",
            "20,1500,9,9,9,9,9,9,9=1000",
            "22,9,9,9,9,400,0.5,0.5,0.25=50",
            "23,9,9,9,9,800,9,0.5,0.25=100",
            "24,9,9,9,300,400,0.5,0.5,0.25=25",
            "25,9,9,9,9,9,0.5,0.5,0.5=125",
            "33,0.25,9,9,9,700,9,9,9=700",
            "34,100,9,9,100,9,0.5,9,9=400",
            "39,900,9,9,9,9,9,9,9=1000",
            "40,300,9,9,9,800,9,9,9=700",
            "41,0,9,9,9,800,9,9,9=800",
            "100,9,9,9,9,9,9,9,9=1000");

    private static final List<String> BOUNDED_RULES = List.of(
            "7,10,50,200,9,990,9,9,9=950",
            "7,500,50,200,9,700,9,9,9=700",
            "8,100,50,9,9,990,9,9,9=900",
            "10,500,9,200,9,9,9,9,9=800",
            "11,10,50,9,9,9,9,9,9=950",
            "13,500,50,200,9,9,9,9,9=800",
            "19,0.5,50,0,9,9,9,9,9=500",
            "26,0.125,200,300,9,900,9,9,9=800",
            "35,0.5,0,100,9,0.875,9,9,9=875",
            "36,10,300,0,9,0.875,9,9,9=700",
            "112,100,9,9,9,9,0.5,9,9=450",
            "200,9,9,9,9,9,0.25,9,9=250");

    private final OasisFolder folder = new OasisFolder();

    @Test
    void eachRulePaysWhatItsTermsSay() throws Exception {
        assertPayments(OasisFolder.PROFILES, PLAIN_RULES);
    }

    /** One bounded deductible makes the whole programme keep balances, so the plain rules are tried that way too. */
    @Test
    void soDoThoseThatBoundADeductible() throws Exception {
        assertPayments(
                OasisFolder.PROFILES,
                Stream.concat(PLAIN_RULES.stream(), BOUNDED_RULES.stream()).toList());
    }

    /** The loss is half the value. A trigger takes in its start, but not its end. */
    @Test
    void aStepPaysOnlyInItsRange() throws Exception {
        assertPayments(
                STEPS,
                List.of(
                        "27,100,300,1,0.5,1,0.25,0,0,0=300",
                        "27,100,300,1,0.25,0.5,0.25,0,0,0=0",
                        "28,100,0,1,0,1,0.5,50,0.25,0.5=562.5",
                        "29,100,0,1,0,1,0.25,0,0,0=400",
                        "30,0,800,1,0,1,0.25,0,0,0=200",
                        "31,0,0,1,0,1,77,0,0,0=77",
                        "37,0,450,1,0,1,0.5,0,0,0=450"));
    }

    /** A tenth, three tenths and all of the value: the first step pays 100, and the second all the loss. */
    @Test
    void aProfilesStepsAreAllTried() throws Exception {
        losses(200, 600, 2000);
        programme("", "1,1,1 2,1,2 3,1,3", "1,1,1,1 1,2,1,1 1,3,1,1", "1,1,1 2,2,1 3,3,1", "");
        folder.table("input/fm_profile", """
                profile_id,calcrule_id,deductible1,limit1,step_id,trigger_start,trigger_end,payout_start,limit2,scale1,scale2
                1,31,0,0,1,0.1,0.3,100,0,0,0 1,28,0,0,2,0.3,1,1,0,0,0""");
        assertThat(folder.run().rows("ils")).isEqualTo("1,1,100 1,2,600 1,3,2000");
    }

    /** A chain of levels above one loss of 1,000, and what OasisLMF pays. A rule's columns end with its limit. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            3,1000,0,0,0,5000                    | 0
            39,1000,0,0,0,0                      | 0
            103,1000,0,0,0,5000                  | 0
            16,0.7,0,0,0,0 39,300,0,0,0,0        | 0
            41,300,0,0,0,800                     | 800
            10,300,0,0,0,0                       | 1000
            36,300,0,200,0,1                     | 700
            40,250,0,0,0,5000 10,0,0,50,0,0      | 750
            40,250,0,0,0,5000 11,0,100,0,0,0     | 650
            41,0,0,0,0,800 11,0,100,0,0,0        | 700
            2,250,0,0,0,5000 10,0,0,50,0,0       | 750
            17,0.25,0,0,0,5000 10,0,0,50,0,0     | 750
            18,0.125,0,0,0,5000 10,0,0,50,0,0    | 750
            20,250,0,0,0,0 10,0,0,50,0,0         | 0
            34,250,0,0,0,0 10,0,0,50,0,0         | 750
            14,0,0,0,0,500 11,100,300,0,0,0      | 400
            15,600,0,0,0,0.5 10,0,0,50,0,0       | 600
            33,1,0,0,0,5000 10,0,0,50,0,0        | 0
            1,300,0,0,0,750 10,0,0,100,0,0 10,100,0,200,0,0 | 650
            """)
    void nestedTermsPayWhatOasisPays(String chain, int paid) throws Exception {
        String[] levels = chain.split(" ", -1);
        losses(1000);
        programme(
                "",
                rows(levels.length, n -> "1," + n + ",1"),
                rows(levels.length, n -> n + ",1,1," + n),
                "1,1,1",
                rows(levels.length, n -> n + "," + levels[n - 1] + ",1,0,0"));
        assertThat(folder.run().rows("ils")).isEqualTo(paid == 0 ? "" : "1,1," + paid);
    }

    /** The first step pays 100. The second adds a sum, replaces it by a part of the loss, or adds half of it. */
    @ParameterizedTest
    @CsvSource({"31, 200, 400", "28, 0.25, 375", "37, 0.25, 375", "28, 0, 150"})
    void aStepSeesWhatThoseBeforeItPay(int rule, String payout, int paid) throws Exception {
        steps("1,31,0,0,1,0.1,1,100,0,0,0 1," + rule + ",0,999,2,0.1,1," + payout + ",999,0,0.5");
        assertThat(folder.run().rows("ils")).isEqualTo("1,1," + paid);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,31,0,0,2,0,1,1,0,0,0 1,31,0,0,1,0,1,1,0,0,0                        | :3: step_id must be 1 only
            1,31,0,0,1,0,1,1,0,0,0 2,31,0,0,1,0,1,1,0,0,0 1,31,0,0,2,0,1,1,0,0,0 | :4: profile_id must be in the row after
            """)
    void stepsThatOasisWouldDropAreRefused(String rows, String message) {
        steps(rows);
        folder.assertRefused(message);
    }

    /** Profile 1 is a deductible, and profile 2 one across layers. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,1,1 2,1,2 1,2,1 2,2,1   | 1,1,1,1 1,1,2,1 1,2,1,1 1,2,2,1 2,1,1,2 | agg_id 1 of level 2 has terms across layers
            1,1,1 2,1,1 1,2,1 1,3,1   | 1,1,1,1 1,1,2,1 2,1,1,2 3,1,1,1 3,1,2,1 | agg_id 1 of level 2 has terms across layers
            1,1,1 2,1,1 -1,2,1 -2,2,1 | 1,1,1,1 2,1,1,1 2,1,2,1                 | agg_id 1 of level 2 has layers above items
            """)
    void aShapeThatOasisTakesOtherwiseIsRefused(String links, String policies, String message) {
        losses(1000, 500);
        programme("", links, policies, "1,1,1 2,1,2 3,2,1 4,2,2", deductibles(100) + " 2,112,100,0,0,0,0,1,0,0");
        folder.assertRefused(message);
    }

    @Test
    void soIsAStepThatOasisPaysWithoutALoss() {
        steps("1,12,1000,0,0,0,0,0,0,0,0 2,31,0,0,1,0,1,77,0,0,0");
        folder.addRow("input/fm_programme.csv", "1,2,1");
        folder.addRow("input/fm_policytc.csv", "2,1,1,2");
        folder.assertRefused("agg_id 1 of level 2 has a step with trigger_start 0 above a deductible");
    }

    /** A shared deductible of 160 leaves 400 and 240, of which the items' own deductibles take 50 and all. */
    @Test
    void itemsCanBeGroupedAnewAboveTheirNode() throws Exception {
        losses(500, 300);
        programme("", "1,1,1 2,1,1 -1,2,1 -2,2,2", "1,1,1,1 2,1,1,2 2,2,1,3", "1,1,1 2,2,1", deductibles(160, 50, 300));
        assertThat(folder.run().rows("ils")).isEqualTo("1,1,350");
    }

    /** The first item's deductible leaves 200 and 400, of which the second level's leaves 300. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"1 | 1,1,180 1,2,120", "2 | 1,1,100 1,2,200"})
    void aLossGoesBackByTheAllocationRule(int rule, String losses) throws Exception {
        losses(600, 400);
        folder.table("settings", "key,value il_alloc_rule," + rule);
        programme("", "1,1,1 2,1,2 1,2,1 2,2,1", "1,1,1,1 1,2,1,2 2,1,1,3", "1,1,1 2,2,1", deductibles(400, 0, 300));
        assertThat(folder.run().rows("ils")).isEqualTo(losses);
    }

    /**
     * Each item has a deductible of 200, and the first also a limit of 850. A maximum of 100 would give 300 back, but the
     * first item has room for only 50, and the second for its 200. Oasis shares those 1,350 as if each had got 150 back.
     */
    @Test
    void aMaximumDeductibleGivesBackOnlyTheRoomBelowAndMayShareItBeyondAnItemsLimit() throws Exception {
        losses(1000, 500);
        programme(
                "",
                "1,1,1 2,1,2 1,2,1 2,2,1",
                "1,1,1,1 1,2,1,2 2,1,1,3",
                "1,1,1 2,2,1",
                "1,1,200,0,0,0,850,0,0,0 2,12,200,0,0,0,0,0,0,0 3,10,0,0,100,0,0,0,0,0");
        assertThat(folder.run().rows("ils")).isEqualTo("1,1,916.07 1,2,433.93");
    }

    /** A deductible takes 100 and a limit 150 more, so only 50 of a minimum of 300 is left to take from the 750. */
    @Test
    void aMinimumDeductibleFirstTakesWhatALimitHasCutOff() throws Exception {
        losses(1000);
        programme("", "1,1,1 1,2,1", "1,1,1,1 2,1,1,2", "1,1,1", "1,1,100,0,0,0,750,0,0,0 2,11,0,300,0,0,0,0,0,0");
        assertThat(folder.run().rows("ils")).isEqualTo("1,1,700");
    }

    /** The layers' deductibles leave 900 and 700, and their limits 500 and 700. */
    @Test
    void layersStayApartFromTheLevelAtWhichTheyBegin() throws Exception {
        losses(1000);
        programme(
                "",
                "1,1,1 1,2,1",
                "1,1,1,1 1,1,2,2 2,1,1,3 2,1,2,4",
                "1,1,1 2,1,2 3,1,3",
                deductibles(100, 300) + " 3,14,0,0,0,0,500,0,0,0 4,14,0,0,0,0,800,0,0,0");
        assertThat(folder.run().rows("ils")).isEqualTo("1,1,500 1,2,700");
    }

    /** After a deductible of 100 the layers pay 600 and 300. The account's minimum of 400 takes 300 more from their sum. */
    @Test
    void anAccountsTermsCountTheDeductibleBelowItsLayersOnce() throws Exception {
        losses(1000);
        programme(
                "",
                "1,1,1 1,2,1 1,3,1",
                "1,1,1,1 2,1,1,2 2,1,2,3 3,1,1,4",
                "1,1,1 2,1,2",
                deductibles(100) + " 2,2,0,0,0,0,600,1,0,0 3,2,0,0,0,600,900,1,0,0 4,111,0,400,0,0,0,1,0,0");
        assertThat(folder.run().rows("ils")).isEqualTo("1,1,400 1,2,200");
    }

    /**
     * Two quota shares of a quarter leave 500 of the 1,000, and a cover of everything above 100 then leaves 100. In the
     * other order 50 would be left. The second step takes the first's outputs by their ids.
     */
    @Test
    void eachStepOfReinsuranceTakesWhatTheOneBeforeLeft() throws Exception {
        reinsured();
        OasisFolder.Results results = folder.run();
        assertThat(results.rows("ils")).isEqualTo("1,11,600 1,12,400");
        assertThat(results.rows("rils")).isEqualTo("1,31,60 1,32,40");
    }

    @Test
    void trialsAreKeptApart() throws Exception {
        losses(0, 0);
        folder.table("input/guls", "event_id,item_id,loss,loss_factor_idx 1,1,300,0 1,1,500,1 1,2,500,1");
        programme("", "1,1,1 2,1,1", "1,1,1,1", "1,1,1 2,2,1", deductibles(200));
        assertThat(folder.run().rows("ils")).isEqualTo("1,1,100,0 1,1,400,1 1,2,400,1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            input/fm_profile.csv        | 2,32,0,0,0,0,0,0,0,0 | :3: calcrule_id must be a calculation rule
            input/fm_profile.csv        | 2,21,0,0,0,0,0,0,0,0 | :3: calcrule_id must be 13
            input/fm_profile.csv        | 2,140,0,0,0,0,0,0,0,0 | :3: calcrule_id must be a calculation rule
            input/fm_programme.csv      | -1,1,1               | :4: from_agg_id -1 is repeated in level 1
            input/fm_programme.csv      | -3,1,1               | :4: from_agg_id -3 is not the negative of an input's id
            input/fm_xref.csv           | 13,1,1               | :4: agg_id must be unique for its layer_id
            input/guls.csv              | 1,1,5                | :4: item_id must be unique for its event_id
            input/RI_2/fm_programme.csv | 11,1,1               | :4: from_agg_id 11 is not an output of the programme before
            """)
    void aBadRowIsRefusedWithItsLine(String file, String row, String message) {
        reinsured();
        folder.addRow(file, row);
        folder.assertRefused(file + message);
    }

    @Test
    void aStepOfReinsuranceThatIsLeftFromEarlierTablesIsRefused() throws Exception {
        reinsured();
        String net = folder.run().rows("rils");
        folder.text("input/ri_layers.json", "{\"1\": {}, \"2\": {}}");
        assertThat(folder.run().rows("rils")).isEqualTo(net);

        folder.text("input/ri_layers.json", "{\"1\": {}}");
        folder.assertRefused("input/ri_layers.json: does not list input/RI_2/");
    }

    @Test
    void anOptionInOasissOwnConfigurationIsNotPassedOver() {
        reinsured();
        folder.text("oasislmf.json", "{\"kernel_alloc_rule_il\": 1}");
        folder.assertRefused("oasislmf.json: kernel_alloc_rule_il is not read from this file");
    }

    @Test
    void aLayerWithoutAnOutputIsRefused() {
        reinsured();
        folder.addRow("input/fm_policytc.csv", "1,1,2,1");
        folder.assertRefused("input/fm_xref.csv: has no row with agg_id 1 and layer_id 2");
    }

    @Test
    void aGapInTheInuringOrderIsRefused() {
        reinsured();
        programme("RI_4/", "31,1,1 32,1,1", "1,1,1,1", "1,31,1 2,32,1", deductibles(0));
        folder.assertRefused("input/RI_4/fm_policytc.csv: might change the losses");
    }

    private void steps(String rows) {
        losses(1000);
        programme("", "1,1,1", "1,1,1,1", "1,1,1", "");
        folder.table("input/fm_profile", STEPS + rows);
    }

    private void reinsured() {
        losses(600, 400);
        programme("", "1,1,1 2,1,1", "1,1,1,1", "11,1,1 12,2,1", deductibles(0));
        programme("RI_1/", "11,1,1 12,1,1", "1,1,1,1 1,1,2,1", "21,11,2 22,12,2", "1,25,0,0,0,0,0,0.25,1,1");
        programme("RI_2/", "21,1,1 22,1,1", "1,1,1,1", "31,21,1 32,22,1", "1,24,0,0,0,100,9999,1,1,1");
    }

    private void assertPayments(String header, List<String> cases) throws Exception {
        int count = cases.size();
        losses(IntStream.generate(() -> 1000).limit(count).toArray());
        programme(
                "",
                rows(count, n -> n + ",1," + n),
                rows(count, n -> "1," + n + ",1," + n),
                rows(count, n -> n + "," + n + ",1"),
                "");
        folder.table(
                "input/fm_profile",
                header + rows(count, n -> n + "," + cases.get(n - 1).replaceAll("=.*", "")));
        String paid = rows(count, n -> "1," + n + "," + cases.get(n - 1).replaceAll(".*=", ""));
        assertThat(folder.run().rows("ils"))
                .isEqualTo((paid + " ").replaceAll("1,\\d+,0 ", "").strip());
    }

    private void losses(int... losses) {
        folder.table("input/coverages", "coverage_id,tiv " + rows(losses.length, n -> n + ",2000"));
        folder.table(
                "input/items",
                "item_id,coverage_id,areaperil_id,vulnerability_id " + rows(losses.length, n -> n + "," + n + ",1,1"));
        folder.table("input/guls", "event_id,item_id,loss " + rows(losses.length, n -> "1," + n + "," + losses[n - 1]));
    }

    private void programme(String step, String links, String policies, String outputs, String profiles) {
        folder.table("input/" + step + "fm_programme", LINKS + links);
        folder.table("input/" + step + "fm_policytc", POLICIES + policies);
        folder.table("input/" + step + "fm_xref", OUTPUTS + outputs);
        folder.table("input/" + step + "fm_profile", OasisFolder.PROFILES + profiles);
    }

    private static String deductibles(int... amounts) {
        return rows(amounts.length, n -> n + ",12," + amounts[n - 1] + ",0,0,0,0,0,0,0");
    }

    private static String rows(int count, IntFunction<String> row) {
        return IntStream.rangeClosed(1, count).mapToObj(row).collect(joining(" "));
    }
}
