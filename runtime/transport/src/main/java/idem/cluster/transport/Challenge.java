package idem.cluster.transport;

import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How the two ends of a connection without TLS show that they know the cluster's id, without telling it. Any user of
 * the machine may listen on the port of a node that is down. So each end first sends a {@link Hello} with a number that
 * it has just drawn in place of the id, and then one with a proof there:
 *
 * <pre>
 * SHA-256 of UTF-8 lines: "dialler" or "listener" | the dialler's number, socket | the listener's number, socket | id
 * </pre>
 *
 * The numbers make a proof worthless later, and the sockets' addresses make it so on any connection that it is relayed to.
 */
final class Challenge {
    private static final String PREFIX = "challenge ";

    private final String id;
    private final boolean dialled;
    private final String drawn = PREFIX + Secrets.draw();
    private @Nullable String exchange;

    Challenge(String id, boolean dialled) {
        this.id = id;
        this.dialled = dialled;
    }

    static boolean isOne(Hello first) {
        return first.cluster().startsWith(PREFIX);
    }

    Hello pose(Hello ours) {
        return ours.withCluster(drawn);
    }

    boolean isExchanged() {
        return exchange != null;
    }

    void hear(Hello theirs, SocketAddress local, SocketAddress remote) throws ProtocolException {
        String here = drawn + " " + spell(local);
        String there = theirs.cluster() + " " + spell(remote);
        exchange = dialled ? here + "\n" + there : there + "\n" + here;
    }

    /** Returns the greeting that this end sends. */
    Hello prove(Hello ours) {
        return ours.withCluster(proofOf(dialled));
    }

    /** Returns the greeting with which the other end's is compared. */
    Hello expect(Hello ours) {
        return ours.withCluster(proofOf(!dialled));
    }

    private String proofOf(boolean dialler) {
        String text = String.join("\n", dialler ? "dialler" : "listener", Objects.requireNonNull(exchange), id);
        return Sha256.of(text.getBytes(StandardCharsets.UTF_8));
    }

    private static String spell(SocketAddress socket) throws ProtocolException {
        if (socket instanceof InetSocketAddress known) {
            return HexFormat.of().formatHex(known.getAddress().getAddress()) + ":" + known.getPort();
        }
        throw new ProtocolException("a connection has no address");
    }
}
