package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.verifier.OptimizingCompiler;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What follows from the launcher's choice of a compiler. {@link LauncherTest} has the choice itself. */
class CompilerChoiceTest {
    private static final String WITH_C2 = "idem -XX:TieredStopAtLevel=4 idem.cli.IdemCommand ";
    private static final String WITHOUT_C2 = "idem " + OptimizingCompiler.OPTION_WITHOUT + " idem.cli.IdemCommand ";

    @TempDir
    Path folder;

    @Test
    void theReferenceSaysWhichCompilerItReallyHad() throws Exception {
        assertThat(run(WITHOUT_C2 + "reference hello --out out")).contains("s) [without the optimizing compiler]\n");
        assertThat(run(WITHOUT_C2 + "verify hello --out out --json")).contains("\"c2\":false");
        assertThat(run(WITH_C2 + "verify hello --out out --fast")).contains("[with the optimizing compiler]\n");
        assertThat(run(WITH_C2 + "verify hello --out out"))
                .contains("[with the optimizing compiler, as this JVM was started]\n");
    }

    @Test
    void theSwitchReachesLocalNodes() throws Exception {
        // Each node prints its flags into its log.
        String command = WITH_C2 + "run hello --nodes 1 --heap 256m --node-jvm=-XX:+PrintCommandLineFlags";

        assertThat(run("IDEM_C2=off " + command + " --out a --keep off && grep -rh --include='*log' MaxHeapSize off"))
                .contains(OptimizingCompiler.OPTION_WITHOUT);
    }

    /** A run uses only the nodes whose line is its client's. */
    @Test
    void theSwitchIsInTheBuildsLineButMakesNoOtherBuildForAnAudit() throws Exception {
        assertThat(run("IDEM_C2=off " + WITH_C2 + "--version"))
                .isEqualTo(run("IDEM_C2=on " + WITH_C2 + "--version").strip() + ", IDEM_C2=off\n");

        run("IDEM_C2=off " + WITHOUT_C2 + "reference hello --out out");
        assertThat(run("IDEM_C2=on " + WITHOUT_C2 + "verify hello --out out"))
                .contains("identical")
                .doesNotContain("the run used");
    }

    private String run(String line) throws Exception {
        Shell ran = Shell.run(
                folder,
                Map.of(
                        "JAVA",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "CLASSPATH",
                        System.getProperty("java.class.path")),
                "idem() { \"$JAVA\" \"$@\"; }; " + line);
        assertThat(ran.exitCode()).as(ran.output()).isZero();
        return ran.output();
    }
}
