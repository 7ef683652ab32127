package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.client.ClusterClient;
import idem.cluster.transport.Address;
import idem.cluster.transport.Build;
import idem.cluster.transport.ClusterConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A process of another build submits a run with a key. This process, whose node has taken over the cluster, gives the key again. */
@Timeout(300)
class KeysAfterAnUpgradeTest extends OnOneNode {
    @Test
    void aKeyFollowsTheClassesAndNotTheJar() throws Exception {
        Path jar = folder.resolve("model.jar");
        compile(3);
        pack(jar);
        node.close();
        Address address = ClusterConfig.load(node.cluster()).founders().getFirst();
        Process earlier = onAnotherBuild(
                "node",
                "--address",
                address,
                "--data",
                folder.resolve("data"),
                "--machine=only",
                "--cores=1",
                "--warm-up=0");
        try {
            awaitNode(false);
            assertThat(onAnotherBuild("submit", jar, "--key=nightly").waitFor())
                    .as(Files.readString(folder.resolve("log")))
                    .isZero();
        } finally {
            earlier.destroyForcibly().waitFor();
        }
        node.start();
        awaitNode(true);

        compile(7);
        assertThat(node.idem(2, "submit", jar, "--key=nightly").err()).contains("another program");

        compile(3);
        Path renamed = Files.move(jar, folder.resolve("renamed.jar"));
        node.idem(0, "submit", renamed, "--key=nightly", "--out", folder.resolve("out"));
        assertThat(folder.resolve("out/rate.txt")).hasContent("rate 3");
    }

    private void awaitNode(boolean ofThisBuild) throws IOException, InterruptedException {
        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(node.cluster()))) {
            while (client.status().live().stream()
                    .noneMatch(live -> live.who().build().equals(Build.id()) == ofThisBuild)) {
                Thread.sleep(100);
            }
        }
    }

    private void compile(int rate) throws IOException {
        Path library = Files.writeString(
                folder.resolve("Rates.java"),
                "package rates; public final class Rates { public static int percent() { return " + rate + "; } }");
        Path model = Files.writeString(folder.resolve("Model.java"), """
                package model;
                import idem.api.*;
                public final class Model implements Program {
                    public interface Job { void go(); }
                    public void wire(Wiring wiring) {
                        Publisher out = wiring.publisher("rate.txt");
                        wiring.create("job", Job.class, () -> out.publish("rate.txt", "rate " + rates.Rates.percent())).go();
                    }
                }
                """);
        run(
                "javac",
                "-proc:none",
                "-cp",
                System.getProperty("java.class.path"),
                "-d",
                folder.resolve("classes"),
                library,
                model);
    }

    private void pack(Path jar) throws IOException {
        Path manifest = Files.writeString(folder.resolve("manifest"), "Class-Path: classes/\n");
        run("jar", "cfm", jar, manifest, "-C", folder.resolve("classes"), "model");
    }

    private static void run(String tool, Object... arguments) {
        String[] words = Stream.of(arguments).map(String::valueOf).toArray(String[]::new);
        assertThat(ToolProvider.findFirst(tool).orElseThrow().run(System.out, System.err, words))
                .isZero();
    }

    private Process onAnotherBuild(Object... arguments) throws IOException {
        return OtherBuild.start(
                OtherBuild.jvmOptions(folder),
                folder.resolve("log"),
                Stream.concat(Stream.of(arguments), Stream.of("--cluster", node.cluster()))
                        .toArray());
    }
}
