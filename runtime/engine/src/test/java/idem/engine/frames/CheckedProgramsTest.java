package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;

import com.example.severity.Severity;
import idem.api.Program;
import idem.examples.catloss.CatLoss;
import idem.examples.fanout.Fanout;
import idem.examples.firehose.Firehose;
import idem.examples.stencil.Stencil;
import idem.examples.tally.Tally;
import idem.examples.tree.Tree;
import idem.verifier.ProgramLoader;
import idem.verifier.ProgramSource;
import idem.verifier.code.CodeCheck;
import idem.verifier.suspension.ResumeCopy;
import idem.verifier.suspension.Suspendable;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The transform's real input is what the check has rewritten, which is not quite what javac writes. */
class CheckedProgramsTest {
    @ParameterizedTest
    @ValueSource(
            classes = {
                CatLoss.class,
                Fanout.class,
                Firehose.class,
                Severity.class,
                Stencil.class,
                Tally.class,
                Tree.class
            })
    void theJvmAcceptsEveryTransformedClass(Class<? extends Program> example) throws ClassNotFoundException {
        var source = ProgramSource.ofClass(example);
        var checked = CodeCheck.check(source.entryClass(), source::classFile);
        assertThat(checked.refusals()).isEmpty();
        var classes = Suspendable.transform(checked.classes());
        var loader = new ProgramLoader(classes, List.of("idem.engine.frames."));
        List<String> methods = new ArrayList<>();
        for (String name : classes.keySet()) {
            for (Method method : Class.forName(name, true, loader).getDeclaredMethods()) {
                methods.add(method.getName());
            }
        }
        assertThat(methods).anyMatch(name -> name.endsWith(ResumeCopy.SUFFIX));
    }
}
