package idem.cli.dashboard;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;

/** An answer over HTTP. The {@code rest} of a long body is fetched as it is sent, and counts towards the {@code length}. */
@SuppressWarnings("ArrayRecordComponent") // It is only ever written out.
public record Response(int status, String type, long length, byte[] body, Iterable<byte[]> rest) {
    static final String DOWNLOAD = "application/octet-stream";

    private Response(int status, String type, byte[] body) {
        this(status, type, body.length, body, List.of());
    }

    public static Response text(int status, String text) {
        return new Response(status, "text/plain; charset=utf-8", (text + "\n").getBytes(StandardCharsets.UTF_8));
    }

    public static Response notFound(String what) {
        return text(HttpURLConnection.HTTP_NOT_FOUND, "there is no " + what);
    }

    /** The cluster's answer would mislead. */
    public static Response doubtful(String why) {
        return text(HttpURLConnection.HTTP_CONFLICT, why);
    }

    /** Returns the same content, with the status of one that would mislead. */
    public Response inDoubt() {
        return new Response(HttpURLConnection.HTTP_CONFLICT, type, length, body, rest);
    }

    public static Response ok(String type, String text) {
        return new Response(HttpURLConnection.HTTP_OK, type, text.getBytes(StandardCharsets.UTF_8));
    }

    /** Has the browser save the bytes. A program wrote them, so they must never be shown as a page of this origin. */
    public static Response download(long length, byte[] start, Iterable<byte[]> rest) {
        return new Response(HttpURLConnection.HTTP_OK, DOWNLOAD, length, start, rest);
    }

    /** Returns one of the page's own files. */
    public static Response asset(String name, String type) {
        try (InputStream in = Objects.requireNonNull(Response.class.getResourceAsStream(name), name)) {
            return new Response(HttpURLConnection.HTTP_OK, type + "; charset=utf-8", in.readAllBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    void send(HttpExchange exchange) throws IOException {
        try (exchange) {
            Headers headers = exchange.getResponseHeaders();
            headers.set("Content-Type", type);
            headers.set("Content-Security-Policy", "default-src 'self'; base-uri 'none'; frame-ancestors 'none'");
            headers.set("Cross-Origin-Resource-Policy", "same-origin");
            headers.set("X-Content-Type-Options", "nosniff");
            headers.set("Cache-Control", "no-store");
            if (type.equals(DOWNLOAD)) {
                headers.set("Content-Disposition", "attachment");
            }
            boolean bodiless = length == 0 || exchange.getRequestMethod().equals("HEAD");
            exchange.sendResponseHeaders(status, bodiless ? -1 : length);
            if (!bodiless) {
                exchange.getResponseBody().write(body);
                for (byte[] piece : rest) {
                    exchange.getResponseBody().write(piece);
                }
            }
        }
    }
}
