package idem.testkit.libraries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.corpus.Scenario;
import idem.reference.Reference;
import idem.testkit.simulation.Simulation;
import idem.testkit.simulation.Subject;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.math3.distribution.EnumeratedRealDistribution;
import org.apache.commons.math3.distribution.NormalDistribution;
import org.apache.commons.math3.random.Well19937c;
import org.apache.commons.rng.simple.RandomSource;
import org.ejml.simple.SimpleMatrix;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class LibrariesTest {
    static Stream<Class<? extends Scenario>> uses() {
        return Stream.of(Uses.class.getClasses()).map(use -> use.asSubclass(Scenario.class));
    }

    @ParameterizedTest
    @MethodSource("uses")
    void givesPlainJavasValuesAndSurvivesSnapshots(Class<? extends Scenario> use) throws Exception {
        String plainJava = String.valueOf(use.getConstructor().newInstance().compute());

        assertThat(endOf(check(use))).as(use.getSimpleName()).isEqualTo(plainJava);
        assertThat(Simulation.runWithRoundTrips(new Subject(() -> check(use))).violations())
                .as(use.getSimpleName())
                .isEmpty();
    }

    /** Too large to be restored at every poll, as the other uses are. */
    public static final class LargeProduct extends Scenario {
        @Override
        public Object compute() {
            return SimpleMatrix.identity(120)
                    .scale(2)
                    .mult(SimpleMatrix.ones(120, 120))
                    .elementSum();
        }
    }

    @Test
    void aProductThatEjmlWouldGiveToThreadsIsComputedOnOne() {
        assertThat(endOf(check(LargeProduct.class))).isEqualTo("28800.0");
    }

    public static final class Resampling extends Scenario {
        @Override
        public Object compute() {
            var past = new EnumeratedRealDistribution(new Well19937c(5), new double[] {900, 10, 250, 10, 40, 7000});
            return "median " + past.inverseCumulativeProbability(0.5) + ", draws " + Arrays.toString(past.sample(6));
        }
    }

    @Test
    void aDistributionOverASampleGivesPlainJavasValues() {
        assertThat(endOf(check(Resampling.class))).isEqualTo(new Resampling().compute());
    }

    /** The library adds up the probabilities in its hash map's order, as if that ascended. */
    public static final class WrongQuantile extends Scenario {
        @Override
        public Object compute() {
            return new EnumeratedRealDistribution(new double[] {1, 2, 3, 5, 4}).inverseCumulativeProbability(0.5);
        }
    }

    @Test
    void aSamplesQuantileThatIsWrongInPlainJavaFails() {
        assertThat(new WrongQuantile().compute()).isNotEqualTo(3.0);
        assertThat(endOf(check(WrongQuantile.class))).contains("halted", "sort the sample first");
    }

    public static final class SortedSample extends Scenario {
        @Override
        public Object compute() {
            double[] values = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10};
            var sample = new EnumeratedRealDistribution(values);
            return Arrays.stream(values)
                    .mapToObj(value -> (int) sample.inverseCumulativeProbability(value / 10 - 0.05))
                    .toList();
        }
    }

    @Test
    void aSortedSampleKeepsItsTrueQuantiles() {
        assertThat(endOf(check(SortedSample.class))).isEqualTo("[1, 2, 3, 4, 5, 6, 7, 8, 9, 10]");
    }

    public static final class OnSteps extends Scenario {
        @Override
        public Object compute() {
            double[] withGap = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, Double.NaN};
            return List.of(
                    new EnumeratedRealDistribution(new double[] {1, 2, 3, 4}).inverseCumulativeProbability(0.75),
                    new EnumeratedRealDistribution(withGap).inverseCumulativeProbability(0.9));
        }
    }

    public static final class UnsortedOnAStep extends Scenario {
        @Override
        public Object compute() {
            return new EnumeratedRealDistribution(new double[] {1, 2, 4, 3}).inverseCumulativeProbability(0.75);
        }
    }

    @Test
    void aQuantileOnAStepIsNeverTheUpperNeighbour() {
        assertThat(endOf(check(OnSteps.class))).isEqualTo("[3.0, 11.0]");
        assertThat(new UnsortedOnAStep().compute()).isEqualTo(4.0);
        assertThat(endOf(check(UnsortedOnAStep.class))).contains("halted", "sort the sample first");
    }

    public static final class UnseededDistribution extends Scenario {
        @Override
        public Object compute() {
            return new NormalDistribution(0, 1).sample();
        }
    }

    @Test
    void drawingFromAnUnseededDistributionFails() {
        assertThat(endOf(check(UnseededDistribution.class))).contains("halted", "Well19937c has no seed");
    }

    /** The seed would come from a class whose initializer has failed, which harms no seeded use. */
    public static final class UnseededSource extends Scenario {
        @Override
        public Object compute() {
            return RandomSource.MT.create().nextInt();
        }
    }

    @Test
    void aForbiddenBranchIsAWarningAndFailsAlikeOnBothExecutors() {
        CheckedProgram checked = check(UnseededSource.class);

        assertThat(checked.warnings()).map(Refusal::code).contains(RefusalCode.THREADS);
        assertThat(endOf(checked)).contains("halted", "can't run in Idem", "SeedFactory");
        assertThat(Simulation.runWithRoundTrips(new Subject(() -> check(UnseededSource.class)))
                        .violations())
                .isEmpty();
    }

    static CheckedProgram check(Class<? extends Program> program) {
        return Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
    }

    /** {@return what the program publishes on the reference, and then the report of whatever went wrong} */
    static String endOf(CheckedProgram program) {
        StringBuilder text = new StringBuilder();
        Reference.run(program, (_, content) -> text.append(new String(content, UTF_8)))
                .report()
                .forEach(text::append);
        return text.toString();
    }
}
