package idem.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.api.spi.InputReader;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProgramCacheTest {
    private final ProgramCache cache = new ProgramCache();

    public static class Other implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("other", Runnable.class, () -> {}).run();
        }
    }

    public static final class Bulky implements Program {
        private static final String TABLE = "x".repeat(2 << 20);

        @Override
        public void wire(Wiring wiring) {
            wiring.create("bulky", Runnable.class, () -> System.out.println(TABLE.length()))
                    .run();
        }
    }

    public static final class Third extends Other {}

    public static final class Fourth extends Other {}

    public static final class Fifth extends Other {}

    @Test
    void aProgramKeepsItsClassesFromRunToRun() {
        assertThat(loaderOf(load(Other.class, 5))).isSameAs(loaderOf(load(Other.class, 2)));
    }

    @Test
    void theyOutlastAFewOtherProgramsButNotMany() {
        List<Class<? extends Program>> others =
                List.of(SubmissionTest.Idle.class, Third.class, Fourth.class, Fifth.class);
        assertThat(others).hasSize(ProgramCache.MOST_PROGRAMS);
        ClassLoader first = loaderOf(load(Other.class, 1));

        for (Class<? extends Program> other : others.subList(1, others.size())) {
            assertThat(loaderOf(load(other, 1))).isNotSameAs(first);
        }
        assertThat(loaderOf(load(Other.class, 1))).isSameAs(first);

        others.forEach(other -> load(other, 1));
        assertThat(loaderOf(load(Other.class, 1))).isNotSameAs(first);
    }

    @Test
    void anotherProgramReplacesOneWithLargeConstants() {
        ClassLoader first = loaderOf(load(Bulky.class, 1));
        assertThat(loaderOf(load(Bulky.class, 1))).isSameAs(first);
        assertThat(loaderOf(load(SubmissionTest.Idle.class, 1))).isNotSameAs(first);
        assertThat(loaderOf(load(Bulky.class, 1))).isNotSameAs(first);
    }

    @Test
    void noRunGetsClassesThatAnErrorMayHaveHarmed() {
        LoadedProgram failed = load(Other.class, 1);
        failed.retireClasses();
        assertThat(loaderOf(load(Other.class, 1))).isNotSameAs(loaderOf(failed));
    }

    private LoadedProgram load(Class<? extends Program> program, int shards) {
        var checked = Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY);
        return cache.load(Submission.inShards(checked, shards).plan(), _ -> {}, _ -> InputReader.NONE);
    }

    private static ClassLoader loaderOf(LoadedProgram program) {
        return program.statics().loader();
    }
}
