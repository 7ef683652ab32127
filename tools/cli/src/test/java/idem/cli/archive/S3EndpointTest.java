package idem.cli.archive;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class S3EndpointTest {
    /** No socket's buffers hold so much. */
    @Test
    void anUploadThatTheServerStopsReadingIsTriedAgain() throws IOException {
        assertArrivesAfter(_ -> {}, 64 << 20);
    }

    @Test
    void soIsOneThatMeetsAnotherWriteToItsKey() throws IOException {
        byte[] error = "<Error><Code>ConditionalRequestConflict</Code></Error>".getBytes(StandardCharsets.UTF_8);
        assertArrivesAfter(
                exchange -> {
                    exchange.getRequestBody().readAllBytes();
                    exchange.sendResponseHeaders(409, error.length);
                    exchange.getResponseBody().write(error);
                    exchange.close();
                },
                1 << 20);
    }

    private static void assertArrivesAfter(HttpHandler firstTry, int size) throws IOException {
        var tried = new AtomicBoolean();
        var arrived = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            if (tried.getAndSet(true)) {
                arrived.set(exchange.getRequestBody().readAllBytes().length);
                exchange.sendResponseHeaders(200, -1);
                exchange.close();
            } else {
                firstTry.handle(exchange);
            }
        });
        server.start();
        try {
            String url = "http://127.0.0.1:" + server.getAddress().getPort();
            var endpoint = new S3Endpoint(
                    Map.of("AWS_ENDPOINT_URL", url, "AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret"));

            endpoint.send(HttpMethod.PUT, endpoint.request("runs", "large").requestBody(new byte[size]), "write");

            assertThat(arrived).hasValue(size);
        } finally {
            server.stop(0);
        }
    }
}
