package idem.cli.program;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.FileTrouble;
import idem.cli.command.Subcommand;
import idem.cluster.transport.Build;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code idem new}. */
@Command(name = "new", description = "Write a Maven project with a small program, its input and a test.")
public final class NewCommand extends Subcommand {
    /** Where each of the templates in {@code project/} goes. */
    private static final Map<String, String> FILES = Map.of(
            "pom.xml", "pom.xml",
            "README.md", "README.md",
            "gitignore", ".gitignore",
            "losses.csv", "input/losses.csv",
            "Model.java", "src/main/java/model/Model.java",
            "ModelTest.java", "src/test/java/model/ModelTest.java");

    private static final Pattern BLANK = Pattern.compile("@([A-Z]+)@");

    private static final String STEPS = """
            mvn -q package
            idem run target/@NAME@.jar --input input --out results
            idem verify target/@NAME@.jar --input input --out results
            """;

    private static final String REPOSITORY = """

              <!-- Idem's jars come from the release that wrote this project. Change this if they move. -->
              <repositories>
                <repository><id>idem</id><url>@URL@</url></repository>
              </repositories>
            """;

    @Parameters(
            paramLabel = "DIR",
            description = "The project's folder, which must be new or empty. The jar is named after it.")
    private Path folder = Path.of("");

    @Override
    public Integer call() throws URISyntaxException {
        String name = jarName();
        String steps = STEPS.replace("@NAME@", name);
        Optional<String> repository = repositoryOfRelease();
        try {
            write(Map.of(
                    "NAME",
                    name,
                    "VERSION",
                    Build.version(),
                    "STEPS",
                    steps,
                    "REPOSITORY",
                    repository.map(url -> REPOSITORY.replace("@URL@", url)).orElse("")));
        } catch (IOException e) {
            throw CommandException.badUsage(
                    "can't write the project to " + folder + " (" + FileTrouble.reason(e) + "); name another folder");
        }
        stdout().println("wrote a project to " + folder);
        if (repository.isEmpty()) {
            stdout().println("Run scripts/install in Idem's sources once, to give Maven the jars of this build.");
        }
        stdout().println("In that folder, these commands build, test, run and check it:");
        String javaHome = System.getProperty("java.home").replace("'", "'\\''");
        stdout().print(("export JAVA_HOME='" + javaHome + "'\n" + steps).indent(2));
        return ExitCode.DONE;
    }

    /** Keeps of the folder's name what Maven allows in an artifact's. */
    private String jarName() {
        String name = Objects.toString(folder.toAbsolutePath().normalize().getFileName(), "")
                .replaceAll("[^\\w.]+", "-")
                .replaceAll("^[-.]+|[-.]+$", "");
        return name.isEmpty() ? "model" : name;
    }

    private void write(Map<String, String> values) throws IOException {
        try (Stream<Path> entries = Files.list(Files.createDirectories(folder))) {
            if (entries.anyMatch(entry -> !entry.endsWith(".git"))) {
                throw CommandException.badUsage(folder + " is not empty, so nothing was written; name a new folder");
            }
        }
        for (var file : FILES.entrySet()) {
            String text = BLANK.matcher(template(file.getKey()))
                    .replaceAll(blank -> Matcher.quoteReplacement(Objects.requireNonNull(values.get(blank.group(1)))));
            Path path = folder.toAbsolutePath().resolve(file.getValue());
            Files.createDirectories(Objects.requireNonNull(path.getParent()));
            Files.writeString(path, text, StandardOpenOption.CREATE_NEW);
        }
    }

    private static String template(String name) throws IOException {
        try (InputStream in =
                Objects.requireNonNull(NewCommand.class.getResourceAsStream("project/" + name + ".template"))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    /** Returns the URL, ready for XML, of the Maven repository that a release has beside its {@code lib}. */
    private static Optional<String> repositoryOfRelease() throws URISyntaxException {
        Path jar = Path.of(NewCommand.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI());
        return Optional.ofNullable(jar.getParent())
                .map(lib -> lib.resolveSibling("maven"))
                .filter(Files::isDirectory)
                .map(maven -> maven.toUri().toString().replace("&", "%26"));
    }
}
