package idem.cli.archive;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Speaks enough of S3 for one writer. It ignores checksums, says yes to every write, and keeps what a test lets it: null is nothing. */
final class CarelessServer implements AutoCloseable {
    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final Map<String, byte[]> objects = new TreeMap<>();
    private final Map<Integer, byte[]> parts = new TreeMap<>();
    private final UnaryOperator<byte[]> kept;

    CarelessServer(UnaryOperator<byte[]> kept) throws IOException {
        this.kept = kept;
        server.createContext("/", exchange -> {
            try (exchange) {
                byte[] answer = answer(exchange, exchange.getRequestBody().readAllBytes());
                exchange.getResponseHeaders().add("ETag", "tag");
                exchange.sendResponseHeaders(
                        answer == null ? 404 : 200, answer == null || answer.length == 0 ? -1 : answer.length);
                exchange.getResponseBody().write(Objects.requireNonNullElse(answer, new byte[0]));
            }
        });
        server.start();
    }

    ObjectStore store() throws IOException {
        String url = "http://127.0.0.1:" + server.getAddress().getPort();
        return new S3Store(
                "s3://runs",
                Map.of("AWS_ENDPOINT_URL", url, "AWS_ACCESS_KEY_ID", "key", "AWS_SECRET_ACCESS_KEY", "secret"));
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private byte[] answer(HttpExchange exchange, byte[] body) {
        String key = exchange.getRequestURI().getPath();
        String query = Objects.requireNonNullElse(exchange.getRequestURI().getQuery(), "");
        byte[] object = objects.get(key);
        switch (exchange.getRequestMethod()) {
            case "HEAD" -> {
                if (object == null) {
                    return null;
                }
                exchange.getResponseHeaders().add("Content-Length", Integer.toString(object.length));
            }
            case "GET" -> {
                String[] range = exchange.getRequestHeaders().getFirst("Range").split("[=-]");
                return Arrays.copyOfRange(object, Integer.parseInt(range[1]), Integer.parseInt(range[2]) + 1);
            }
            case "PUT" -> {
                if (query.isEmpty()) {
                    objects.put(key, kept.apply(body));
                } else {
                    parts.put(Integer.valueOf(query.replaceAll(".*partNumber=(\\d+).*", "$1")), body);
                }
            }
            default -> {
                if (query.startsWith("uploadId")) {
                    var whole = new ByteArrayOutputStream();
                    parts.values().forEach(whole::writeBytes);
                    objects.put(key, kept.apply(whole.toByteArray()));
                }
                return "<R><UploadId>u</UploadId><ETag>tag</ETag></R>".getBytes(StandardCharsets.UTF_8);
            }
        }
        return new byte[0];
    }
}
