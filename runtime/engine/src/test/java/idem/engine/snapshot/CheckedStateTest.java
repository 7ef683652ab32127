package idem.engine.snapshot;

import static idem.engine.snapshot.NoExternals.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import com.example.hoard.Hoard;
import idem.api.spi.Ready;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramLoader;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.heap.StaticObjects;
import idem.verifier.program.CheckedProgram;
import java.util.List;
import org.junit.jupiter.api.Test;

/** State that the check's rewrites have made: named lambdas, ordered collections and stable hashes. */
class CheckedStateTest {
    @Test
    void behavesTheSameInANewLoader() throws ReflectiveOperationException {
        CheckedProgram program = Verifier.check(ProgramSource.ofClass(Hoard.class), MemoryInput.EMPTY);
        Object original = program.objects().getFirst().state();
        ImageWriter out = new ImageWriter(program.statics());
        out.writeGraph(original, NONE);
        StaticObjects elsewhere = StaticObjects.of(program.classes(), new ProgramLoader(program.classes()));

        Object restored = new ImageReader(elsewhere, List.of(out.finish().blob())).readGraph(NONE);

        assertThat(restored.getClass().getClassLoader()).isSameAs(elsewhere.loader());
        assertThat(report(restored))
                .startsWith("[true, true, true, true, true,")
                .isEqualTo(report(original));
    }

    private static String report(Object keeper) throws ReflectiveOperationException {
        return (String) ((Ready<?>) keeper.getClass().getMethod("report").invoke(keeper)).value();
    }
}
