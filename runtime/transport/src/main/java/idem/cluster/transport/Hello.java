package idem.cluster.transport;

import java.net.ProtocolException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The first frame in each direction. The dialler speaks first. Without TLS, a {@link Challenge} stands in for the id.
 *
 * <pre>
 * UTF-8 lines: cluster id | JDK version | Idem's build, " with protocol ", its version | lane | life | address, or "client" | generation | "tentative", if it is
 * </pre>
 *
 * @param tentative whether the node has yet to join a control group in its generation, which may then never have had one
 */
record Hello(
        String cluster,
        String jdk,
        String build,
        int protocol,
        Lane lane,
        Peer peer,
        ClusterGeneration generation,
        boolean tentative) {
    static final int MAX_BYTES = 1024;

    /** Begins the objection of a node of the same cluster. Other builds send it too, so it must not change. */
    static final String OTHER_PROTOCOL = "it runs ";

    private static final String CLIENT = "client";
    private static final String TENTATIVE = "tentative";

    /** The protocol shares the build's line, so that a build that does not know of it can still say what is wrong. */
    private static final String WITH = " with protocol ";

    static Hello of(ClusterConfig config, Lane lane, Peer self) {
        return new Hello(config.id(), Build.JDK, Build.IDEM, Protocol.VERSION, lane, self, config.generation(), false);
    }

    static Hello parse(Frame frame) throws ProtocolException {
        String[] lines = frame.text().split("\n", -1);
        boolean tentative = lines.length == 8 && lines[7].equals(TENTATIVE);
        if (frame.kind() != Frame.Kind.HELLO || (lines.length != 7 && !tentative)) {
            throw new ProtocolException("a connection did not begin with a greeting");
        }
        try {
            Peer peer = new Peer(lines[5].equals(CLIENT) ? null : Address.parse(lines[5]), Long.parseLong(lines[4]));
            String[] build = lines[2].split(WITH, 2);
            int protocol = build.length == 2 ? Integer.parseInt(build[1]) : Protocol.UNNUMBERED;
            return new Hello(
                    lines[0],
                    lines[1],
                    build[0].split(" ", 2)[0],
                    protocol,
                    Lane.valueOf(lines[3]),
                    peer,
                    ClusterGeneration.parse(lines[6]),
                    tentative);
        } catch (IllegalArgumentException e) {
            throw new ProtocolException("a greeting is malformed");
        }
    }

    Hello withCluster(String other) {
        return new Hello(other, jdk, build, protocol, lane, peer, generation, tentative);
    }

    /** No node is in a generation before the first, so nobody needs to be told of that one. */
    Hello asTentative() {
        return new Hello(
                cluster, jdk, build, protocol, lane, peer, generation, !generation.equals(ClusterGeneration.FIRST));
    }

    Frame toFrame() {
        String address = Objects.toString(peer.address(), CLIENT);
        String life = Long.toString(peer.life());
        return Frame.ofHandshake(
                Frame.Kind.HELLO,
                String.join(
                                "\n",
                                cluster,
                                jdk,
                                build + WITH + protocol,
                                lane.name(),
                                life,
                                address,
                                generation.toString())
                        + (tentative ? "\n" + TENTATIVE : ""));
    }

    /** Says whether both ends are nodes, and a recovery lies between them. */
    boolean isAcrossRecoveryFrom(Hello other) {
        return peer.address() != null && other.peer.address() != null && !generation.equals(other.generation);
    }

    /** Says why this end can't work with the other, in words for the other's operator, or returns null if it can. */
    @Nullable
    String objectionTo(Hello other) {
        if (!MessageDigest.isEqual(
                cluster.getBytes(StandardCharsets.UTF_8), other.cluster.getBytes(StandardCharsets.UTF_8))) {
            return "it belongs to another cluster; check the cluster's folder";
        }
        if (protocol != other.protocol) {
            return OTHER_PROTOCOL + "Idem " + build + WITH + protocol + ", not " + other.build + WITH + other.protocol
                    + "; use builds of one protocol everywhere, and stop every node to go from one protocol to another";
        }
        if (peer.address() != null && other.peer.address() == null && other.generation.isAfter(generation)) {
            return "it has not followed the recovery that the cluster's folder names; start the recovered nodes, or if"
                    + " they are lost, see `idem cluster recover`";
        }
        return null;
    }
}
