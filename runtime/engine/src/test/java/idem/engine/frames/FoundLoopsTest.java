package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;

import idem.examples.catloss.CatLoss;
import idem.verifier.ProgramSource;
import idem.verifier.code.CheckedCode;
import idem.verifier.code.CodeCheck;
import idem.verifier.rewrite.LoopVerdict.Scalar;
import idem.verifier.rewrite.SumLoop;
import idem.verifier.suspension.LoopReport;
import idem.verifier.suspension.Suspendable;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which loops may run in vectors, and what a user is told about the others. */
class FoundLoopsTest {
    private static final String PROGRAM = """
            package programs;
            public class Model implements idem.api.Program {
                double total;
                static class Other extends Model { double shape(double x) { return -x; } }
                public void wire(idem.api.Wiring wiring) { run(1, 2, new double[1], new Other()); }
                double shape(double x) { return x; }
                static double checked(double x) { if (x > 9) throw new IllegalStateException(); return x; }
                double run(int n, long a, double[] values, Model other) {
                    double sum = 0, second = 0;
                    %s
                    return sum + second;
                }
            }
            """;

    @Test
    void theMainJobsSamplingIsVectorizedOnlyInTheEnginesClasses() {
        var source = ProgramSource.ofClass(CatLoss.class);
        CheckedCode checked = CodeCheck.check(source.entryClass(), source::classFile);

        assertThat(Suspendable.loops(checked.classes()))
                .filteredOn(loop -> loop.verdict() instanceof SumLoop)
                .extracting(LoopReport::method)
                .containsExactly("Sampler.meanDamage");
        assertThat(Suspendable.transform(checked.classes()).values()).anyMatch(FoundLoopsTest::callsAKernel);
        assertThat(checked.classes().values()).noneMatch(FoundLoopsTest::callsAKernel);
    }

    @Test
    void everyRandomSumIsFound() {
        List<LoopReport> loops = loopsOf(RandomSums.CLASS, new RandomSums(1).source(200));

        assertThat(loops).filteredOn(loop -> loop.verdict() instanceof Scalar).isEmpty();
        assertThat(loops).hasSize(200);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            for (int i = 0; i < n; i++) sum += a / i;                     | a division of integers
            for (int i = 0; i < n; i++) { long q = a % i; sum += i; }     | a division of integers
            for (int i = 0; i < n; i++) sum += values[i];                 | it uses an array
            for (int i = 0; i < n; i++) { values[0] = i; sum += i; }      | it uses an array
            for (int i = 0; i < n; i++) sum += other.total * i;           | the field Model.total
            for (int i = 0; i < n; i++) { total = i; sum += i; }          | the field Model.total
            for (int i = 0; i < n; i++) sum += shape(i);                  | Model.shape
            for (int i = 0; i < n; i++) sum += checked(i);                | it calls a method
            for (int i = 0; i < n; i++) sum += Math.exp(i);               | it calls a method
            for (int i = 0; i < n; i++) { if (i > a) break; sum += i; }   | it may end early
            for (int i = 0; i < n; i++) { if (i > a) return 0; sum += i; } | it may end early
            for (int i = 0; i < n; i++) { if (i > a) second = i; sum += i; } | more than one variable
            for (int i = 0; i < n; i++) { sum += second; second = i; }    | more than one variable
            for (int i = 0; i < n; i++) if (sum < 9) sum += i;            | depends on the sum
            for (int i = 0; i < n; i++) sum = i > a ? sum + i : 0;        | not to add one term
            for (int i = 0; i < n; i++) sum += other == null ? i : 1;     | a test of something other
            Model m = this, t; for (int i = 0; i < n; i++) { t = m; m = other; other = t; sum += i; } | an object
            for (int i = 0; i < n; i++) sum += sum * i;                   | depends on the sum
            for (int i = 0; i < n; i++) sum = sum * i;                    | not to add one term
            for (int i = 0; i < n; i++) sum = sum + i + a;                | not to add one term
            for (int i = 0; i < n; i++) sum += a;                         | does not depend on its counter
            for (int i = 0; i < n; i++) { sum += i; second += i; }        | more than one variable
            for (int i = 0; i < n; i++) { sum += i; a--; }                | more than one variable
            for (int i = 0; i < n; i++) { sum += i; n = 7; }              | its bound
            for (int i = 0; i < values.length; i++) sum += i;             | its bound
            for (int i = 0; i < n; i++) a += i;                           | a local variable of type double
            for (int i = 0; i < n; i += 2) sum += i;                      | does not rise by 1
            for (long i = 0; i < n; i++) sum += i;                        | not of the form
            """)
    void staysScalar(String loop, String reason) {
        assertThat(loopsOf("programs.Model", PROGRAM.formatted(loop)))
                .singleElement()
                .satisfies(found -> assertThat(found.location()).isEqualTo("Model.java:10"))
                .extracting(LoopReport::verdict)
                .isInstanceOfSatisfying(
                        Scalar.class, scalar -> assertThat(scalar.reason()).contains(reason));
    }

    private static List<LoopReport> loopsOf(String name, String source) {
        LoadedProgram program = LoadedProgram.compile(Map.of(name.substring(name.indexOf('.') + 1), source));
        CheckedCode checked = CodeCheck.check(name, program.classes::get);
        assertThat(checked.refusals()).isEmpty();
        return Suspendable.loops(checked.classes());
    }

    private static boolean callsAKernel(byte[] classFile) {
        return new String(classFile, StandardCharsets.ISO_8859_1).contains("SumKernel");
    }
}
