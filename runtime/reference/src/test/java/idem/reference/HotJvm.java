package idem.reference;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import idem.corpus.Scenario;
import idem.verifier.JvmSettings;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a scenario in a JVM of its own, which has C2 whatever the test's JVM has, and waits for each compilation of it. */
final class HotJvm {
    /** With this option a scenario is run as it is, like the code of the JDK and of the engine. */
    static final String NOT_REWRITTEN = "-DnotRewritten=true";

    private HotJvm() {}

    /** The scenario's name must begin with {@code Hot}. */
    static void assertAnswer(Class<? extends Scenario> program, String answer, String... options) throws Exception {
        assertThat(output(HotJvm.class, program.getName(), options)).isEqualTo(answer);
    }

    static String output(Class<?> main, String argument, String... options) throws Exception {
        List<String> command = new ArrayList<>(
                List.of(Path.of(System.getProperty("java.home"), "bin", "java").toString()));
        command.addAll(List.of(options));
        command.addAll(List.of(
                "-Xmx128m",
                "-XX:TieredStopAtLevel=4",
                "--sun-misc-unsafe-memory-access=allow",
                "-XX:CompileCommand=quiet",
                "-XX:CompileCommand=BackgroundCompilation,*Hot*::*,false",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
                argument));
        Process jvm = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();

        String output = new String(jvm.getInputStream().readAllBytes(), UTF_8);
        assertThat(jvm.waitFor()).as(output).isZero();
        return output;
    }

    public static void main(String[] arguments) throws Exception {
        Class<? extends Scenario> program = Class.forName(arguments[0]).asSubclass(Scenario.class);
        if (Boolean.getBoolean("notRewritten")) {
            JvmSettings.require();
            System.out.print(program.getConstructor().newInstance().compute());
            return;
        }
        Reference.run(
                Verifier.check(ProgramSource.ofClass(program), MemoryInput.EMPTY),
                (_, content) -> System.out.print(new String(content, UTF_8)));
    }
}
