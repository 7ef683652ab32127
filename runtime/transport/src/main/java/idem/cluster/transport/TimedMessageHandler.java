package idem.cluster.transport;

import idem.engine.ports.Transit;

/** A {@link MessageHandler} that also hears where a message's time went on its way. */
@FunctionalInterface
public interface TimedMessageHandler {
    void receive(Peer from, Label label, byte[] body, Transit transit);
}
