package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** {@code idem status} says why a run computed something again. */
@Timeout(170)
class EditsInStatusTest extends OnOneNode {
    private static final String SOURCE = """
            package model;
            public class Main implements idem.api.Program {
                public interface Pricer { void price(); }
                public void wire(idem.api.Wiring wiring) {
                    var results = wiring.publisher("price.txt");
                    wiring.create("pricer", Pricer.class, () -> results.publish("price.txt", "" + rate(1, "") + fee())).price();
                }
                static int rate(int year, String peril) { return 3; }
                static int fee() { return 4; }
            }
            """;

    @Test
    void itNamesEachFileSettingAndMethodThatDiffersFromTheBases() throws IOException {
        Path in = Files.createDirectory(folder.resolve("in"));
        Files.writeString(in.resolve("settings.csv"), "key,value\nseed,1\nscale,2\nyears,3\n");
        Files.writeString(in.resolve("same.csv"), "a");
        Files.writeString(in.resolve("old.csv"), "a");
        Path jar = jarOf(SOURCE);
        node.idem(0, "submit", jar, "--input", in);
        node.idem(0, "submit", jar, "--input", in, "--reuse=1");
        Files.writeString(in.resolve("settings.csv"), "key,value\nseed,1\nscale,5\nyears,3\n");
        Files.move(in.resolve("old.csv"), in.resolve("new.csv"));
        Path edited = jarOf("\n\n" + SOURCE.replace("return 3", "return 5"));
        node.idem(0, "submit", edited, "--input", in, "--set=years=4", "--reuse=1");

        assertThat(node.idem(0, "status", "2").out()).contains("no file, setting or method differs");
        assertThat(node.idem(0, "status", "3")
                        .out()
                        .lines()
                        .filter(line -> line.startsWith("    the "))
                        .map(String::strip))
                .containsExactly(
                        "the setting scale differs",
                        "the setting years differs",
                        "the file new.csv is new",
                        "the file old.csv is gone",
                        "the file settings.csv differs",
                        "the method model.Main.rate(int, String) differs");
        assertThat(node.idem(0, "status", "3", "--json").out())
                .contains("{\"kind\":\"method\",\"name\":\"model.Main.rate(int, String)\",\"how\":\"differs\"}");

        node.idem(0, "delete", "1");
        assertThat(node.idem(0, "status", "3").out()).contains("base: run 1").doesNotContain("differs");
    }

    private Path jarOf(String source) throws IOException {
        Path classes = Files.createTempDirectory(folder, "classes");
        Path file = Files.writeString(classes.resolve("Main.java"), source);
        String classPath = System.getProperty("java.class.path");
        assertThat(ToolProvider.getSystemJavaCompiler()
                        .run(
                                null,
                                null,
                                null,
                                "-proc:none",
                                "-cp",
                                classPath,
                                "-d",
                                classes.toString(),
                                file.toString()))
                .isZero();
        Path jar = classes.resolve("model.jar");
        Jars.pack(classes, "model/Main", jar);
        return jar;
    }
}
