package idem.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Address;
import idem.cluster.transport.Build;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs Idem on a copy of this JDK, which has the same version and other data. */
@Timeout(240)
class OtherJdkDataTest {
    @TempDir
    Path folder;

    private Path jdk;

    /** A JVM finds its home by the real paths of its launcher and its libraries, so only the large data are linked. */
    @BeforeEach
    void copyTheJdk() throws IOException {
        Path home = Path.of(System.getProperty("java.home"));
        jdk = folder.resolve("jdk");
        for (String part : List.of("bin", "conf", "lib")) {
            try (Stream<Path> files = Files.walk(home.resolve(part))) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    Path copy = jdk.resolve(home.relativize(file));
                    Files.createDirectories(copy.getParent());
                    if (file.toString().matches(".*(/modules|\\.jsa|\\.zip|\\.sym)")) {
                        Files.createSymbolicLink(copy, file);
                    } else {
                        Files.copy(file, copy);
                    }
                }
            }
        }
    }

    @Test
    void aNodeWithOtherTimeZonesTakesNoRun() throws Exception {
        Path rules = jdk.resolve("lib/tzdb.dat");
        Files.writeString(
                rules, Files.readString(rules, ISO_8859_1).replaceFirst("20\\d\\d[a-z]", "2099z"), ISO_8859_1);
        Address address = FreePorts.onLoopback(1).getFirst();
        Path cluster = folder.resolve("cluster");
        var _ = ClusterConfig.create(cluster, List.of(address), false);
        Process node = start(
                "node",
                "--cluster",
                cluster,
                "--address",
                address,
                "--data",
                folder.resolve("data"),
                "--found",
                "--warm-up",
                0);
        try {
            while (node.isAlive() && !output().contains("listening")) {
                Thread.sleep(50);
            }
            Invocation submit = Invocation.of("submit", "hello", "--cluster", cluster, "--out", folder.resolve("out"));
            assertThat(submit.exitCode()).as(submit.out()).isNotZero();
            assertThat(submit.err()).contains("no node has this client's build, " + Build.id(), "time zones");
            assertThat(Invocation.of("runs", "--cluster", cluster).out()).contains("no runs");
        } finally {
            node.destroyForcibly().waitFor();
        }
    }

    @Test
    void theBuildIsAnotherOnlyOnceTheDataAre() throws Exception {
        assertThat(version()).isEqualTo(Build.describe());

        Files.writeString(jdk.resolve("lib/currency.properties"), "JP=JPZ,999,0\n");
        Files.writeString(Files.createDirectory(jdk.resolve("conf/chronology")).resolve("notes.txt"), "");
        Path rules = jdk.resolve("lib/tzdb.dat");
        Files.writeString(rules, Files.readString(rules, ISO_8859_1).replace("Vancouver", "Vancouvez"), ISO_8859_1);
        String zones = Build.describe().replaceFirst(",.*", "");
        assertThat(version()).contains("added currencies", "added calendars").doesNotContain(zones);
    }

    private String version() throws Exception {
        assertThat(start("--version").waitFor()).as(output()).isZero();
        return output().strip();
    }

    private String output() throws IOException {
        return Files.readString(folder.resolve("log"));
    }

    private Process start(Object... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                jdk.resolve("bin/java").toString(),
                "-Xmx256m",
                "-cp",
                System.getProperty("java.class.path"),
                IdemCommand.class.getName()));
        Stream.of(arguments).map(String::valueOf).forEach(command::add);
        return new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile())
                .start();
    }
}
