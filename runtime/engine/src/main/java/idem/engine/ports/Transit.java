package idem.engine.ports;

/**
 * How long a packet spent at each stage of its way but the last, which is the leg to its receiver.
 *
 * @param queuedUs from being handed to the network until it was written to a socket
 * @param approachUs how much longer than the quickest recent packet it took to be read by the nodes that passed it on
 * @param forwardingUs from then until those had written it again
 */
public record Transit(int queuedUs, int approachUs, int forwardingUs) {
    public static final Transit NONE = new Transit(0, 0, 0);
}
