package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import idem.api.Csv;
import idem.api.Input;
import idem.oasis.Oasis;
import idem.verifier.FolderInput;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.outcome.Outcome;
import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OasisTest {
    private final Map<String, String> files = new HashMap<>();

    /**
     * Intensity 1 destroys a quarter and intensity 2 three quarters. Event 1 costs items 1 and 3 250 and 500. Event 5 has
     * either intensity, and costs item 2 500. Event 130 costs item 3 1,500, and items 1 and 2 750 each, which their
     * shared coverage caps at 500 each. So the top node is fed 650, 500 and 2,400.
     */
    OasisTest() {
        table("settings", "key,value years,4");
        table(
                "model/events",
                IntStream.rangeClosed(1, 130)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(" ", "event_id ", "")));
        table("model/occurrence", "event_id,period_no 1,1 130,1 5,2 1,3 999,4");
        table("model/returnperiods", "return_period 10 4 3");
        table("model/damage_bin_dict", "bin_index,ignored,interpolation 1,x,0 2,x,0.5 3,x,1");
        table(
                "model/vulnerability",
                "vulnerability_id,intensity_bin_id,damage_bin_id,probability 7,1,1,0.5 7,1,2,0.5 7,2,2,0.5 7,2,3,0.5");
        table(
                "model/footprint",
                "event_id,areaperil_id,intensity_bin_id,probability 130,10,2,1 130,11,2,1 1,10,1,1 5,11,1,0.5 5,11,2,0.5 6,12,2,1");
        table("portfolio/coverages", "coverage_id,tiv 1,1000 2,2000");
        table("portfolio/items", "item_id,coverage_id,areaperil_id,vulnerability_id 1,1,10,7 3,2,10,7 2,1,11,7");
        table("portfolio/fm_programme", "from_agg_id,level_id,to_agg_id 1,1,1 2,1,2 3,1,2 1,2,1 2,2,1");
        table("portfolio/fm_policytc", "level_id,agg_id,layer_id,profile_id 1,1,1,2 1,2,1,1 2,1,1,3 2,1,2,4");
        table(
                "portfolio/fm_profile",
                "profile_id,calcrule_id,deductible1,attachment1,limit1,share1 1,100,9,9,9,9 2,12,100,9,9,9 3,2,50,500,1000,0.5 4,12,2000,0,0,0");
    }

    private void table(String name, String rows) {
        files.put(name + ".csv", rows.replace(' ', '\n'));
    }

    private static Input run(Input input) throws Exception {
        Map<String, byte[]> results = new ConcurrentHashMap<>();
        Outcome outcome = Reference.run(Verifier.check(ProgramSource.ofClass(Oasis.class), input), results::put);
        assertThat(outcome.report()).isEmpty();
        assertThat(results).hasSize(6);
        return new MemoryInput(results);
    }

    private static String rows(Input results, String name) {
        return new String(results.bytes(name + ".csv"), UTF_8)
                .replaceAll("\\.0+\\b|(?<=\\.5)0+", "")
                .strip()
                .replace('\n', ' ');
    }

    @Test
    void aCaseWorkedByHand() throws Exception {
        Input results = run(MemoryInput.ofText(files));
        assertThat(rows(results, "gul_elt")).isEqualTo("EventId,Loss 1,750 5,500 130,2500");
        assertThat(rows(results, "gul_aal")).isEqualTo("MeanLoss,SDLoss 1125,1450.574599");
        assertThat(rows(results, "gul_ept"))
                .isEqualTo(
                        "EPType,ReturnPeriod,Loss 1,4,2500 1,3,1625 2,4,2500 2,3,2062.5 3,4,3250 3,3,2000 4,4,3250 4,3,2625");
        assertThat(rows(results, "il_elt")).isEqualTo("EventId,Loss 1,50 130,900");
        assertThat(rows(results, "il_aal")).isEqualTo("MeanLoss,SDLoss 250,467.261526");
        assertThat(rows(results, "il_ept"))
                .isEqualTo(
                        "EPType,ReturnPeriod,Loss 1,4,900 1,3,475 2,4,900 2,3,687.5 3,4,950 3,3,500 4,4,950 4,3,725");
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
        assertThatThrownBy(() -> run(MemoryInput.ofText(files))).hasMessageStartingWith(file + ": has no rows");
    }

    /** Coverage 1 is now worth 3,000, so event 1 costs item 1 750, event 5 item 2 1,500, and event 130 both 3,000. */
    @Test
    void aCoverageLosesAsMuchAsAllItsBuildings() throws Exception {
        table("portfolio/coverage_buildings", "coverage_id,n_building 1,3 2,1");
        assertThat(rows(run(MemoryInput.ofText(files)), "gul_elt")).isEqualTo("EventId,Loss 1,1250 5,1500 130,4500");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,-3 2,1    | :2: n_building must be positive
            1,3 2,1 1,3 | :4: coverage_id must be unique
            1,3 2,1 3,1 | :4: coverage_id must be in coverages.csv
            1,3         | : has no row with coverage_id 2
            """)
    void buildingCountsThatCannotBeAppliedAreRefused(String rows, String message) {
        table("portfolio/coverage_buildings", "coverage_id,n_building " + rows);
        assertThatThrownBy(() -> run(MemoryInput.ofText(files)))
                .hasMessageContaining("coverage_buildings.csv" + message);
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
        files.put(file, "");
        assertThatThrownBy(() -> run(MemoryInput.ofText(files))).hasMessageStartingWith(file + ": ");
    }

    @ParameterizedTest
    @CsvSource({"README.md", "model/footprint.bin", "portfolio/correlations.csv", "portfolio/expected/il_elt.csv"})
    void aHarmlessFileChangesNothing(String file) throws Exception {
        files.put(file, "");
        assertThat(rows(run(MemoryInput.ofText(files)), "il_aal")).isEqualTo("MeanLoss,SDLoss 250,467.261526");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            portfolio/fm_profile.csv   | 5,14,0,0,0,0 | :6: calcrule_id must be a calculation rule
            portfolio/fm_programme.csv | 3,2,1        | :7: from_agg_id 3 is not a to_agg_id of level 1
            portfolio/fm_policytc.csv  | 1,1,2,8      | :6: profile_id must be in fm_profile.csv
            portfolio/items.csv        | 3,1,10,7     | :5: item_id must be unique
            portfolio/items.csv        | 4,1,10,8     | :5: vulnerability_id must be in vulnerability.csv
            model/occurrence.csv       | 1,5          | :7: period_no must be at most 4
            portfolio/fm_policytc.csv  | 1,1,2,1      | :6: layer_id must be 1 below the top level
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
        files.merge(file, "\n" + row, String::concat);
        assertThatThrownBy(() -> run(MemoryInput.ofText(files))).hasMessageContaining(file + message);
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
        files.put(file, files.get(file).replace("\n" + row, ""));
        assertThatThrownBy(() -> run(MemoryInput.ofText(files))).hasMessageContaining(file + message);
    }

    @Test
    void itemsWithoutAnyProgrammeAreRefused() {
        keepOnlyHeaders("portfolio/fm_programme.csv", "portfolio/fm_policytc.csv");
        assertThatThrownBy(() -> run(MemoryInput.ofText(files))).hasMessageContaining("fm_programme.csv: has no rows");
    }

    @Test
    void termsWithoutAnyLinksAreRefused() {
        table("portfolio/fm_programme", "from_agg_id,level_id,to_agg_id");
        assertThatThrownBy(() -> run(MemoryInput.ofText(files))).hasMessageContaining("fm_policytc.csv:2: agg_id");
    }

    @ParameterizedTest
    @CsvSource({"1, 2, damage_type", "1, 3, damage_type", "5000, 0, bin_to"})
    void damageThatIsNotARatioIsRefused(int upTo, int type, String column) {
        table(
                "model/damage_bin_dict",
                "bin_index,bin_to,interpolation,damage_type 1,0,0,1 2,1,0.5,0 3," + upTo + ",1," + type);
        assertThatThrownBy(() -> run(MemoryInput.ofText(files)))
                .hasMessageContaining("damage_bin_dict.csv:4: " + column + " must be");
    }

    @ParameterizedTest
    @CsvSource({"model/periods.csv", "model/lossfactors.bin", "portfolio/item_adjustments.csv.gz"})
    void aTableThatWouldChangeTheLossesIsNotPassedOver(String file) {
        files.put(file, "");
        assertThatThrownBy(() -> run(MemoryInput.ofText(files))).hasMessageStartingWith(file + ": would change");
    }

    @Test
    void zippingEveryTableChangesNothing() throws Exception {
        Map<String, byte[]> zipped = new HashMap<>();
        for (Map.Entry<String, String> file : files.entrySet()) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
                out.write(file.getValue().getBytes(UTF_8));
            }
            zipped.put(file.getKey() + ".gz", bytes.toByteArray());
        }
        assertThat(rows(run(new MemoryInput(zipped)), "il_aal")).isEqualTo("MeanLoss,SDLoss 250,467.261526");
    }

    /** The folder holds {@code model/}, {@code portfolio/} and Oasis's own analytical rows in {@code portfolio/expected/}. */
    @Test
    // Compares with Oasis's own published tables. It is off since those are not in the project; name their folder
    // after a change to the example. See journal/oasis-in-batches.md.
    @EnabledIfEnvironmentVariable(named = "IDEM_PIWIND", matches = ".+")
    void piWindMatchesWhatOasisPublished() throws Exception {
        Input folder = new FolderInput(Path.of(System.getenv("IDEM_PIWIND")));
        Input results = run(folder);
        for (String file : results.files()) {
            Map<String, Double> actual = amounts(Csv.open(results, file));
            Map<String, Double> expected = amounts(Csv.open(folder, "portfolio/expected/" + file));
            assertThat(expected).isNotEmpty().containsKeys(actual.keySet().toArray(String[]::new));
            expected.forEach((key, amount) -> assertThat(actual.getOrDefault(key, 0.0))
                    .as(file + " " + key)
                    .isCloseTo(amount, within(0.01 + 1e-6 * amount)));
        }
    }

    private static Map<String, Double> amounts(Csv table) {
        Map<String, Double> amounts = new HashMap<>();
        while (table.next()) {
            String key = table.columns().stream()
                    .filter(List.of("EventId", "EPType", "ReturnPeriod")::contains)
                    .map(column -> column + " " + table.number(column) + " ")
                    .collect(Collectors.joining());
            table.columns().stream()
                    .filter(column -> column.endsWith("Loss"))
                    .forEach(column -> amounts.put(key + column, table.number(column)));
        }
        return amounts;
    }

    private void keepOnlyHeaders(String... emptied) {
        for (String file : emptied) {
            files.put(file, files.get(file).lines().findFirst().orElseThrow());
        }
    }
}
