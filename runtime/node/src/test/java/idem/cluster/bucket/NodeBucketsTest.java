package idem.cluster.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.ports.BucketRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeBucketsTest {
    @Test
    void otherBytesUnderTheSameETagAreRefusedForGood() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().add("ETag", "tag");
                exchange.sendResponseHeaders(206, 3);
                exchange.getResponseBody().write("abc".getBytes(UTF_8));
            }
        });
        server.start();
        try {
            var buckets = new NodeBuckets(Map.of(
                    "IDEM_INPUT_PLACES", "s3://runs/in",
                    "AWS_ENDPOINT_URL",
                            "http://127.0.0.1:" + server.getAddress().getPort(),
                    "AWS_ACCESS_KEY_ID", "key",
                    "AWS_SECRET_ACCESS_KEY", "secret"));

            assertThat(buckets.read(hashedAs("abc"))).asString().isEqualTo("abc");
            assertThatThrownBy(() -> buckets.read(hashedAs("abd")))
                    .hasMessageContaining("s3://runs/in/claims has other bytes than were hashed")
                    .isInstanceOfSatisfying(
                            UnreadableObjectException.class,
                            refusal -> assertThat(refusal.mayPass()).isFalse());
        } finally {
            server.stop(0);
        }
    }

    private static BlobRef hashedAs(String text) {
        return new BlobRef(
                Sha256.of(text.getBytes(UTF_8)), 3, List.of(), new BucketRange("runs", "in/claims", "tag", "", 0));
    }
}
