package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.examples.catloss.CatLoss;
import idem.examples.catloss.EagerCatLoss;
import idem.examples.catloss.LanesCatLoss;
import idem.verifier.FolderInput;
import idem.verifier.outcome.Outcome;
import idem.workloads.Expected;
import idem.workloads.Generator;
import idem.workloads.PlainLoop;
import idem.workloads.Size;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class CatLossTest {
    private static final int FEW_SAMPLES = 2;
    private static final int SAMPLES_FOR_BURSTS = 10_000;

    @TempDir
    Path input;

    @Test
    void smallHasTheSpecifiedAnswer() throws IOException {
        Generator.write(Size.SMALL, 1, input);
        Map<String, byte[]> results = new HashMap<>();
        Outcome outcome = Ran.reference(CatLoss.class, new FolderInput(input)).run(results::put);
        assertThat(outcome.report()).isEmpty();
        assertThat(new Expected(counted(outcome).sum(), results.size(), Expected.sha256Of(results)))
                .isEqualTo(Expected.forSeedOne(Size.SMALL));
    }

    /** With so few events and policies, most of these have empty regions, books, perils, years and periods. */
    @ParameterizedTest(name = "{0} periods, {1} regions, {2} books, {3} policies, {4} events")
    @CsvSource({
        "1,1,0,0,0",
        "1,1,1,1,1",
        "2,3,2,0,9",
        "3,3,2,5,0",
        "5,2,0,0,7",
        "40,30,12,9,25",
        "9,4,3,40,300",
        "200,4,3,9,900",
        "500,2,1,2,3"
    })
    void sparseInputsAgreeWithThePlainLoop(int periods, int regions, int books, int policies, int events)
            throws IOException {
        writeInput(periods, regions, books, policies, events, FEW_SAMPLES);
        assertAgreesWithThePlainLoop(CatLoss.class);
        assertAgreesWithThePlainLoop(LanesCatLoss.class);
        writeInput(periods, regions, books, policies, events, SAMPLES_FOR_BURSTS);
        assertAgreesWithThePlainLoop(CatLoss.class);
        assertAgreesWithThePlainLoop(EagerCatLoss.class);
        assertAgreesWithThePlainLoop(LanesCatLoss.class);
    }

    private void assertAgreesWithThePlainLoop(Class<? extends Program> program) throws IOException {
        PlainLoop.Answer expected = PlainLoop.run(input, false);
        Ran ran = Ran.of(Ran.reference(program, new FolderInput(input)));

        assertThat(ran.report()).isEmpty();
        assertThat(ran.results()).containsOnlyKeys(expected.results().keySet());
        expected.results()
                .forEach((name, bytes) -> assertThat(ran.results()).containsEntry(name, new String(bytes, UTF_8)));
        assertThat(counted(ran.outcome()))
                .containsExactly(expected.events(), expected.strikes(), expected.assessments(), expected.claims());
    }

    @Test
    void aPerturbedScheduleChangesNothing() throws IOException {
        for (int samples : new int[] {FEW_SAMPLES, SAMPLES_FOR_BURSTS}) {
            writeInput(9, 4, 3, 40, 300, samples);
            ExamplesTest.assertSameWhenPerturbed(CatLoss.class, new FolderInput(input));
        }
    }

    private static LongStream counted(Outcome outcome) {
        return Stream.of("Peril.event", "Region.strike", "Policy.assess", "Book.claim")
                .mapToLong(method -> outcome.requestsByMethod().getOrDefault(method, 0L));
    }

    private void writeInput(int periods, int regions, int books, int policies, int events, int samples)
            throws IOException {
        Random random = new Random(periods);
        List<String> settings = List.of(
                "seed," + Long.MIN_VALUE,
                "years," + 3 * periods,
                "years_per_period,3",
                "samples," + samples,
                "perils,3",
                "regions," + regions,
                "surge_scale,2.5e3");
        write("settings.csv", "key,value", settings.size(), settings::get);
        write(
                "books.csv",
                "book,attachment,occurrence_limit,annual_limit,share",
                books,
                id -> id + ",100,900,1500,0.3");
        double[] positions = random.doubles(policies, 0, regions).sorted().toArray();
        write(
                "policies.csv",
                "policy,book,position,value,fragility,deductible,limit,annual_limit",
                policies,
                id -> id + "," + random.nextInt(books) + "," + positions[id] + ",1e3,1.1,20,500,800");
        int[] years = random.ints(events, 0, 3 * periods).sorted().toArray();
        write(
                "events.csv",
                "event,year,peril,position,radius,severity",
                events,
                id -> id + "," + years[id] + "," + random.nextInt(2) + "," + random.nextDouble(regions + 2) + ","
                        + (id % 10 == 0 ? 1e12 : random.nextDouble(0.1, 3)) + "," + random.nextDouble(2));
    }

    private void write(String file, String header, int rows, IntFunction<String> row) throws IOException {
        Files.writeString(
                input.resolve(file),
                IntStream.range(0, rows)
                        .mapToObj(id -> row.apply(id) + "\r\n")
                        .collect(Collectors.joining("", header + "\r\n", "")));
    }
}
