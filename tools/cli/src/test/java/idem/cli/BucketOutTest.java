package idem.cli;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cli.archive.Minio;
import idem.cli.manifest.LoadedManifest;
import idem.s3.Bucket;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A prefix in a bucket is held to the rules of a folder for {@code --out}. */
@Timeout(170)
class BucketOutTest {
    private static final String OUT = "--out=s3://runs/totals";

    private Minio minio;

    @TempDir
    Path folder;

    private OneNode node;

    @BeforeEach
    void startNode() throws IOException {
        minio = Minio.start(folder);
        ClientFixture.writeCommand(folder, folder.resolve("pids"));
        node = new OneNode(folder);
    }

    @AfterEach
    void stopNode() throws IOException {
        if (minio != null) {
            minio.close();
            node.close();
        }
    }

    @Test
    void aSlowRunLeavesAloneWhatAnotherHasDeliveredMeanwhile() throws Exception {
        Process slow = startSlowRun();
        finish(0, start("reference", "hello", OUT));
        node.idem(0, "cancel", 1);

        assertThat(finish(1, slow)).contains("something else has written");
        assertThat(filesUnderThePrefix("seen")).containsOnlyKeys("hello.txt");
    }

    @Test
    void norDoesItAddItsOtherResultsIfItHasAllOfThoseNames() throws Exception {
        Process slow = startSlowRun();
        finish(
                0,
                start(
                        "submit",
                        "stencil",
                        "--set=width=4",
                        "--set=height=3",
                        "--set=steps=100000",
                        "--set=report_every=100000",
                        OUT));
        Map<String, String> delivered = filesUnderThePrefix("before");
        while (!Invocation.of("results", 1, "--cluster", node.cluster()).out().contains("step-000200000")) {
            Thread.sleep(100);
        }
        node.idem(0, "cancel", 1);

        assertThat(finish(1, slow)).contains("something else has written");
        assertThat(filesUnderThePrefix("after")).isEqualTo(delivered);
    }

    @Test
    void resultsDoNotGoAmongTheInput() throws Exception {
        finish(0, start("reference", "hello", OUT));

        assertThat(finish(2, start("reference", "hello", "--input=s3://runs/totals/", OUT + "/monday")))
                .contains("would become part of the input");
        finish(0, start("reference", "hello", "--input=s3://runs/totals", OUT + "-monday"));
    }

    @Test
    void anObjectOfTheUsersInTheManifestsPlaceStays() throws Exception {
        var bucket = new Bucket("runs", minio.environment());
        byte[] own = "{\"entries\": []}".getBytes(StandardCharsets.UTF_8);
        Process slow = startSlowRun();
        var _ = bucket.put("totals.manifest", own, false);
        node.idem(0, "cancel", 1);

        assertThat(finish(1, slow)).contains("s3://runs/totals.manifest exists and is not a manifest");
        assertThat(finish(2, start("results", "1", OUT))).contains("exists and is not a manifest");
        assertThat(bucket.read("totals.manifest", 0, own.length)).isEqualTo(own);
    }

    private Map<String, String> filesUnderThePrefix(String out) throws IOException, InterruptedException {
        finish(0, start("reference", "hello", "--input=s3://runs/totals", "--out=" + folder.resolve(out)));
        return LoadedManifest.read(folder.resolve(out + ".manifest"))
                .manifest()
                .provenance()
                .inputs();
    }

    private Process startSlowRun() throws IOException {
        Process slow = start(
                "submit",
                "stencil",
                "--set=width=3",
                "--set=height=3",
                "--set=steps=100000000",
                "--set=report_every=100000",
                OUT);
        slow.inputReader()
                .lines()
                .filter(line -> line.contains("is run 1"))
                .findFirst()
                .orElseThrow();
        return slow;
    }

    private Process start(String... arguments) throws IOException {
        var command = new ProcessBuilder(
                        Stream.concat(Stream.of("sh", folder.resolve("idem").toString()), Stream.of(arguments))
                                .toList())
                .redirectErrorStream(true);
        command.environment().keySet().removeIf(name -> name.startsWith("AWS_"));
        command.environment().putAll(minio.environment());
        command.environment().put("IDEM_CLUSTER", node.cluster().toString());
        return command.start();
    }

    private static String finish(int exitCode, Process process) throws InterruptedException {
        String said = process.inputReader().lines().collect(Collectors.joining("\n"));
        assertThat(process.waitFor()).as(said).isEqualTo(exitCode);
        return said;
    }
}
