package idem.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.api.Column;
import idem.api.TableWriter;
import idem.cli.archive.FaultyProxy;
import idem.cli.archive.Minio;
import idem.cli.manifest.InputHasher;
import idem.cluster.client.ClusterClient;
import idem.cluster.input.ChunkedFile;
import idem.cluster.store.DurableFiles;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.ports.BucketRange;
import idem.engine.ports.ChunkedBlob;
import idem.s3.Bucket;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.input.FileContent;
import idem.verifier.input.RandomAccessInput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Nodes read their input from a bucket, whose server fails most requests. Only they have its keys, since clients run in this JVM. */
@Timeout(400)
class BucketInputTest {
    /** With A or E in it, this has the same MD5. */
    private static final String ONE_MD5 = "TEXTCOLLBYfGiJUETHQ4h%scKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak";

    private final List<Process> nodes = new ArrayList<>();

    @TempDir
    Path root;

    private Minio minio;
    private FaultyProxy proxy;
    private Bucket bucket;
    private Path jar;

    @BeforeEach
    void startTheServer() throws IOException {
        minio = Minio.start(Files.createDirectory(root.resolve("server")));
        proxy = new FaultyProxy(minio.address());
        bucket = new Bucket("runs", minio.environment());
        jar = root.resolve("scan.jar");
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Scan", jar);
    }

    @AfterEach
    void stopAll() throws IOException {
        nodes.forEach(node -> node.destroyForcibly().onExit().join());
        if (minio != null) {
            proxy.close();
            minio.close();
        }
    }

    @Test
    void aSubmittersRunOutlastsAKilledNodeAndAnOutageAndLeavesNoCopy() throws Exception {
        byte[] large = put("in/large", 2 * ChunkedBlob.CHUNK_BYTES + 7);
        put("in/year=2027/part 0+1", 100_000);
        put("in/empty", 0);
        found(3);
        Object[] submit = {"submit", jar, "--input=s3://runs/in", "--key=tonight", "--detach"};

        as("ann", 0, "submit", "hello", "--input=s3://runs/in");
        int reads = proxy.reads();
        proxy.refuseReads(true);
        assertThat(as("ann", 0, submit)).isEqualToIgnoringWhitespace("2");
        while (!as("ann", 0, "status", 2).contains("has not come from S3")) {
            Thread.sleep(500);
        }
        assertThat(proxy.reads()).as("the hashes were remembered").isEqualTo(reads);
        nodes.getLast().destroyForcibly();
        // A node tries a request for six seconds.
        Thread.sleep(2_000);
        proxy.refuseReads(false);
        as("ann", 0, "wait", 2, "--out", root.resolve("out"));

        Invocation verified = Invocation.of("verify", jar, "--input", root.resolve("in"), "--out", root.resolve("out"));
        assertThat(verified.out()).as(verified.toString()).contains("identical");
        assertThat(root.resolve("out.manifest")).content().contains(Sha256.of(large));
        assertThat(new DurableFiles(root.resolve("data0/blobs")).hashes())
                .isNotEmpty()
                .doesNotContain(Sha256.of(Arrays.copyOf(large, ChunkedBlob.CHUNK_BYTES)));
        nodes.forEach(node -> node.destroyForcibly().onExit().join());
        try (Stream<Path> files = Files.walk(root)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                boolean hasAKey =
                        Stream.of(Minio.KEY, Minio.SECRET).anyMatch(Files.readString(file, ISO_8859_1)::contains);
                assertThat(hasAKey && !file.startsWith(root.resolve("server")))
                        .as(file.toString())
                        .isFalse();
            }
        }
    }

    @Test
    void aWhatIfSeesAnObjectThatWasWrittenAgain() throws Exception {
        put("in/claims", new byte[500]);
        put("in/rates", new byte[500]);
        found(1);
        as("ann", 0, "submit", jar, "--input=s3://runs/in");
        put("in/rates", 500);

        assertThat(as("ann", 0, "submit", jar, "--input=s3://runs/in", "--reuse=1", "--out", root.resolve("out")))
                .contains("objects skipped: 10 of 13");
        Invocation verified = Invocation.of("verify", jar, "--input", root.resolve("in"), "--out", root.resolve("out"));
        assertThat(verified.out()).as(verified.toString()).contains("identical");
    }

    @Test
    void aRunReadsOnlyTheBytesThatWereHashedAndOnlyWhereItMay() throws Exception {
        put("in/claims", 1_000);
        byte[] secret = put("inner/salaries", 500);
        found(1);
        as("ann", 0, "submit", jar, "--input=s3://runs/in", "--key=tonight");

        try (ClusterClient client = connect("owner")) {
            RandomAccessInput hashed =
                    client.inputInBucket("s3://runs/in", _ -> {}).orElseThrow();
            put("in/claims", 1_001);
            assertThat(failureOf(client, hashed)).contains("s3://runs/in/claims has been changed or deleted");

            String tag = bucket.find("inner/salaries").orElseThrow().version();
            for (String key : List.of("inner/salaries", "in/../inner/salaries")) {
                var chunk = new BlobRef(
                        Sha256.of(secret), secret.length, List.of(), new BucketRange("runs", key, tag, "", 0));
                assertThat(failureOf(client, inputOf(chunk))).contains("s3://runs/" + key + " is not among the places");
            }
            var huge = new BlobRef(
                    Sha256.of(secret), Integer.MAX_VALUE, List.of(), new BucketRange("runs", "in/claims", tag, "", 0));
            assertThat(failureOf(client, inputOf(huge))).contains("can't have a chunk");
        }
        assertThat(as("ann", 2, "submit", jar, "--input=s3://runs/in", "--key=tonight"))
                .contains("has another input");
        assertThat(as("ann", 2, "submit", jar, "--input=s3://runs/inner"))
                .contains("s3://runs/inner/ is not among the places", "needs the variable");
        assertThat(as("ann", 2, "submit", jar, "--input=s3://runs/in/none")).contains("has nothing under it");
        try (ClusterClient reader = connect("rita")) {
            assertThatThrownBy(() -> reader.inputInBucket("s3://runs/in", _ -> {}))
                    .hasMessageContaining("no node has answered");
        }
        assertThat(root.resolve("log0")).content().contains("refused a request (BUCKETS)");
    }

    @Test
    void otherBytesWithTheSameETagAreAnotherInput() throws Exception {

        var _ = bucket.put("in/claims", ONE_MD5.formatted("A").getBytes(ISO_8859_1), false);
        Bucket.Entry before = bucket.find("in/claims").orElseThrow();
        found(1);
        as("ann", 0, "submit", jar, "--input=s3://runs/in", "--key=tonight");

        byte[] edited = ONE_MD5.formatted("E").getBytes(ISO_8859_1);
        var _ = bucket.put("in/claims", edited, true);
        assertThat(bucket.find("in/claims")).contains(before);

        assertThat(as("ann", 2, "submit", jar, "--input=s3://runs/in", "--key=tonight"))
                .contains("has another input");
        as("ann", 0, "submit", jar, "--input=s3://runs/in", "--out", root.resolve("out"));
        assertThat(root.resolve("out.manifest")).content().contains(Sha256.of(edited));
    }

    @Test
    void andSoTheyAreWithTheSameTimeToo() throws Exception {
        assertThatOtherBytesAreNoticed(false);
    }

    @Test
    void evenIfTheServerKeepsNoChecksum() throws Exception {
        assertThatOtherBytesAreNoticed(true);
    }

    private void assertThatOtherBytesAreNoticed(boolean hidesChecksums) throws Exception {
        var _ = bucket.put("in/claims", ONE_MD5.formatted("A").getBytes(ISO_8859_1), false);
        proxy.stopClock();
        proxy.hideChecksums(hidesChecksums);
        found(1);
        as("ann", 0, "submit", jar, "--input=s3://runs/in", "--key=tonight");

        byte[] edited = put("in/claims", ONE_MD5.formatted("E").getBytes(ISO_8859_1));

        assertThat(as("ann", 2, "submit", jar, "--input=s3://runs/in", "--key=tonight"))
                .contains("has another input");
        as("ann", 0, "submit", jar, "--input=s3://runs/in", "--reuse=1", "--out", root.resolve("out"));
        assertThat(root.resolve("out.manifest")).content().contains(Sha256.of(edited));
        Invocation verified = Invocation.of("verify", jar, "--input", root.resolve("in"), "--out", root.resolve("out"));
        assertThat(verified.out()).as(verified.toString()).contains("identical");
    }

    @Test
    void aNodeWiresTheRunOnceAndTheClusterKeepsNothingUnpacked() throws Exception {
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Ledgers", jar);
        byte[] large = ("loss,note\n" + ("3," + "x".repeat(97) + "\n").repeat(100_000)).getBytes(ISO_8859_1);
        var zipped = new ByteArrayOutputStream();
        try (var out = new GZIPOutputStream(zipped)) {
            out.write(large);
        }
        put("in/large.csv.gz", zipped.toByteArray());
        put("in/small.csv", "loss\n20\n".getBytes(ISO_8859_1));
        put("bob/odd.csv", "gain\n20\n".getBytes(ISO_8859_1));
        found(1);

        as("ann", 0, "submit", jar, "--input=s3://runs/in", "--out", root.resolve("out"));
        proxy.refuseReads(true);
        as("ann", 0, "submit", jar, "--input=s3://runs/in", "--detach");
        proxy.refuseReads(false);

        as("ann", 0, "wait", 2, "--out", root.resolve("again"));
        assertThat(root.resolve("again/sum")).hasContent("300020");
        Invocation verified = Invocation.of("verify", jar, "--input", root.resolve("in"), "--out", root.resolve("out"));
        assertThat(verified.out()).as(verified.toString()).contains("identical");
        assertThat(new DurableFiles(root.resolve("data0/blobs")).hashes())
                .doesNotContain(
                        Sha256.of(Arrays.copyOf(large, ChunkedBlob.CHUNK_BYTES)), Sha256.of(zipped.toByteArray()));
        assertThat(as("bob", 2, "submit", jar, "--input=s3://runs/bob")).contains("odd.csv", "loss");
    }

    @Test
    void aNodeGivesUpAnEndlessWiringAfterTwiceAClientsLimit() throws Exception {
        Jars.pack(Path.of("target/test-classes"), "idem/samples/EndlessWiring", jar);
        put("in/claims", 10);
        found(1);

        assertThat(as("ann", 2, "submit", jar, "--input=s3://runs/in")).contains("did not finish in 120 s");
    }

    @Test
    void aRunFetchesOnlyTheColumnThatItReads() throws Exception {
        Jars.pack(Path.of("target/test-classes"), "idem/samples/Ledgers", jar);
        TableWriter table =
                TableWriter.of("t.parquet", Column.int64("noise"), Column.int32("loss"), Column.float64("more"));
        var random = new Random(1);
        IntStream.range(0, 200_000)
                .forEach(row -> table.add(random.nextLong())
                        .add(row % 10)
                        .add(random.nextDouble())
                        .endRow());
        byte[] file = put("in/t.parquet", table.finish());
        found(1);
        try (ClusterClient client = connect("ann")) {
            assertThat(client.inputInBucket("s3://runs/in", _ -> {})
                            .orElseThrow()
                            .open("t.parquet")
                            .sha256())
                    .isEqualTo(Sha256.of(file));
        }
        long hashed = proxy.bytesRead();

        as("ann", 0, "submit", jar, "--input=s3://runs/in", "--out", root.resolve("out"));

        assertThat(root.resolve("out/sum")).hasContent("900000");
        assertThat(proxy.bytesRead() - hashed).isLessThan(file.length / 10);
    }

    @Test
    void aClientWithoutKeysArchivesTheInputByWayOfTheNodes() throws Exception {
        byte[] claims = put("in/claims", ChunkedBlob.CHUNK_BYTES + 7);
        found(1);
        Path archive = Files.createDirectory(root.resolve("archive"));

        as("ann", 0, "submit", jar, "--input=s3://runs/in", "--archive", archive);

        assertThat(archive.resolve("inputs").resolve(Sha256.of(claims))).hasBinaryContent(claims);
    }

    @Test
    void aSubmitterReadsNoPlaceOfAnothersThoughItIsCachedAndRemembered() throws Exception {
        byte[] secret = put("bob/salaries", 500);
        put("in/claims", new byte[500]);
        found(1);
        as("bob", 0, "submit", jar, "--input=s3://runs/bob");
        BlobRef bobs;
        try (ClusterClient bob = connect("bob")) {
            FileContent file =
                    bob.inputInBucket("s3://runs/bob", _ -> {}).orElseThrow().open("salaries");
            assertThat(file.read(0, secret.length)).isEqualTo(secret);
            bobs = ((ChunkedFile) file).chunks().getFirst();
        }

        assertThat(as("ann", 2, "submit", jar, "--input=s3://runs/bob", "--reuse=1"))
                .contains("s3://runs/bob/ is not among the places that the certificate of ann allows");
        String tag = bucket.find("in/claims").orElseThrow().version();
        var disguised =
                new BlobRef(bobs.sha256(), bobs.size(), List.of(), new BucketRange("runs", "in/claims", tag, "", 0));
        try (ClusterClient ann = connect("ann")) {
            assertThatThrownBy(() -> submit(ann, inputOf(bobs))).hasMessageContaining("the certificate of ann");
            assertThatThrownBy(() -> submit(ann, inputOf(disguised))).hasMessageContaining("has other bytes");
        }
    }

    private String failureOf(ClusterClient client, RandomAccessInput input) throws IOException {
        return as("owner", 1, "wait", submit(client, input));
    }

    private long submit(ClusterClient client, RandomAccessInput input) throws IOException {
        return client.submit(
                "scan",
                Verifier.check(ProgramSource.ofJar(jar), input),
                Files.readAllBytes(jar),
                InputHasher.hash(input));
    }

    private static RandomAccessInput inputOf(BlobRef chunk) {
        var file = new ChunkedFile(chunk.sha256(), List.of(chunk), (_, _, _, _, _) -> {
            throw new AssertionError("the wiring reads nothing");
        });
        return new RandomAccessInput() {
            @Override
            public List<String> files() {
                return List.of("file");
            }

            @Override
            public FileContent open(String name) {
                return file;
            }
        };
    }

    private byte[] put(String key, int size) throws IOException {
        byte[] bytes = new byte[size];
        new Random(size).nextBytes(bytes);
        return put(key, bytes);
    }

    /** Also keeps a copy under the root. */
    private byte[] put(String key, byte[] bytes) throws IOException {
        var _ = bucket.put(key, bytes, true);
        Files.createDirectories(root.resolve(key).getParent());
        Files.write(root.resolve(key), bytes);
        return bytes;
    }

    private void found(int count) throws IOException {
        as("owner", 0, "cluster", "init", "--tls", "--nodes", count);
        as("owner", 0, "cluster", "issue", "--role=submitter", "--input-places=s3://runs/in", "--out", root, "ann");
        as("owner", 0, "cluster", "issue", "--role=submitter", "--input-places=s3://runs/bob/", "--out", root, "bob");
        as("owner", 0, "cluster", "issue", "--role=reader", "--out", root, "rita");
        Map<String, String> environment = minio.environment();
        environment.putAll(Map.of(
                "AWS_ENDPOINT_URL", proxy.url(), "IDEM_INPUT_PLACES", "s3://other, s3://runs/in, s3://runs/bob"));
        var prelude = new StringBuilder("export");
        environment.forEach((name, value) -> prelude.append(" %s='%s'".formatted(name, value)));
        for (Address address : ClusterConfig.load(root.resolve("owner")).founders()) {
            nodes.add(NodeProcess.start(
                    prelude.toString(),
                    root.resolve("log" + nodes.size()),
                    "--cluster=" + root.resolve("owner"),
                    "--address=" + address,
                    "--data=" + root.resolve("data" + nodes.size()),
                    "--cores=1",
                    "--found"));
        }
        try (ClusterClient client = ClusterClient.connect(ClusterConfig.load(root.resolve("owner")))) {
            client.awaitMembers(count);
        }
    }

    private ClusterClient connect(String folder) throws IOException {
        return ClusterClient.connect(
                ClusterConfig.load(root.resolve(folder)), Duration.ofSeconds(folder.equals("rita") ? 5 : 60));
    }

    private String as(String folder, int exitCode, Object... words) {
        Invocation call = Invocation.of(Stream.concat(Stream.of(words), Stream.of("--cluster", root.resolve(folder)))
                .toArray());
        assertThat(call.exitCode()).as("%s: %s", List.of(words), call).isEqualTo(exitCode);
        return call.out() + call.err();
    }
}
