package idem.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Wiring;
import idem.api.spi.InputReader;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import org.junit.jupiter.api.Test;

class ProgramCacheTest {
    private final ProgramCache cache = new ProgramCache();

    public static final class Other implements Program {
        @Override
        public void wire(Wiring wiring) {
            wiring.create("other", Runnable.class, () -> {}).run();
        }
    }

    @Test
    void aProgramKeepsItsClassesFromRunToRun() {
        assertThat(loaderOf(load(Other.class, 5))).isSameAs(loaderOf(load(Other.class, 2)));
    }

    @Test
    void anotherProgramReplacesThem() {
        ClassLoader first = loaderOf(load(Other.class, 1));
        assertThat(loaderOf(load(SubmissionTest.Idle.class, 1))).isNotSameAs(first);
        assertThat(loaderOf(load(Other.class, 1))).isNotSameAs(first);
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
