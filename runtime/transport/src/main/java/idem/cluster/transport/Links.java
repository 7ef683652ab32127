package idem.cluster.transport;

import idem.cluster.time.Loop;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One process's connections: sockets on a real node, and a model of them in the simulator. It is thread-safe, and never
 * blocks. A connection is opened by the first frame for it, keeps their order, and loses some only by breaking.
 */
public interface Links extends AutoCloseable {
    /** Hears what happens on the connections. It is called on a network thread. */
    interface Receiver {
        /** Takes a frame, with the calls that are pending on its connection, and the way to answer on that. */
        void receive(Peer from, Frame frame, PendingCalls calls, Consumer<Frame> back);

        /** A connection has broken, or, unless it {@code wasOpen}, could not be made. */
        void broke(Route route, boolean wasOpen, IOException why);

        /** The connection to {@code hop} stands still, and these are copies of the routed frames in it, which may be sent another way. */
        void stalled(Address hop, List<Frame> copies);

        /** A connection has room again, after frames were dropped for want of it. */
        void overflowed(Address peer);

        /** The peer's machine says that nothing listens there. */
        void refused(Address peer);

        /** A node of another generation has greeted this one, and was turned away. */
        void met(ClusterGeneration other);
    }

    Peer self();

    /** Returns a loop that shares a thread with the connections, and so is late whenever they are. */
    Loop loop();

    Counters counters();

    Revocations revocations();

    /** Says why this end's own certificate is of no use, if it has expired, or a node has said that it is revoked. */
    default Optional<String> rejection() {
        return Optional.empty();
    }

    /** Returns whom this end's certificate names. */
    default Principal principal() {
        return Principal.OWNER;
    }

    /** Returns nothing without TLS. */
    default Optional<Signatures> signatures() {
        return Optional.empty();
    }

    /** Names the receiver, once, before there is any connection. */
    void deliverTo(Receiver receiver);

    /** Returns false if the frame was dropped for want of room, or because the connection has broken. */
    boolean send(Route route, Frame frame);

    /** Passes on another node's frame if there is room. If not, its two ends will notice. */
    void forward(Route route, Frame frame);

    /** Sends a request, which fails if its connection breaks. */
    void call(Route route, Call call);

    /** Counts the bytes that have come from one life of a node. */
    long bytesFrom(Peer node);

    long bytesFromNodes();

    /**
     * Names the nodes with which this one exchanges data. A connection to any other is closed once it is idle.
     */
    void neighboursAre(Set<Address> neighbours);

    /** Counts those neighbours. */
    int degree();

    int openConnections();

    /** While this end is isolated, it has no connections, and makes and accepts none. */
    void isolate(boolean isolated);

    @Override
    void close();
}
