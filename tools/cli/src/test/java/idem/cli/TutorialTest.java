package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import java.io.File;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows {@code docs/tutorial.md} from top to bottom: writes each file, runs each command, and compares the output. It does the same
 * for the README. Only Maven is stood in for, by javac and a jar, since it would need Idem installed in the user's own repository.
 */
class TutorialTest {
    private static final Pattern BLOCK =
            Pattern.compile("(?:\\*\\*`(\\S+)`\\*\\*\n\n```\\w+|```console)\n(.*?)```", Pattern.DOTALL);
    private static final String CLASS_PATH = System.getProperty("java.class.path");
    private static final String FUNCTIONS = "idem() { \"$JAVA\" -XX:TieredStopAtLevel=1"
            + " --sun-misc-unsafe-memory-access=allow --enable-native-access=ALL-UNNAMED idem.cli.IdemCommand \"$@\"; }; ";

    @TempDir
    Path project;

    @Test
    void everyStepGivesWhatThePageShows() throws Exception {
        try {
            for (MatchResult block : blocksOf("docs/tutorial.md")) {
                if (block.group(1) != null) {
                    Path file = project.resolve(block.group(1));
                    Files.createDirectories(file.getParent());
                    Files.writeString(file, block.group(2));
                } else {
                    follow(block.group(2));
                }
            }
        } finally {
            shell("idem cluster down");
        }
        assertThat(project.resolve("far/paid.csv")).hasContent("north,50\nsouth,50\n");

        compile("src", CLASS_PATH);
        assertThat(shell("\"$JAVA\" storms.Debug").output()).isEqualTo("north,50\nsouth,50\n");
    }

    @Test
    void theReadmeShowsItsModelAsItIsAndWhatItsCommandsPrint() throws Exception {
        String model =
                Files.readString(Path.of("../../public/examples/src/main/java/idem/examples/premium/Premium.java"));
        assertThat(Path.of("../../README.md")).content().contains(model.substring(model.indexOf("public final class")));

        try {
            for (MatchResult block : blocksOf("README.md")) {
                follow(block.group(2).replace("./idem ", "idem "));
            }
        } finally {
            shell("idem cluster down");
        }
        assertThat(project.resolve("results/what-if/premium.txt")).isNotEmptyFile();
    }

    private static List<MatchResult> blocksOf(String page) throws Exception {
        return BLOCK.matcher(Files.readString(Path.of("../..", page))).results().toList();
    }

    private void follow(String transcript) throws Exception {
        for (String step : transcript.substring("$ ".length()).split("(?m)^\\$ ")) {
            String[] commandAndOutput = step.split("\n", 2);
            if (commandAndOutput[0].equals("mvn -q package")) {
                compile(
                        "src/main",
                        Path.of(Program.class
                                        .getProtectionDomain()
                                        .getCodeSource()
                                        .getLocation()
                                        .toURI())
                                .toString());
                Jars.pack(project.resolve("target/classes"), "", project.resolve("target/storms.jar"));
                continue;
            }
            Shell ran = shell(commandAndOutput[0]);
            assertThat(ran.exitCode()).as(step + ran.output()).isZero();
            assertThat(ran.output()).as(commandAndOutput[0]).matches(withGaps(commandAndOutput[1]));
        }
    }

    private static Pattern withGaps(String shown) {
        return Pattern.compile(
                Stream.of(shown.split("\\.\\.\\.", -1)).map(Pattern::quote).collect(Collectors.joining(".*")),
                Pattern.DOTALL);
    }

    private void compile(String sources, String classPath) throws Exception {
        List<String> arguments = new ArrayList<>(List.of(
                "-g", "-cp", classPath, "-d", project.resolve("target/classes").toString()));
        try (Stream<Path> files = Files.walk(project.resolve(sources))) {
            files.filter(Files::isRegularFile).forEach(file -> arguments.add(file.toString()));
        }
        StringWriter errors = new StringWriter();
        PrintWriter log = new PrintWriter(errors, true);
        int status = ToolProvider.findFirst("javac").orElseThrow().run(log, log, arguments.toArray(String[]::new));
        assertThat(status).as(errors.toString()).isZero();
    }

    private Shell shell(String line) throws Exception {
        return Shell.run(
                project,
                Map.of(
                        "JAVA",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "CLASSPATH",
                        CLASS_PATH + File.pathSeparator + project.resolve("target/classes")),
                FUNCTIONS + line);
    }
}
