package idem.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.cluster.transport.Sha256;
import idem.s3.Bucket;
import idem.verifier.input.FileContent;
import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

@Timeout(240)
class S3StoreTest {
    @TempDir
    static Path folder;

    private static Minio minio;

    @BeforeAll
    static void start() throws IOException {
        minio = Minio.start(folder);
    }

    @AfterAll
    static void stop() {
        Optional.ofNullable(minio).ifPresent(Minio::close);
    }

    @Test
    void aListingOfSeveralPagesHasEveryNameAsItWasWritten() throws IOException {
        var store = new S3Store("s3://runs/pages", minio.environment());
        Map<String, FileContent> files = new TreeMap<>();
        Stream.concat(
                        Stream.of("a b+c%20&<d>?#.csv", "year=2027/Z\u00fcrich ", "~*"),
                        IntStream.range(0, 1001).mapToObj(i -> "part-" + i))
                .forEach(name -> files.put(name, FileContent.of(name.getBytes(StandardCharsets.UTF_8))));
        files.put("empty", FileContent.of(new byte[0]));
        new S3Store("s3://runs", minio.environment()).put("pages-beside/other", "");

        Transfers.upload(files, store);

        var input = new DownloadedInput(store);
        assertThat(input.files()).containsExactlyElementsOf(files.keySet());
        files.forEach((name, content) -> assertThat(input.open(name).sha256()).isEqualTo(content.sha256()));
    }

    @Test
    void aLargeObjectGoesBothWaysThoughMostRequestsFail() throws IOException {
        byte[] bytes = new byte[2 * Transfers.PIECE_BYTES + 1];
        new Random(1).nextBytes(bytes);
        try (var proxy = new FaultyProxy(minio.address())) {
            var store = storeWith("AWS_ENDPOINT_URL", proxy.url());

            store.put("large", FileContent.of(bytes));

            assertThat(new DownloadedInput(store).open("large").sha256()).isEqualTo(Sha256.of(bytes));
            assertThat(proxy.brokenOff()).isGreaterThanOrEqualTo(3);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, Transfers.PIECE_BYTES + 1})
    void aStoreThatOverwritesNothingTakesOnlyTheSameBytesAgain(int size) throws IOException {
        var store = new S3Store("s3://runs/once-" + size, minio.environment(), false);
        byte[] other = new byte[size];
        other[size - 1] = 1;
        store.put("total", FileContent.of(new byte[size]));

        store.put("total", FileContent.of(new byte[size]));

        assertThatThrownBy(() -> store.put("total", FileContent.of(other)))
                .hasMessageContaining("something else has written");
        assertThat(store.read("total", size - 1, 1)).containsExactly(0);
    }

    /** Otherwise each object would be read back, at once or by the archive's next check. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, Transfers.PIECE_BYTES + 1})
    void theServerConfirmsTheVersionThatItThenLists(int size) throws IOException {
        var bucket = new Bucket("runs", minio.environment());
        String key = "confirmed-" + size + "/total";
        Optional<String> version;
        if (size <= Transfers.PIECE_BYTES) {
            version = bucket.put(key, new byte[size], true);
        } else {
            try (Bucket.Upload upload = bucket.upload(key)) {
                version = upload.complete(List.of(upload.put(1, new byte[size - 1]), upload.put(2, new byte[1])), true);
            }
        }

        assertThat(bucket.list(key)).containsExactly(new Bucket.Entry(key, size, version.orElseThrow()));
        assertThat(bucket.find(key)).contains(bucket.list(key).getFirst());
    }

    /** A server that refuses a long body closes the connection before it has all been sent. */
    @Test
    void aWriteWhoseAnswersAreAllLostIsJudgedByWhatTheServerHas() throws IOException {
        new S3Store("s3://runs/unanswered", minio.environment()).put("taken", "theirs");
        try (var proxy = new FaultyProxy(minio.address())) {
            Map<String, String> environment = minio.environment();
            environment.put("AWS_ENDPOINT_URL", proxy.url());
            var store = new S3Store("s3://runs/unanswered", environment, false);

            store.put("total", "ours");

            assertThat(store.read("total", 0, 4))
                    .asString(StandardCharsets.UTF_8)
                    .isEqualTo("ours");
            assertThatThrownBy(() -> store.put("taken", "ours")).hasMessageContaining("something else has written");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "loss\n12", "loss\n4321\n"})
    void aDownloadTakesNothingFromAListingThatIsOutOfDate(String earlier, @TempDir Path scratch) throws IOException {
        var store = new S3Store("s3://runs/stale", minio.environment());
        store.put("claims.csv", earlier);
        List<ObjectStore.Item> listed = store.list("");
        store.put("claims.csv", "loss\n1234\n");

        try (FileChannel file = FileChannel.open(Files.createFile(scratch.resolve("copy")), StandardOpenOption.WRITE)) {
            assertThatThrownBy(() -> Transfers.download(listed, store, file))
                    .hasMessageContaining("s3://runs/stale/claims.csv is not the version that the server listed");
        }
    }

    @Test
    void aPinnedObjectIsReadByItsVersionOnceItHasBeenReplaced() throws IOException {
        try (S3Client s3 = S3Client.builder()
                .endpointOverride(URI.create("http://" + minio.address()))
                .forcePathStyle(true)
                .region(Region.US_EAST_1)
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(Minio.KEY, Minio.SECRET)))
                .build()) {
            s3.createBucket(request -> request.bucket("versioned"));
            s3.putBucketVersioning(request -> request.bucket("versioned")
                    .versioningConfiguration(versions -> versions.status(BucketVersioningStatus.ENABLED)));
        }
        var bucket = new Bucket("versioned", minio.environment());
        var _ = bucket.put("claims", new byte[] {1, 2, 3}, true);
        Bucket.Entry listed = bucket.list("").getFirst();
        String version = bucket.revisionOf(listed).orElseThrow().versionId();

        var _ = bucket.put("claims", new byte[] {4, 5, 6}, true);

        assertThat(bucket.revisionOf(listed)).isEmpty();
        assertThat(bucket.readPinned("claims", listed.version(), "", 1, new byte[2]))
                .isFalse();
        assertThat(readPinned(bucket, listed, version)).containsExactly(2, 3);
        bucket.delete("claims");
        assertThat(bucket.readPinned("claims", listed.version(), "", 1, new byte[2]))
                .isFalse();
        assertThat(readPinned(bucket, listed, version)).containsExactly(2, 3);
    }

    @Test
    void anErrorNamesItsCauseAndNoKey() throws IOException {
        assertThatThrownBy(() -> storeWith("AWS_ENDPOINT_URL", ""))
                .hasMessageContaining("needs the variable AWS_ENDPOINT_URL");
        assertThatThrownBy(() -> storeWith("AWS_ACCESS_KEY_ID", ""))
                .hasMessageContaining("needs the variable AWS_ACCESS_KEY_ID");
        assertThatThrownBy(
                        () -> storeWith("AWS_SECRET_ACCESS_KEY", "wrong-secret").put("x", "x"))
                .hasMessageContainingAll("could not write s3://runs/prefix/x", "SignatureDoesNotMatch")
                .hasMessageNotContainingAny("wrong-secret", Minio.KEY, "tried");
        assertThatThrownBy(() -> new S3Store("s3://absent", minio.environment()).list(""))
                .hasMessageContaining("NoSuchBucket");
        var proxy = new FaultyProxy(minio.address());
        proxy.close();
        assertThatThrownBy(() -> storeWith("AWS_ENDPOINT_URL", proxy.url()).find("x"))
                .hasMessageContainingAll("Connection refused", "tried 6 times");
    }

    private static S3Store storeWith(String variable, String value) throws IOException {
        Map<String, String> environment = minio.environment();
        environment.put(variable, value);
        return new S3Store("s3://runs/prefix", environment);
    }

    private static byte[] readPinned(Bucket bucket, Bucket.Entry listed, String version) throws IOException {
        byte[] bytes = new byte[2];
        assertThat(bucket.readPinned(listed.key(), listed.version(), version, 1, bytes))
                .isTrue();
        return bytes;
    }
}
