package idem.verifier.code;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.corpus.Corpus;
import idem.corpus.Refused;
import idem.corpus.Scenario;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.refusal.Refusal;
import idem.verifier.refusal.RefusalCode;
import idem.verifier.refusal.RefusedException;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.ClassRemapper;
import org.objectweb.asm.commons.SimpleRemapper;

class CodeCheckTest {
    @ParameterizedTest
    @MethodSource("idem.corpus.Corpus#accepted")
    void accepts(Class<? extends Scenario> scenario) {
        assertThat(refusalsOf(scenario))
                .map(Refusal::describe)
                .as(scenario.getName())
                .isEmpty();
    }

    @ParameterizedTest
    @MethodSource("idem.corpus.Corpus#refused")
    void refusesWithACodeALineAndAdvice(Class<? extends Scenario> scenario) {
        assertThat(refusalsOf(scenario)).as(scenario.getName()).anySatisfy(refusal -> {
            assertThat(refusal.code().label())
                    .isEqualTo(scenario.getAnnotation(Refused.class).value());
            assertThat(refusal.location())
                    .matches(scenario.getEnclosingClass().getSimpleName() + "\\.java:\\d+|Scenario\\.java:\\d+");
            assertThat(refusal.advice()).isNotEmpty();
        });
    }

    public static final class ThreeMistakes extends Scenario {
        static int calls;

        @Override
        public Object compute() {
            List.of(1).forEach(this::pause);
            return calls++ + stamp();
        }

        private static long stamp() {
            return System.nanoTime();
        }
    }

    @Test
    void reportsEveryMistakeInOnePass() {
        List<Refusal> refusals = refusalsOf(ThreeMistakes.class);

        assertThat(refusals)
                .map(Refusal::code)
                .containsExactly(RefusalCode.CLOCK, RefusalCode.STATIC_STATE, RefusalCode.CANNOT_WAIT);
        assertThat(refusals.getFirst().chain())
                .map(step -> step.substring(0, step.indexOf(' ')))
                .containsExactly(
                        "Scenario.wire",
                        "Scenario$Reporter.start",
                        "CodeCheckTest$ThreeMistakes.compute",
                        "CodeCheckTest$ThreeMistakes.stamp");
    }

    public static final class CountingConsumer extends Scenario {
        static final IntSummaryStatistics SEEN = new IntSummaryStatistics();

        @Override
        public Object compute() {
            IntStream.of(1).forEach(SEEN);
            return SEEN.toString();
        }
    }

    public static final class DrainedStream extends Scenario {
        static final Stream<Integer> ONCE = Stream.of(1, 2);

        @Override
        public Object compute() {
            return Stream.of(1).flatMap(_ -> ONCE).toList();
        }
    }

    public static final class DrainedIterator extends Scenario {
        static final Iterator<String> ONCE = List.of("a", "b").iterator();

        @Override
        public Object compute() {
            Iterable<String> words = () -> ONCE;
            return String.join(",", words);
        }
    }

    @ParameterizedTest
    @ValueSource(classes = {CountingConsumer.class, DrainedStream.class, DrainedIterator.class})
    void refusesAConstantThatTheJdkChangesByUsingIt(Class<? extends Scenario> scenario) {
        assertThat(refusalsOf(scenario)).map(Refusal::code).containsExactly(RefusalCode.STATIC_STATE);
    }

    public static final class Widest extends Scenario {
        @Override
        public Object compute() {
            return Species.SPECIES_PREFERRED;
        }

        /** Takes the place of a class that can't be named without an option for the compiler. */
        static final class Species {
            static final Object SPECIES_PREFERRED = new Object();
        }
    }

    @Test
    void refusesTheVectorApiAndPointsToLanes() {
        ProgramSource source = ProgramSource.ofClass(Widest.class);
        String name = Widest.class.getName();
        ClassWriter vectorised = new ClassWriter(0);
        var toVectors = new SimpleRemapper(
                Opcodes.ASM9, Type.getInternalName(Widest.Species.class), "jdk/incubator/vector/LongVector");
        new ClassReader(source.classFile(name)).accept(new ClassRemapper(vectorised, toVectors), 0);

        CheckedCode code =
                CodeCheck.check(name, type -> type.equals(name) ? vectorised.toByteArray() : source.classFile(type));

        assertThat(code.refusals()).singleElement().satisfies(refusal -> {
            assertThat(refusal.code()).isEqualTo(RefusalCode.NOT_LANE_WISE);
            assertThat(refusal.advice()).contains("Lanes.forEach");
        });
    }

    @Test
    void refusesCorruptClassesInsteadOfCrashing() {
        Random random = new Random(1);
        int malformed = 0;
        for (Class<? extends Scenario> scenario : Corpus.accepted()) {
            ProgramSource source = ProgramSource.ofClass(scenario);
            for (int trial = 0; trial < 3; trial++) {
                byte[] corrupt = source.classFile(scenario.getName());
                corrupt[random.nextInt(corrupt.length)] = (byte) random.nextInt();
                CheckedCode code = CodeCheck.check(
                        scenario.getName(), name -> name.equals(scenario.getName()) ? corrupt : source.classFile(name));
                if (!code.loadable()) {
                    assertThat(code.refusals()).map(Refusal::code).contains(RefusalCode.MALFORMED_CLASS);
                    malformed++;
                }
            }
        }
        assertThat(malformed).isPositive();
    }

    private static List<Refusal> refusalsOf(Class<? extends Program> program) {
        try {
            Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
            return List.of();
        } catch (RefusedException e) {
            return e.refusals();
        }
    }
}
