package idem.oasis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MeanLossesTest {
    private final OasisFolder folder = new OasisFolder();

    /**
     * Intensity 1 destroys a quarter and intensity 2 three quarters. Event 1 costs items 1 and 3 250 and 500. Event 5 has
     * either intensity, and costs item 2 500. Event 130 costs item 3 1,500, and items 1 and 2 750 each, which their
     * shared coverage caps at 500 each. So the top node is fed 650, 500 and 2,400.
     */
    MeanLossesTest() {
        folder.table("settings", "key,value years,4");
        folder.table(
                "model/events",
                IntStream.rangeClosed(1, 130)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(" ", "event_id ", "")));
        folder.table("model/occurrence", "event_id,period_no 1,1 130,1 5,2 1,3 999,4");
        folder.table("model/returnperiods", "return_period 10 4 3");
        folder.table("model/damage_bin_dict", "bin_index,ignored,interpolation 1,x,0 2,x,0.5 3,x,1");
        folder.table(
                "model/vulnerability",
                "vulnerability_id,intensity_bin_id,damage_bin_id,probability 7,1,1,0.5 7,1,2,0.5 7,2,2,0.5 7,2,3,0.5");
        folder.table(
                "model/footprint",
                "event_id,areaperil_id,intensity_bin_id,probability 130,10,2,1 130,11,2,1 1,10,1,1 5,11,1,0.5 5,11,2,0.5 6,12,2,1");
        folder.table("portfolio/coverages", "coverage_id,tiv 1,1000 2,2000");
        folder.table("portfolio/items", "item_id,coverage_id,areaperil_id,vulnerability_id 1,1,10,7 3,2,10,7 2,1,11,7");
        folder.table("portfolio/fm_programme", "from_agg_id,level_id,to_agg_id 1,1,1 2,1,2 3,1,2 1,2,1 2,2,1");
        folder.table("portfolio/fm_policytc", "level_id,agg_id,layer_id,profile_id 1,1,1,2 1,2,1,1 2,1,1,3 2,1,2,4");
        folder.table(
                "portfolio/fm_profile",
                "profile_id,calcrule_id,deductible1,attachment1,limit1,share1 1,100,9,9,9,9 2,12,100,9,9,9 3,2,50,500,1000,0.5 4,12,2000,0,0,0");
    }

    @Test
    void aCaseWorkedByHand() throws Exception {
        OasisFolder.Results results = folder.run();
        assertThat(results.rows("gul_elt")).isEqualTo("1,750 5,500 130,2500");
        assertThat(results.rows("gul_aal")).isEqualTo("1125,1450.574599");
        assertThat(results.rows("gul_ept"))
                .isEqualTo("1,4,2500 1,3,1625 2,4,2500 2,3,2062.5 3,4,3250 3,3,2000 4,4,3250 4,3,2625");
        assertThat(results.rows("il_elt")).isEqualTo("1,50 130,900");
        assertThat(results.rows("il_aal")).isEqualTo("250,467.261526");
        assertThat(results.rows("il_ept"))
                .isEqualTo("1,4,900 1,3,475 2,4,900 2,3,687.5 3,4,950 3,3,500 4,4,950 4,3,725");
    }

    @ParameterizedTest
    @CsvSource({
        "model/events.csv",
        "model/occurrence.csv",
        "model/footprint.csv",
        "model/vulnerability.csv",
        "model/damage_bin_dict.csv",
        "portfolio/coverages.csv",
        "portfolio/items.csv"
    })
    void aTableWithOnlyItsHeaderIsRefused(String file) {
        keepOnlyHeaders(file);
        folder.assertRefused(file + ": has no rows");
    }

    /** Coverage 1 is now worth 3,000, so event 1 costs item 1 750, event 5 item 2 1,500, and event 130 both 3,000. */
    @Test
    void aCoverageLosesAsMuchAsAllItsBuildings() throws Exception {
        folder.table("portfolio/coverage_buildings", "coverage_id,n_building 1,3 2,1");
        assertThat(folder.run().rows("gul_elt")).isEqualTo("1,1250 5,1500 130,4500");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,-3 2,1    | :2: n_building must be positive
            1,3 2,1 1,3 | :4: coverage_id must be unique
            1,3 2,1 3,1 | :4: coverage_id must be in coverages.csv
            1,3         | : has no row with coverage_id 2
            """)
    void buildingCountsThatCannotBeAppliedAreRefused(String rows, String message) {
        folder.table("portfolio/coverage_buildings", "coverage_id,n_building " + rows);
        folder.assertRefused("coverage_buildings.csv" + message);
    }

    @ParameterizedTest
    @CsvSource({
        "model/footprint_2.csv",
        "model/footprint.csv.gz",
        "model/more/footprint.csv",
        "model/next_years_table.parquet",
        "portfolio/coverage_buildings.bin"
    })
    void aTableThatIsNotKnownToBeHarmlessIsRefused(String file) {
        folder.text(file, "");
        folder.assertRefused(file + ": ");
    }

    @ParameterizedTest
    @CsvSource({"README.md", "model/footprint.bin", "portfolio/correlations.csv", "portfolio/expected/il_elt.csv"})
    void aHarmlessFileChangesNothing(String file) throws Exception {
        folder.text(file, "");
        assertThat(folder.run().rows("il_aal")).isEqualTo("250,467.261526");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            portfolio/fm_profile.csv   | 5,32,0,0,0,0 | :6: calcrule_id must be a calculation rule
            portfolio/fm_programme.csv | 3,2,1        | :7: from_agg_id 3 is not a to_agg_id of level 1
            portfolio/fm_policytc.csv  | 1,1,2,8      | :6: profile_id must be in fm_profile.csv
            portfolio/items.csv        | 3,1,10,7     | :5: item_id must be unique
            portfolio/items.csv        | 4,1,10,8     | :5: vulnerability_id must be in vulnerability.csv
            model/occurrence.csv       | 1,5          | :7: period_no must be at most 4
            portfolio/fm_policytc.csv  | 1,1,3,1      | : level 1 has no row with agg_id 1 and layer_id 2
            portfolio/fm_policytc.csv  | 1,3,1,1      | :6: agg_id must be a to_agg_id
            portfolio/fm_policytc.csv  | 2,1,4,1      | : level 2 has no row with agg_id 1 and layer_id 3
            portfolio/fm_programme.csv | 2,2,1        | :7: from_agg_id 2 is repeated
            portfolio/fm_programme.csv | 1,1,2        | :7: from_agg_id 1 is repeated
            portfolio/fm_profile.csv   | 5,2,0,0,9,50 | :6: share1 must be from 0 to 1
            portfolio/coverages.csv    | 3,1e308      | :4: tiv must be from 0
            model/damage_bin_dict.csv  | 4,x,5000     | :5: interpolation must be from 0 to 1
            model/footprint.csv        | 1,10,1,1     | :8: intensity_bin_id must be unique
            model/footprint.csv        | 1,10,2,1     | :4: probability must add up to 1
            model/vulnerability.csv    | 7,1,2,0.5    | :6: damage_bin_id must be unique
            model/vulnerability.csv    | 7,1,3,0.5    | :2: probability must add up to 1
            """)
    void aBadRowIsRefusedWithItsLine(String file, String row, String message) {
        folder.addRow(file, row);
        folder.assertRefused(file + message);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            portfolio/fm_policytc.csv  | 1,2,1,1    | : level 1 has no row with agg_id 2 and layer_id 1
            portfolio/fm_policytc.csv  | 2,1,1,3    | : level 2 has no row with agg_id 1 and layer_id 1
            portfolio/fm_programme.csv | 3,1,2      | : level 1 has no row with from_agg_id 3
            portfolio/fm_programme.csv | 2,2,1      | : level 2 has no row with from_agg_id 2
            model/footprint.csv        | 5,11,2,0.5 | :5: probability must add up to 1
            model/vulnerability.csv    | 7,2,3,0.5  | :4: probability must add up to 1
            """)
    void aMissingRowIsRefused(String file, String row, String message) {
        folder.text(file, folder.text(file).replace("\n" + row, ""));
        folder.assertRefused(file + message);
    }

    @Test
    void itemsWithoutAnyProgrammeAreRefused() {
        keepOnlyHeaders("portfolio/fm_programme.csv", "portfolio/fm_policytc.csv");
        folder.assertRefused("fm_programme.csv: has no rows");
    }

    @Test
    void termsWithoutAnyLinksAreRefused() {
        folder.table("portfolio/fm_programme", "from_agg_id,level_id,to_agg_id");
        folder.assertRefused("fm_policytc.csv:2: agg_id");
    }

    @ParameterizedTest
    @CsvSource({"model/periods.csv", "model/lossfactors.bin", "portfolio/item_adjustments.csv.gz"})
    void aTableThatWouldChangeTheLossesIsNotPassedOver(String file) {
        folder.text(file, "");
        folder.assertRefused(file + ": might change");
    }

    @Test
    void aRatioAboveOneIsRefused() {
        folder.table(
                "model/damage_bin_dict", "bin_index,bin_to,interpolation,damage_type 1,0,0,1 2,1,0.5,0 3,5000,1,1");
        folder.assertRefused("damage_bin_dict.csv:4: bin_to must be");
    }

    /** At intensity 1 each item loses 100, and at intensity 2 300. */
    @Test
    void damageThatIsAnAmountIsNotTakenForARatio() throws Exception {
        folder.table("model/damage_bin_dict", "bin_index,bin_to,interpolation 1,0,0 2,200,200 3,400,400");
        assertThat(folder.run().rows("gul_elt")).isEqualTo("1,200 5,200 130,900");
    }

    /** Layer 2 no longer has item 1's deductible of 100, so it pays 500 of event 130, where it paid 400. */
    @Test
    void layersBelowTheTopAreKeptApart() throws Exception {
        folder.addRow("portfolio/fm_policytc.csv", "1,1,2,1");
        assertThat(folder.run().rows("il_elt")).isEqualTo("1,50 130,1000");
    }

    @Test
    void aTableMayHaveATitleAndCapitals() throws Exception {
        String table = folder.text("portfolio/items.csv").toUpperCase(Locale.ROOT);
        folder.files.remove("portfolio/items.csv");
        folder.text("portfolio/ITEMS.CSV", "Items for 2027\n" + table);
        assertThat(folder.run().rows("il_aal")).isEqualTo("250,467.261526");
    }

    @Test
    void zippingEveryTableChangesNothing() throws Exception {
        for (String file : List.copyOf(folder.files.keySet())) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
                out.write(folder.files.remove(file));
            }
            folder.files.put(file + ".gz", bytes.toByteArray());
        }
        assertThat(folder.run().rows("il_aal")).isEqualTo("250,467.261526");
    }

    private void keepOnlyHeaders(String... emptied) {
        for (String file : emptied) {
            folder.text(file, folder.text(file).lines().findFirst().orElseThrow());
        }
    }
}
