package idem.cluster.transport;

/** Takes a service's one-way messages. It runs on a network thread and must not block. */
@FunctionalInterface
public interface MessageHandler {
    void receive(Peer from, Label label, byte[] body);
}
