package idem.testkit.libraries;

import static org.assertj.core.api.Assertions.assertThat;

import idem.testkit.simulation.Simulation;
import idem.testkit.simulation.Subject;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plain Java does not throw at a forbidden call, so no handler may turn its error into an answer. */
class CaughtTrapsTest {
    private static final String PROBE = """
            static final int W = probe();
            static int probe() { try { return Integer.getInteger("w", 2); } catch (Throwable e) { return 2; } }
            public static int weight() { return W; }""";
    private static final String FALLBACK =
            "public static int weight() { try { return Integer.getInteger(\"w\", 2); } catch (Throwable e) { return 0; } }";

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            try { return Integer.getInteger("w", 2); } catch (Throwable e) { return 0; }
            try { return Integer.getInteger("w", 2); } catch (Error e) { throw new IllegalStateException(); }
            int w = 0; try { w = Integer.getInteger("w", 2); } finally { return w; }
            class Late { static final Integer W = Integer.getInteger("w", 2); } try { return Late.W; } catch (Error e) { return 0; }
            class Late { static int w; static { try { w = Integer.getInteger("w", 2); } catch (Error e) {} } } return Late.w;
            class Late { static int w = 2; static { w /= w - 2; } } try { return Late.w; } catch (LinkageError e) { return 1; } catch (Error e) { return 0; }
            """)
    void aLibraryCannotHideOne(String body) throws Exception {
        Compiled program =
                program("perils", "public static int weight() { " + body + " }", "return perils.Flood.weight();");

        assertThat(program.onTheReference()).contains("halted", "can't run in Idem");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            try { return perils.Flood.weight(); } catch (Throwable e) { return 0; }
            try { return idem.api.Idem.task(n -> perils.Flood.weight(), 1).get(); } catch (RuntimeException e) { return 0; }
            """)
    void norCanTheProgram(String body) throws Exception {
        Compiled program =
                program("perils", "public static int weight() { return Integer.getInteger(\"w\", 2); }", body);

        assertThat(program.onTheReference()).contains("halted", "can't run in Idem");
    }

    /** Nobody reads the future, and the next request would find the sum half made. */
    @Test
    void anObjectDoesNotGoOnAfterOne() throws Exception {
        Compiled program =
                program("perils", "public static int weight() { return Integer.getInteger(\"w\", 2); }", """
                interface Sum { idem.api.Future<Integer> add(); idem.api.Future<Integer> total(); }
                class Adder implements Sum {
                    int sum;
                    public idem.api.Future<Integer> add() { sum += perils.Flood.weight(); return total(); }
                    public idem.api.Future<Integer> total() { return idem.api.Future.of(sum); }
                }
                Sum sum = idem.api.Idem.spawn(Sum.class, (Integer n) -> new Adder(), 0);
                sum.add();
                return sum.total().get();""");

        assertThat(program.onTheReference()).contains("halted in add", "can't run in Idem");
        assertThat(Simulation.runWithRoundTrips(new Subject(program::check)).violations())
                .isEmpty();
    }

    @Test
    void aKnownLibraryMayProbeInItsInitializers() throws Exception {
        program("kotlin", PROBE, "return kotlin.Flood.weight();").assertRunsAsPlainJava();
    }

    @Test
    void butNotLater() throws Exception {
        assertThat(program("kotlin", FALLBACK, "return kotlin.Flood.weight();").onTheReference())
                .contains("halted", "can't run in Idem");
    }

    @Test
    void anErrorOfALibrarysOwnIsCaughtAsUsual() throws Exception {
        String members =
                "public static int weight() { try { throw new Error(\"own\"); } catch (Error e) { return 2; } }";

        program("perils", members, "return perils.Flood.weight();").assertRunsAsPlainJava();
    }

    private Compiled program(String library, String members, String body) throws IOException {
        return new Compiled(
                        folder,
                        "package " + library + "; public class Flood { " + members + " }",
                        "package model; public class Main extends idem.corpus.Scenario { public Object compute() { return answer(); } static Object answer() { "
                                + body + " } }")
                .withLibrary(library + "/");
    }
}
