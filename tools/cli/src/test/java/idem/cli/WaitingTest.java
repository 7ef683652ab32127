package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a scheduler sees of {@code wait} when the cluster is down, and of any command that it has mistyped. */
@Timeout(170)
class WaitingTest extends OnOneNode {
    @Test
    void aWaitThatBeginsInAnOutageOutlastsIt() throws Exception {
        node.idem(0, "submit", "hello", "--detach");
        node.close();
        var err = new StringWriter();
        var out = new StringWriter();

        CompletableFuture<Integer> waiting = CompletableFuture.supplyAsync(
                () -> IdemCommand.execute(
                        new PrintWriter(out),
                        new PrintWriter(err),
                        "wait",
                        "1",
                        "--json",
                        "--out=" + folder.resolve("out"),
                        "--cluster=" + node.cluster()),
                Thread::startVirtualThread);
        while (!waiting.isDone() && !err.toString().contains("no node of the cluster answers")) {
            Thread.sleep(50);
        }
        node.start();

        assertThat(waiting.get()).as(err.toString()).isZero();
        assertThat(folder.resolve("out/hello.txt")).hasContent("Hello, world!");
        assertThat(out.toString()).contains("\"files\":[\"hello.txt\"]");
    }

    @Test
    void itsTimeoutHoldsThereToo() throws IOException {
        node.idem(0, "submit", "hello", "--detach");
        node.close();

        assertThat(node.idem(4, "wait", 1, "--timeout=1").err()).contains("stopped waiting after 1 s");
    }

    @Test
    void aRunThatIsKnownToBeOverIsNotSaidToGoOn() throws IOException {
        node.idem(0, "submit", "hello");
        // The warning about this line comes just after the command has learnt that its run is over.
        Files.writeString(node.cluster().resolve("submitted"), "2 " + UUID.randomUUID() + "\n");
        var err = new StringWriter();
        var stopsTheNode = new PrintWriter(err) {
            @Override
            public void println(String line) {
                super.println(line);
                assertThatCode(node::close).doesNotThrowAnyException();
            }
        };

        int exitCode = IdemCommand.execute(
                new PrintWriter(new StringWriter()),
                stopsTheNode,
                "wait",
                "1",
                "--timeout=0",
                "--cluster=" + node.cluster());

        assertThat(exitCode).as(err.toString()).isOne();
        assertThat(err.toString()).contains("the run is over");
    }

    @Test
    void aFullDiskIsNoMistakeOfTheCallers() throws Exception {
        Path idem = ClientFixture.writeCommand(folder, folder.resolve("pids"));
        Files.createDirectory(folder.resolve("full"));
        String onAFullDisk = "unshare -rm sh -c 'mount -t tmpfs -o nr_inodes=1 none full && %s'";
        assumeTrue(
                Shell.run(folder, Map.of(), onAFullDisk.formatted("true")).exitCode() == 0,
                "no mount namespace can be made");

        Shell ran = Shell.run(folder, Map.of(), onAFullDisk.formatted(idem + " reference hello --out full/out"));

        assertThat(ran.exitCode()).as(ran.output()).isOne();
        assertThat(ran.output()).contains("No space left");
    }

    @Test
    void aBadOptionHasItsJson() {
        assertThat(node.idem(2, "wait", "--timeout=soon", "--json").out())
                .startsWith("{\"error\":")
                .contains("soon", "\"exit_code\":2");
        assertThat(node.idem(2, "submit", "--json").out()).contains("\"exit_code\":2");
        assertThat(node.idem(2, "wait", "--timeout=soon", "--", "--json").out()).isEmpty();
    }
}
