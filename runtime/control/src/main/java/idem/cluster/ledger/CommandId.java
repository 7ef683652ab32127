package idem.cluster.ledger;

import idem.cluster.transport.ClusterGeneration;

/**
 * Tells a client's change from any other, so that it is made once however often it is sent.
 *
 * @param nonce is random
 * @param version of the ledger of that {@code generation}, before the first try
 */
public record CommandId(long nonce, ClusterGeneration generation, long version) {}
