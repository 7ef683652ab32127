package idem.cli.program;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.IdemCommand;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReferenceCommandTest {
    private static final Map<String, String> VALID = Map.of(
            "settings.csv",
            "key,value\nseed,-1\nyears,4\nyears_per_period,2\nsamples,1\nperils,2\nregions,3\nsurge_scale,2875000000000\n",
            "events.csv",
            "event,year,peril,position,radius,severity\n0,1,0,1,2,1\n1,2,1,7,1,1\n",
            "policies.csv",
            "policy,book,position,value,fragility,deductible,limit,annual_limit\n0,0,1.5,9,1,0,9,9\n1,0,2,9,1,0,9,9\n",
            "books.csv",
            "book,attachment,occurrence_limit,annual_limit,share\n0,1,1,1,1\n");

    @TempDir
    Path folder;

    private final StringWriter out = new StringWriter();
    private final StringWriter err = new StringWriter();

    private int idem(String... arguments) {
        return IdemCommand.execute(new PrintWriter(out), new PrintWriter(err), arguments);
    }

    private Path results() {
        return folder.resolve("out");
    }

    private int runCatLoss(Map<String, String> files) throws IOException {
        Path input = Files.createDirectories(folder.resolve("in"));
        for (Map.Entry<String, String> file : files.entrySet()) {
            Files.writeString(input.resolve(file.getKey()), file.getValue());
        }
        return idem(
                "reference",
                "catloss",
                "--input",
                input.toString(),
                "--out",
                results().toString(),
                "--json");
    }

    @Test
    void writesOnlyTheResultsAndEndsWithASummary() throws IOException {
        assertThat(runCatLoss(VALID)).isZero();
        assertThat(results().toFile().list())
                .containsExactlyInAnyOrder("period-00000.csv", "period-00001.csv", "books.csv", "summary.csv");
        assertThat(out.toString())
                .hasLineCount(1)
                .contains(
                        "\"seconds\":", "\"objects\":10,", "\"requests\":", "\"recoveries\":0", "\"Policy.assess\":2,")
                .containsPattern("\"receipt\":\"[0-9a-f]{64}\"");
    }

    @Test
    void leavesAFolderWithFilesInItAlone() throws IOException {
        Path old = Files.writeString(Files.createDirectories(results()).resolve("hello.txt"), "old");
        assertThat(idem("reference", "hello", "--out", results().toString())).isEqualTo(2);
        assertThat(old).hasContent("old");
    }

    @Test
    void generatesAnInputThatIsAccepted() {
        assertThat(idem("generate", "small", "-7", folder.toString())).isZero();
        assertThat(idem("check", "catloss", "--input", folder.toString())).isZero();
        assertThat(idem("generate", "huge", "1", folder.toString())).isEqualTo(2);
    }

    @Test
    void refusesAMissingFile() throws IOException {
        Map<String, String> files = new HashMap<>(VALID);
        files.remove("books.csv");
        assertRefused(files, "books.csv: ");
    }

    @ParameterizedTest(name = "{0}:{1} as {2}")
    @CsvSource(delimiter = '|', textBlock = """
            settings.csv | 2 | seed,9223372036854775808 | :2: value must be a whole number
            settings.csv | 2 | colour,1                 | :2: key must be one of
            settings.csv | 4 | years,4                  | :4: years is already set on line 3
            settings.csv | 5 |                          | : the setting samples is missing
            settings.csv | 5 | samples,0                | :5: value must be from 1
            settings.csv | 6 | perils,2147483648        | :6: value must be from 1
            settings.csv | 7 | regions,1.5              | :7: value must be a whole number
            settings.csv | 3 | years,5                  | :3: years must be a multiple
            settings.csv | 3 | years,200002             | :3: years must make at most 100000
            settings.csv | 8 | surge_scale,0            | :8: value must be above 0
            settings.csv | 8 | surge_scale,2e13         | :8: value must be from 0
            events.csv   | 1 | event,year               | :1: the header must be
            events.csv   | 3 | 2,2,1,7,1,1              | :3: event must be 1
            events.csv   | 3 | 1,4,1,7,1,1              | :3: year must be from 0 to 3
            events.csv   | 3 | 1,0,1,7,1,1              | :3: year must be at least
            events.csv   | 3 | 1,2,2,7,1,1              | :3: peril must be from 0 to 1
            events.csv   | 3 | 1,2,1,-0,1,1             | :3: position must be from 0
            events.csv   | 3 | 1,2,1,7,1e-400,1         | :3: radius must be above 0
            events.csv   | 3 | 1,2,1,7,1,NaN            | :3: severity must be a finite
            events.csv   | 3 | 1,2,1,7,1                | :3: expected 6 fields
            policies.csv | 3 | 0,0,2,9,1,0,9,9          | :3: policy must be 1
            policies.csv | 3 | 1,1,2,9,1,0,9,9          | :3: book must be one of
            policies.csv | 3 | 1,0,2.99999999999999999,9,1,0,9,9 | :3: position must be below
            policies.csv | 3 | 1,0,1.4,9,1,0,9,9        | :3: position must be at least
            policies.csv | 3 | 1,0,2,1.1e12,1,0,9,9     | :3: value must be from 0
            policies.csv | 3 | 1,0,2,9,1,+1,9,9         | :3: deductible must be from 0
            books.csv    | 2 | 1,1,1,1,1                | :2: book must be 0
            books.csv    | 2 | 0,1,1,1,1.01             | :2: share must be from 0 to 1
            """)
    void refusesEachKindOfInvalidInput(String file, int line, String replacement, String problem) throws IOException {
        List<String> lines = new ArrayList<>(VALID.get(file).lines().toList());
        lines.set(line - 1, replacement);
        lines.remove(null);
        Map<String, String> files = new HashMap<>(VALID);
        files.put(file, String.join("\n", lines));
        assertRefused(files, file + problem);
    }

    private void assertRefused(Map<String, String> files, String message) throws IOException {
        assertThat(runCatLoss(files)).isEqualTo(2);
        assertThat(err.toString()).hasLineCount(1).contains(message);
        assertThat(results()).doesNotExist();
    }
}
