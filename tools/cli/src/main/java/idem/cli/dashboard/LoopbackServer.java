package idem.cli.dashboard;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import idem.cluster.client.ClusterException;
import idem.cluster.transport.Secrets;
import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;

/**
 * Answers GET requests from this machine, and from no web page but its own. Any of the machine's users can call it, so
 * it gives all but the metrics only under a path that begins with a secret, which is in its {@link #address}.
 */
public final class LoopbackServer implements AutoCloseable {
    private static final String HOST = "127.0.0.1";
    private static final String METRICS = "/metrics";
    private static final String OPEN_THE_ADDRESS = "open the whole address that `idem dashboard` printed";

    /**
     * A hostile site can point its own name at loopback (DNS rebinding), but the browser still sends that name. Any port
     * will do, since a tunnel may change it.
     */
    private static final Pattern OWN_NAMES =
            Pattern.compile("(localhost|127\\.0\\.0\\.1|\\[::1])(:\\d{1,5})?", Pattern.CASE_INSENSITIVE);

    private final String secretPath = "/" + Secrets.draw() + "/";
    private final HttpServer server;
    private final Function<String, Response> routes;

    /** Starts serving {@code routes}, which is given a request's path and may block. Port 0 is any free one. */
    public LoopbackServer(int port, Function<String, Response> routes) throws IOException {
        this.routes = routes;
        try {
            server = HttpServer.create(
                    new InetSocketAddress(InetAddress.ofLiteral(HOST), port),
                    0,
                    "/",
                    exchange -> answer(exchange).send(exchange));
        } catch (BindException e) {
            throw new IOException(
                    "can't listen on " + HOST + ":" + port + " (" + e.getMessage() + "); choose another --port", e);
        }
        server.setExecutor(Thread::startVirtualThread);
        server.start();
    }

    public URI address() {
        return openAddress().resolve(secretPath);
    }

    /** Returns the address without the secret, which is the same at every start. */
    public URI openAddress() {
        return URI.create("http://" + HOST + ":" + server.getAddress().getPort() + "/");
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private Response answer(HttpExchange exchange) {
        List<String> hosts = exchange.getRequestHeaders().getOrDefault("Host", List.of());
        if (hosts.size() != 1 || !OWN_NAMES.matcher(hosts.getFirst()).matches()) {
            return Response.text(HttpURLConnection.HTTP_FORBIDDEN, OPEN_THE_ADDRESS);
        }
        if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
            exchange.getResponseHeaders().set("Allow", "GET, HEAD");
            return Response.text(HttpURLConnection.HTTP_BAD_METHOD, "this page is read-only");
        }
        try {
            String path = exchange.getRequestURI().getPath();
            if (beginsWithSecret(path)) {
                return routes.apply(path.substring(secretPath.length() - 1));
            }
            // Even the hash of a short result gives it away.
            return path.equals(METRICS)
                    ? routes.apply(path)
                    : Response.text(HttpURLConnection.HTTP_FORBIDDEN, OPEN_THE_ADDRESS);
        } catch (ClusterException e) {
            return Response.text(HttpURLConnection.HTTP_UNAVAILABLE, String.valueOf(e.getMessage()));
        }
    }

    private boolean beginsWithSecret(String path) {
        String start = path.substring(0, Math.min(path.length(), secretPath.length()));
        return MessageDigest.isEqual(
                secretPath.getBytes(StandardCharsets.UTF_8), start.getBytes(StandardCharsets.UTF_8));
    }
}
