package idem.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpServer;
import idem.s3.Bucket;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SetupTest {
    @ParameterizedTest
    @CsvSource({"503, 1", "403, 2"})
    void onlyALastingRefusalOfABucketIsBadUsage(int status, int exitCode) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> exchange.sendResponseHeaders(status, -1));
        server.start();
        try {
            String url = "http://127.0.0.1:" + server.getAddress().getPort();
            var bucket = new Bucket(
                    "runs",
                    Map.of("AWS_ENDPOINT_URL", url, "AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret"));

            CommandException failure =
                    catchThrowableOfType(CommandException.class, () -> Setup.attempt(() -> bucket.list("totals/")));

            assertThat(failure.exitCode()).isEqualTo(exitCode);
        } finally {
            server.stop(0);
        }
    }
}
