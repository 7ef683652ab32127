package idem.runner;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A class of tests, and the folder of the module that has it. */
record TestClass(Path module, String name) {
    private static final Pattern MODULE = Pattern.compile("<module>([^<]+)</module>");

    /** The names that Maven's Surefire takes for tests. */
    private static final Pattern SOURCE = Pattern.compile("(Test\\w*|\\w*(Test|Tests|TestCase))\\.java");

    /** Finds the test classes of every module that the project's pom lists. */
    static List<TestClass> in(Path project) throws IOException {
        List<TestClass> found = new ArrayList<>();
        for (var match : MODULE.matcher(Files.readString(project.resolve("pom.xml")))
                .results()
                .toList()) {
            Path module = project.resolve(match.group(1));
            Path sources = module.resolve("src/test/java");
            if (Files.isDirectory(sources)) {
                try (Stream<Path> files = Files.walk(sources)) {
                    files.filter(file -> SOURCE.matcher(String.valueOf(file.getFileName()))
                                    .matches())
                            .map(file -> sources.relativize(file).toString())
                            .map(file -> file.replaceFirst("\\.java$", "").replace(File.separatorChar, '.'))
                            .sorted()
                            .forEach(name -> found.add(new TestClass(module, name)));
                }
            }
        }
        return found;
    }

    /** Says whether the class runs on a simulator's clock, so that being kept waiting can't change its verdict. */
    boolean isSimulated() {
        return name.startsWith("idem.testkit.cluster.") || name.startsWith("idem.testkit.simulation.");
    }

    /** Returns the module's own classes, and then the dependencies that the build has listed. */
    List<String> classPath() throws IOException {
        Path target = module.resolve("target");
        return List.of(
                target.resolve("test-classes").toString(),
                target.resolve("classes").toString(),
                Files.readString(target.resolve("test.classpath")).strip());
    }
}
