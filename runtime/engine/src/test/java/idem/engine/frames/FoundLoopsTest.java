package idem.engine.frames;

import static org.assertj.core.api.Assertions.assertThat;

import idem.examples.catloss.CatLoss;
import idem.verifier.ProgramSource;
import idem.verifier.code.CheckedCode;
import idem.verifier.code.CodeCheck;
import idem.verifier.suspension.LoopReport;
import idem.verifier.suspension.Suspendable;
import idem.verifier.vectorizer.LoopVerdict.Scalar;
import idem.verifier.vectorizer.LoopVerdict.Vectorized;
import idem.verifier.vectorizer.ir.Budget;
import idem.verifier.vectorizer.plan.LoopPlan;
import idem.verifier.vectorizer.x86.Width;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which loops may run in vectors, and what a user is told about the others. */
class FoundLoopsTest {
    private static final String PROGRAM = """
            package programs;
            public class Model implements idem.api.Program {
                double total, shape;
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
                .filteredOn(loop -> loop.verdict() instanceof Vectorized)
                .extracting(LoopReport::method)
                .contains("LaggingPolicy$Sampling.damages", "Sampler.meanDamage", "Sampler$Lambda$1.forEach");
        assertThat(Suspendable.transform(checked.classes()).values()).anyMatch(FoundLoopsTest::callsAKernel);
        assertThat(checked.classes().values()).noneMatch(FoundLoopsTest::callsAKernel);
    }

    /** A cluster checks each program again, and must get the classes that the client got. */
    @Test
    void theSameProgramAlwaysGivesTheSameKernels() {
        List<String> loops = LongStream.range(0, 60).mapToObj(RandomLoops::loop).toList();
        LoadedProgram program = LoadedProgram.compile(Map.of("Loops", RandomLoops.program(loops)));
        var checked = CodeCheck.check(RandomLoops.CLASS, program.classes::get).classes();

        assertThat(Suspendable.transform(checked).get(RandomLoops.CLASS))
                .matches(FoundLoopsTest::callsAKernel)
                .isEqualTo(Suspendable.transform(checked).get(RandomLoops.CLASS));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "for (int i = 0; i < n; i++) sum += Math.exp(other.total * i);",
                "for (long i = n; i > 0; i -= 2) total += Math.sqrt(checked(i));",
                "for (double value : values) { sum += Math.log(value); second += value * value; }",
                "for (int i = 0; i < values.length; i++) values[i] = Math.floor(values[i] / n);",
                "while (sum < n) { a ^= a << 13; a ^= a >>> 7; sum = 0.5 * sum + Math.cos(a); }",
                "for (int i = 0; i < n; i++) sum += Math.tan(shape(i));",
                "for (int i = 0; i < n; i++) a ^= (i * 85L + n) / 100 * (i * 7L % 1000) + i * 3L / 7;",
                "Model[] all = {this, other}; for (Model each : all) each.total += Math.exp(a * each.shape);",
                "for (double value : java.util.List.of(1.0, 2.0, 3.0)) sum += Math.log(value);",
                "for (int i = 0; i < n; i++) values[(int) Math.pow(i, 0.3)]++;"
            })
    void isVectorized(String loop) {
        assertThat(loopsOf("programs.Model", PROGRAM.formatted(loop)))
                .singleElement()
                .extracting(LoopReport::verdict)
                .isInstanceOf(Vectorized.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            for (Model m : new Model[] {this, other}) sum += m.shape(a);  | it calls Model.shape (Model.java:10)
            for (int i = 0; i < n; i++) sum += new double[] {i}[0];       | it makes an array
            for (int i = 0; i < n; i++) sum += ("" + i).length();         | it joins strings
            for (int i = 0; i < n; i++) sum = Math.exp(-sum);             | depends on earlier iterations
            for (int i = 0; i < n; i++) sum += a / i;                     | has no form in vectors
            for (int i = 0; i < n; i++) a += 3;                           | too little arithmetic
            byte[] b = new byte[n]; for (int i = 0; i < n; i++) b[i] = (byte) (b[i] + b[i] ^ 5); | has no form in vectors
            Model m = this, t; for (int i = 0; i < n; i++) { t = m; m = other; other = t; sum += i; } | an object
            """)
    void staysScalar(String loop, String reason) {
        assertThat(loopsOf("programs.Model", PROGRAM.formatted(loop)))
                .singleElement()
                .satisfies(found -> assertThat(found.location()).isEqualTo("Model.java:10"))
                .extracting(LoopReport::verdict)
                .isInstanceOfSatisfying(
                        Scalar.class, scalar -> assertThat(scalar.reason()).contains(reason));
    }

    /** Scalar code mispredicts this branch, and takes three times as long. */
    @Test
    void aChoiceByChanceGainsEvenWithAvx2() {
        String darts =
                "var r = new java.util.SplittableRandom(a); for (int i = 0; i < n; i++) { double x = r.nextDouble(), y = r.nextDouble(); if (x * x + y * y < 1) a++; } sum = a;";
        var verdict = (Vectorized)
                loopsOf("programs.Model", PROGRAM.formatted(darts)).getFirst().verdict();

        assertThat(LoopPlan.of(verdict.plans().getFirst().body(), Width.AVX2.lanes(), new Budget(Budget.MOST_STEPS)))
                .matches(LoopPlan::isProfitable);
    }

    /** Each took seconds or minutes to judge, and a program may have any number of them. */
    @Timeout(value = 150, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            y[i + #] += 0.1 * (y[i + 7 * #] - y[i + 13 * #]); | 2000
            y[0] += new Model().total + #;                    | 3000
            if (y[i] == #) return;                            | 4000
            y[i] = y[i] % 1.5 + #;                            | 300
            """)
    void judgingLongLoopsTakesBoundedWork(String statement, int statements) {
        var methods = new StringBuilder();
        var calls = new StringBuilder();
        for (int first = 0; first < statements; first += 1000) {
            methods.append("static void part" + first + "(double[] y, int i) {");
            IntStream.range(first, Math.min(first + 1000, statements))
                    .forEach(n -> methods.append(statement.replace("#", "" + n)));
            methods.append("}");
            calls.append("Parts.part" + first + "(values, i);");
        }
        String loops = "class Parts {" + methods + "}" + ("for (int i = 0; i < n; i++) {" + calls + "}").repeat(20)
                + "for (int i = 0; i < n; i++) sum += Math.exp(a * i);";

        assertThat(loopsOf("programs.Model", PROGRAM.formatted(loops)))
                .hasSize(21)
                .last()
                .extracting(LoopReport::verdict)
                .isInstanceOf(Vectorized.class);
    }

    private static List<LoopReport> loopsOf(String name, String source) {
        LoadedProgram program = LoadedProgram.compile(Map.of(name.substring(name.indexOf('.') + 1), source));
        CheckedCode checked = CodeCheck.check(name, program.classes::get);
        assertThat(checked.refusals()).isEmpty();
        return Suspendable.loops(checked.classes());
    }

    private static boolean callsAKernel(byte[] classFile) {
        return new String(classFile, StandardCharsets.ISO_8859_1).contains("runtime/kernel/");
    }
}
