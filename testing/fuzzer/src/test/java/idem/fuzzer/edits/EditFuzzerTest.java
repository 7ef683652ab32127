package idem.fuzzer.edits;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.reuse.Tally;
import idem.testkit.simulation.Coverage;
import idem.testkit.simulation.Dice;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EditFuzzerTest {
    @Test
    void editedModelsGiveTheReferencesAnswer() {
        var printed = new StringWriter();
        var coverage = new Coverage();

        int exit = EditFuzzer.execute(new PrintWriter(printed), coverage, "--programs=12", "--seconds=100000");

        assertThat(printed.toString()).contains("240 reuses of 12 programs, of which 0 failed");
        assertThat(exit).isZero();
        assertThat(coverage.of(Tally.REUSED)).isGreaterThan(1000);
        assertThat(coverage.counts())
                .containsKeys("reuses with damaged caches", "reuses with all caches lost", "reuses on a new build");
    }

    @Test
    void everyModelHasEveryPartEdited() {
        var dice = new Dice(1);
        for (long seed = 0; seed < 3; seed++) {
            var model = new Model(seed, List.of());

            assertThat(Stream.generate(() -> model.edited(dice).edits.getLast().part())
                            .limit(100))
                    .contains(Model.Part.values());
        }
    }

    @Test
    void anEditChangesOneLineOfCodeOrOneFile() {
        var dice = new Dice(1);
        for (long seed = 0; seed < 200; seed++) {
            var model = new Model(seed, List.of());
            Model edited = model.edited(dice);
            List<String> lines = model.source.lines().toList();

            assertThat(edited.source
                                    .lines()
                                    .filter(line -> !lines.contains(line))
                                    .count()
                            + edited.input.entrySet().stream()
                                    .filter(file -> !model.input.entrySet().contains(file))
                                    .count())
                    .as("seed %d with %s", seed, edited.edits)
                    .isLessThanOrEqualTo(1);
        }
    }
}
