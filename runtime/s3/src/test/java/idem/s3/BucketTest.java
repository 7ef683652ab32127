package idem.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers that a sound server gives rarely, or that only some servers give. */
@Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BucketTest {
    private static final String CHECKSUM = "x-amz-checksum-sha256";
    private static final byte[] ABC = "abc".getBytes(UTF_8);
    private static final String OF_ABC = "ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=";
    private static final String OF_ONE_PART_ABC = "T4tCwi3TcptRm6b2jS2nzFstYG0F2u1a1RKMwD5sY1g=";
    private static final String PROLOG = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

    private record Received(String target, Headers headers, byte[] body) {}

    private final Queue<HttpHandler> answers = new ConcurrentLinkedQueue<>();
    private final List<Received> received = new CopyOnWriteArrayList<>();
    private final Map<String, String> environment =
            new HashMap<>(Map.of("AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret"));
    private HttpServer server;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> answers.remove().handle(exchange));
        server.start();
        environment.put(
                "AWS_ENDPOINT_URL", "http://127.0.0.1:" + server.getAddress().getPort());
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void testsMayAskNoMetadataAddress() {
        assertThat(System.getenv("AWS_EC2_METADATA_DISABLED")).isEqualTo("true");
    }

    /** No socket's buffers hold so much. */
    @Test
    void anUploadThatTheServerStopsReadingIsTriedAgain() throws IOException {
        answers.add(_ -> {});
        answer(200, "");

        bucket().put("large", new byte[64 << 20], true);

        assertThat(received.getLast().body.length).isEqualTo(64 << 20);
    }

    @Test
    void soIsOneThatMeetsAnotherWriteToItsKey() throws IOException {
        answer(409, "<Error><Code>ConditionalRequestConflict</Code></Error>");
        answer(200, "");

        bucket().put("large", new byte[1 << 20], true);

        assertThat(received).extracting(request -> request.body.length).containsExactly(1 << 20, 1 << 20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ThrottlingException", "RequestLimitExceeded", "RequestTimeout", "PriorRequestNotComplete"})
    void soIsAReadThatIsThrottledWhateverItsStatus(String code) throws IOException {
        answer(400, "<Error><Code>" + code + "</Code></Error>");
        answer(206, "abc");

        assertThat(bucket().read("a", 0, 3)).isEqualTo(ABC);
    }

    @Test
    void aRequestThatIsRefusedForThisMachinesClockIsSignedAgain() throws IOException {
        answer(403, "<Error><Code>RequestTimeTooSkewed</Code></Error>");
        answer(206, "abc");

        assertThat(bucket().read("a", 0, 3)).isEqualTo(ABC);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ExpiredToken", "InvalidAccessKeyId"})
    void keysThatHaveExpiredAreNoFinalRefusal(String code) {
        environment.put("AWS_SESSION_TOKEN", "token");
        for (int attempt = 0; attempt < 6; attempt++) {
            answer(400, "<Error><Code>" + code + "</Code></Error>");
        }

        assertThatThrownBy(() -> bucket().read("a", 0, 3))
                .hasMessageContaining("keys have expired")
                .isInstanceOfSatisfying(
                        BucketException.class, e -> assertThat(e.mayPass()).isTrue());
    }

    @Test
    void anObjectFromBeforeTheBucketKeptVersionsIsReadAfterItWasReplaced() throws IOException {
        answer(412, "");
        answer(206, "abc", "ETag", "t");
        byte[] read = new byte[3];

        assertThat(bucket().readPinned("a", "t", "", 0, read)).isTrue();
        assertThat(read).isEqualTo(ABC);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 403, 404, 412, 501})
    void itIsGoneHoweverAServerWithoutVersionsRefuses(int status) throws IOException {
        answer(412, "");
        answer(status, "");

        assertThat(bucket().readPinned("a", "t", "", 0, new byte[3])).isFalse();
        assertThat(answers).isEmpty();
    }

    @Test
    void everyBodyGoesAsItIsWithItsChecksumInAHeader() throws IOException {
        answer(200, "");
        bucket().put("small", ABC, true);
        answerUpload("<R><ETag>t</ETag></R>");
        uploadAbc();

        assertThat(List.of(received.get(0), received.get(2))).allSatisfy(request -> {
            assertThat(request.body).isEqualTo(ABC);
            assertThat(request.headers.getFirst(CHECKSUM)).isEqualTo(OF_ABC);
            assertThat(request.headers).doesNotContainKeys("Content-encoding", "Transfer-encoding", "X-amz-trailer");
        });
    }

    /** A bucket that encrypts gives tags that look like an MD5, and are none. */
    @Test
    void onlyTheSameChecksumConfirmsAWriteWhateverItsTag() throws IOException {
        String noMd5 = "0".repeat(32);
        answer(200, "", "ETag", '"' + noMd5 + '"', CHECKSUM, OF_ABC);
        answer(200, "", "ETag", "\"900150983cd24fb0d6963f7d28e17f72\"");
        answer(200, "", "ETag", noMd5, CHECKSUM, OF_ONE_PART_ABC);
        answer(206, "abc", "ETag", '"' + noMd5 + '"');

        assertThat(bucket().put("a", ABC, true)).contains(noMd5);
        assertThat(bucket().put("a", ABC, true)).isEmpty();
        assertThat(bucket().put("a", ABC, true)).isEmpty();
        assertThat(bucket().read("a", 0, 3)).isEqualTo(ABC);
    }

    @Test
    void onlyTheChecksumOfItsPartsConfirmsAnUpload() throws IOException {
        for (String checksum : List.of(OF_ONE_PART_ABC, OF_ONE_PART_ABC + "-1", OF_ONE_PART_ABC + "-2", OF_ABC, "")) {
            answerUpload("<R><ETag>t</ETag><ChecksumSHA256>" + checksum + "</ChecksumSHA256></R>");
        }

        assertThat(List.of(uploadAbc(), uploadAbc(), uploadAbc(), uploadAbc(), uploadAbc()))
                .containsExactly(true, true, false, false, false);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", PROLOG + "   ", PROLOG + "<R><ETag>t", "<Error><Code>InternalError</Code></Error>"})
    void aCompletionThatFailsAfterItsStatusIsTriedAgain(String body) throws IOException {
        answerUpload(body);
        answer(200, "<R><ETag>t</ETag><ChecksumSHA256>" + OF_ONE_PART_ABC + "</ChecksumSHA256></R>");

        assertThat(uploadAbc()).isTrue();
    }

    @Test
    void nothingButAWholeListingPassesForOne() {
        for (String body : List.of(
                "",
                "<html><body>Please sign in</body></html>",
                "<ListBucketResult><IsTruncated>false</IsTruncated>",
                "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
                "<ListAllMyBucketsResult><Buckets/></ListAllMyBucketsResult>",
                "<R><IsTruncated>false</IsTruncated><Contents><Key>a</Key></Contents></R>")) {
            answer(200, body);
        }

        assertThatThrownBy(() -> bucket().list(""))
                .isInstanceOf(BucketException.class)
                .hasMessageContaining("does not answer as S3 does");
        assertThat(answers).isEmpty();
    }

    @Test
    void keysAreDecodedOnlyIfTheServerHasEncodedThem() throws IOException {
        String rest = "<IsTruncated>false</IsTruncated><Contents><Key>a+b%25</Key><Size>1</Size></Contents></R>";
        answer(200, "<R><EncodingType>url</EncodingType>" + rest);
        answer(200, "<R>" + rest);

        assertThat(bucket().list("")).containsExactly(new Bucket.Entry("a b%", 1, ""));
        assertThat(bucket().list("")).containsExactly(new Bucket.Entry("a+b%25", 1, ""));
    }

    @Test
    void noOtherRangePassesForTheOneThatWasAsked() {
        answer(200, "abcd");
        answer(206, "ab", "Content-Range", "bytes 0-1/4");

        assertThatThrownBy(() -> bucket().read("a", 2, 2)).hasMessageContaining("another size");
        assertThatThrownBy(() -> bucket().read("a", 2, 2)).hasMessageContaining("another size");
    }

    @Test
    void noOtherVersionPassesForTheOneThatWasListed() throws IOException {
        var listed = new Bucket.Entry("a", 3, "t");
        answer(206, "abc", "Content-Range", "bytes 0-2/4", "ETag", "t");
        answer(206, "abc", "Content-Range", "bytes 0-2/3", "ETag", "u");
        answer(206, "abc", "Content-Range", "bytes 0-2/3", "ETag", "W/\"t\"");
        answer(206, "abc", "Content-Range", "bytes 0-2/*");

        assertThatThrownBy(() -> bucket().read(listed, 0, 3)).hasMessageContaining("not the version");
        assertThatThrownBy(() -> bucket().read(listed, 0, 3)).hasMessageContaining("not the version");
        assertThat(bucket().read(listed, 0, 3)).isEqualTo(ABC);
        assertThat(bucket().read(listed, 0, 3)).isEqualTo(ABC);
    }

    @Test
    void aMessageThatQuotesTheKeysIsShownWithoutThem() {
        environment.putAll(Map.of("AWS_ACCESS_KEY_ID", "GK31c2", "AWS_SESSION_TOKEN", "IQoJ+b3="));
        answer(403, "<Error><Code>AccessDenied</Code><Message>No such key: GK31c2/IQoJ+b3=</Message></Error>");

        assertThatThrownBy(() -> bucket().delete("a"))
                .hasMessageContaining("AccessDenied: No such key: $AWS_ACCESS_KEY_ID/$AWS_SESSION_TOKEN)");
    }

    @Test
    void theVariablesSayWhereRequestsGoAndHowTheyAreSigned() throws IOException {
        answer(204, "");
        answer(204, "");
        bucket().delete("a");
        environment.merge("AWS_ENDPOINT_URL", "/gateway/", String::concat);
        environment.putAll(Map.of("AWS_REGION", "basement", "AWS_SESSION_TOKEN", "token\n"));
        bucket().delete("a");

        assertThat(received).extracting(Received::target).containsExactly("/runs/a", "/gateway/runs/a");
        assertThat(received.get(0).headers.getFirst("Authorization")).contains("=key/", "/us-east-1/s3/");
        assertThat(received.get(1).headers.getFirst("Authorization")).contains("/basement/s3/");
        assertThat(received.get(1).headers.getFirst("x-amz-security-token")).isEqualTo("token");
    }

    @Test
    void aProfileIsNotEvenParsed(@TempDir Path folder) throws IOException {
        String broken =
                Files.writeString(folder.resolve("config"), "[default\n").toString();
        System.setProperty("aws.configFile", broken);
        System.setProperty("aws.sharedCredentialsFile", broken);
        answer(204, "");

        bucket().delete("a");

        assertThat(received).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anInterruptEndsARequestToASilentServerAtOnce(boolean hasBegunItsAnswer) throws Exception {
        var isSilent = new CompletableFuture<Boolean>();
        answers.add(exchange -> {
            if (hasBegunItsAnswer) {
                exchange.sendResponseHeaders(206, 3);
                exchange.getResponseBody().write('a');
                exchange.getResponseBody().flush();
            }
            var _ = isSilent.completeOnTimeout(true, 1, TimeUnit.SECONDS);
        });
        var read = new FutureTask<>(() -> bucket().read("a", 0, 3));
        Thread caller = Thread.ofPlatform().daemon().start(read);
        isSilent.join();

        caller.interrupt();

        assertThatThrownBy(() -> read.get(15, TimeUnit.SECONDS)).hasCauseInstanceOf(InterruptedIOException.class);
    }

    private Bucket bucket() throws BucketException {
        return new Bucket("runs", environment);
    }

    /** Says whether it was confirmed. */
    private boolean uploadAbc() throws IOException {
        try (Bucket.Upload upload = bucket().upload("large")) {
            return upload.complete(List.of(upload.put(1, ABC)), true).isPresent();
        }
    }

    /** Servers differ in what they call the root. */
    private void answerUpload(String completion) {
        answer(200, "<InitiateMultipartUpload><UploadId>u</UploadId></InitiateMultipartUpload>");
        answer(200, "", "ETag", "p");
        answer(200, completion);
    }

    private void answer(int status, String body, String... headers) {
        answers.add(exchange -> {
            try (HttpExchange _ = exchange) {
                received.add(new Received(
                        exchange.getRequestURI().getPath(),
                        exchange.getRequestHeaders(),
                        exchange.getRequestBody().readAllBytes()));
                for (int i = 0; i < headers.length; i += 2) {
                    exchange.getResponseHeaders().add(headers[i], headers[i + 1]);
                }
                exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
    }
}
