package idem.cli.dashboard;

import com.sun.net.httpserver.HttpServer;
import idem.cluster.node.NodeCondition;
import java.io.IOException;
import java.net.BindException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.SocketException;

/** Serves one node's health, readiness and metrics to anyone who can reach it. None of them names a run or a result. */
public final class ProbeServer implements AutoCloseable {
    private final NodeCondition node;
    private final HttpServer server;

    public ProbeServer(InetSocketAddress address, NodeCondition node) throws IOException {
        this.node = node;
        try {
            server = HttpServer.create(
                    address,
                    0,
                    "/",
                    exchange -> answer(exchange.getRequestURI().getPath()).send(exchange));
        } catch (SocketException e) {
            throw new BindException("can't listen on " + address.getHostString() + ":" + address.getPort() + " ("
                    + e.getMessage() + "); choose another --http");
        }
        // A disk that hangs would pin a virtual thread's carrier, and a small node has only one.
        server.setExecutor(
                task -> Thread.ofPlatform().name("idem-http").daemon().start(task));
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private Response answer(String path) {
        return switch (path) {
            case "/healthz" -> Response.text(HttpURLConnection.HTTP_OK, "ok");
            case "/readyz" ->
                node.whyNotReady()
                        .map(why -> Response.text(HttpURLConnection.HTTP_UNAVAILABLE, why))
                        .orElse(Response.text(HttpURLConnection.HTTP_OK, "ready"));
            case "/metrics" -> Metrics.of(node);
            default -> Response.notFound("such page; try /healthz, /readyz or /metrics");
        };
    }
}
