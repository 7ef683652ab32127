package idem.audit.faults;

import idem.audit.record.Promise;
import idem.cluster.local.LocalNode;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;

/** Tries each node's door with the wrong keys, and then hands it nonsense with the right ones. */
record Intruder(Site site) {
    private static final Duration WAIT = Duration.ofSeconds(2);
    private static final int HEADER_BYTES = 23;
    /** Completes the greeting even if the header grows. A node that still waited for bytes would seem to refuse it. */
    private static final int SLACK_BYTES = 64;

    private static final int NONSENSE_PER_SERVICE = 20;

    void intrude() throws IOException {
        ClusterConfig real = site.cluster().config();
        Path folder = site.cluster().folder().resolveSibling("stranger");
        ClusterConfig other =
                Files.exists(folder) ? ClusterConfig.load(folder) : ClusterConfig.create(folder, real.founders(), true);
        Map<String, ClusterConfig> strangers = Map.of(
                "the id and no key", new ClusterConfig(real.id(), real.founders(), null),
                "the id and another cluster's key", new ClusterConfig(real.id(), real.founders(), other.credentials()),
                "the key and another cluster's id", new ClusterConfig(other.id(), real.founders(), real.credentials()));
        for (var stranger : strangers.entrySet()) {
            try (Transport transport = Transport.client(stranger.getValue())) {
                for (LocalNode node : site.cluster().nodes()) {
                    if (isAnswered(new Calls(transport).send(node.address(), new Request.WhoLeads(), WAIT))) {
                        letIn(node.address(), stranger.getKey());
                    }
                }
            }
        }
        for (LocalNode node : site.cluster().nodes()) {
            greetWithoutCertificate(node.address());
            babble(node.address());
            sendNonsense(node.address());
        }
    }

    /** Unlike the cluster's own client, this one goes on with the handshake whomever it meets. */
    private void greetWithoutCertificate(Address node) {
        byte[] greeting =
                (site.cluster().config().id() + "\n0\n0\nCONTROL\n1\nclient").getBytes(StandardCharsets.UTF_8);
        byte[] frame = ByteBuffer.allocate(HEADER_BYTES + greeting.length + SLACK_BYTES)
                .putInt(greeting.length)
                .put(HEADER_BYTES, greeting)
                .array();
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, new TrustManager[] {new Gullible()}, null);
            try (Socket socket = context.getSocketFactory().createSocket(node.host(), node.port())) {
                socket.setSoTimeout((int) WAIT.toMillis());
                socket.getOutputStream().write(frame);
                if (socket.getInputStream().read() >= 0) {
                    letIn(node, "the id and no certificate");
                }
            }
        } catch (IOException turnedAway) {
            // That is what should happen.
        } catch (GeneralSecurityException e) {
            throw new AssertionError("every JDK has TLS", e);
        }
    }

    private void babble(Address node) {
        try (Socket socket = new Socket(node.host(), node.port())) {
            socket.getOutputStream().write(nonsense(1 << 16));
        } catch (IOException turnedAway) {
            // That is what should happen.
        }
    }

    /** Nothing is asked of the answers. The rest of the audit shows whether the node has come to harm. */
    private void sendNonsense(Address node) throws IOException {
        try (Transport transport = Transport.client(site.cluster().config())) {
            List<CompletableFuture<?>> answers = new ArrayList<>();
            for (Service service : Service.values()) {
                for (int i = 0; service != Service.FAULTS && i < NONSENSE_PER_SERVICE; i++) {
                    answers.add(transport.request(node, service, nonsense(200), WAIT));
                }
            }
            answers.forEach(Intruder::isAnswered);
        }
    }

    private byte[] nonsense(int mostBytes) {
        byte[] bytes = new byte[site.random().nextInt(mostBytes)];
        site.random().nextBytes(bytes);
        return bytes;
    }

    private static boolean isAnswered(CompletableFuture<?> call) {
        return call.handle((_, failure) -> failure == null).join();
    }

    private void letIn(Address node, String with) {
        site.logbook().breach(Promise.STRANGERS_KEPT_OUT, node + " answered a stranger with " + with);
    }

    private static final class Gullible implements X509TrustManager {
        @Override
        public void checkClientTrusted(X509Certificate[] chain, String kind) {}

        @Override
        public void checkServerTrusted(X509Certificate[] chain, String kind) {}

        @Override
        public X509Certificate[] getAcceptedIssuers() {
            return new X509Certificate[0];
        }
    }
}
