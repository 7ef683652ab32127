package idem.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.Table;
import idem.bugs.OpenBug;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Files from a spreadsheet that groups thousands with points, whose bytes are also those of a file of decimals. */
class AmbiguousCsvTest {
    private static final String CLAIMS = "region;date;loss\nnorth;2027-01-02;250.000\nnorth;2027-01-03;120.000\n";

    private static final String LATE_COMMA = "rate,value\n" + "12,250.000\n".repeat(1_000) + "\"12,5\",250.000\n";

    @TempDir
    Path folder;

    @Test
    void anAmountIsReadWholeOrRefused() {
        assertReadOrRefused("value\n250.000\n120.000\n", "250.000", 250_000);
    }

    @Test
    @OpenBug(name = "csv-column-mixes-two-notations", symptom = "the amount")
    void soIsOneInAColumnThatAlsoHasACode() {
        assertReadOrRefused("zone;value\nnorth;250.000\nsouth;4.10\n", "250.000", 250_000);
    }

    @Test
    @OpenBug(name = "csv-thousands-between-commas", symptom = "the amount")
    void soIsOneBetweenCommas() {
        assertReadOrRefused("zone,value\nnorth,250.000\nsouth,120.000\n", "250.000", 250_000);
    }

    @Test
    @OpenBug(name = "csv-thousands-between-commas", symptom = "the amount")
    void andAThousandThere() {
        assertReadOrRefused("zone,value\n4.10,1.000\n", "1.000", 1_000);
    }

    @Test
    void soIsOneBetweenCommasIfOnlyALateRowShowsADecimalComma() {
        assertReadOrRefused(LATE_COMMA, "250.000", 250_000);
        assertReadOrRefused(
                () -> Table.open(Table.splits(fileOf(LATE_COMMA), 8_000).getLast()), "250.000", 250_000);
    }

    @Test
    void andIfThatRowIsInAnotherSplit() {
        assertReadOrRefused(
                () -> Table.open(Table.splits(fileOf(LATE_COMMA), 8_000).getFirst()), "250.000", 250_000);
    }

    /** Its spreadsheet writes decimal commas, and quotes them. */
    @Test
    void soIsOneWithThreeDecimalsBetweenCommasBesideAColumnOfCodes() {
        assertReadOrRefused("zone,value\n4.10,\"1,250\"\n", "1,250", 1.25);
    }

    @Test
    void whoeverRunsAProgramCanDeclareTheMarkAndTheManifestKeepsIt() throws IOException {
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.writeString(input.resolve("claims-paris.csv"), CLAIMS);
        Files.writeString(input.resolve("claims-leeds.csv"), CLAIMS);
        Path out = folder.resolve("out");

        Invocation undeclared = Invocation.of("reference", "rollup", "--input", input, "--out", folder.resolve("none"));
        assertThat(undeclared.exitCode()).isEqualTo(2);
        assertThat(undeclared.err()).contains("250.000", "--set csv.decimal_mark:claims-leeds.csv=point or =comma");

        Invocation declared = Invocation.of(
                "run",
                "rollup",
                "--nodes",
                1,
                "--input",
                input,
                "--out",
                out,
                "--set",
                "readers=2",
                "--set",
                "csv.decimal_mark=comma",
                "--set",
                "csv.decimal_mark:claims-l=point");
        assertThat(declared.exitCode()).as(declared.err()).isZero();
        assertThat(total(out)).isEqualTo(370_370);
        assertThat(Files.readAllLines(folder.resolve("out.manifest"))).contains("set csv.decimal_mark=comma");
        assertThat(Invocation.of("verify", "rollup", "--input", input, "--out", out)
                        .out())
                .startsWith("identical");
    }

    @Test
    void aDeclarationMayBeKeptInTheInputAndAMistakenOneIsRefused() throws IOException {
        Path input = Files.createDirectory(folder.resolve("input"));
        Files.writeString(input.resolve("claims.csv"), CLAIMS);
        Files.writeString(input.resolve("csv-settings.csv"), "key,value\ncsv.decimal_mark,comma\n");
        Path out = folder.resolve("out");

        assertThat(Invocation.of("reference", "rollup", "--input", input, "--out", out)
                        .exitCode())
                .isZero();
        assertThat(total(out)).isEqualTo(370_000);
        Map.of(
                        "csv.decimal_mark=dot", "must be point or comma",
                        "csv.decimal_mark:claim.csv=point", "is for no file",
                        // The declaration for all files is not for the settings, where it would refuse this point.
                        "readers=0.000", "readers must be at least 1")
                .forEach((setting, cause) -> assertThat(Invocation.of(
                                        "reference",
                                        "rollup",
                                        "--input",
                                        input,
                                        "--set",
                                        setting,
                                        "--out",
                                        folder.resolve("none"))
                                .err())
                        .contains(cause));
    }

    @Test
    void theAdviceWorksForAFileWhoseNameHasAnEqualsSign() throws IOException {
        Path input = folder.resolve("input");
        Files.writeString(
                Files.createDirectories(input.resolve("claims/year=2027")).resolve("0.csv"), CLAIMS);
        Path out = folder.resolve("out");
        String key = "csv.decimal_mark:claims/year=2027/0.csv";

        assertThat(Invocation.of("reference", "rollup", "--input", input, "--out", folder.resolve("none"))
                        .err())
                .contains("in csv-settings.csv, with the key " + key + " and the value point or comma");

        Files.writeString(input.resolve("csv-settings.csv"), "key,value\n" + key + ",comma\n");
        assertThat(Invocation.of("reference", "rollup", "--input", input, "--out", out)
                        .exitCode())
                .isZero();
        assertThat(total(out)).isEqualTo(370_000);
    }

    private static double total(Path out) throws IOException {
        InputFile totals = InputFile.of("totals.parquet", Files.readAllBytes(out.resolve("totals.parquet")));
        return Table.open(totals).numbers("loss")[0];
    }

    private static void assertReadOrRefused(String text, String cell, double amount) {
        assertReadOrRefused(() -> Table.open(fileOf(text)), cell, amount);
    }

    private static InputFile fileOf(String text) {
        return InputFile.of("t.csv", text.getBytes(UTF_8));
    }

    private static void assertReadOrRefused(Supplier<Table> table, String cell, double amount) {
        try {
            double[] amounts = table.get().numbers("value");
            assertThat(amounts[0]).as("the amount").isEqualTo(amount);
        } catch (InvalidInputException refusal) {
            assertThat(refusal).hasMessageContaining(cell);
        }
    }
}
