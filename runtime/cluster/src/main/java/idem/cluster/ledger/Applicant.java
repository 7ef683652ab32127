package idem.cluster.ledger;

import idem.cluster.transport.Address;

/**
 * One life of a node's process, as it introduces itself.
 *
 * @param life drawn at random when the process started
 * @param folder drawn at random when its data folder was first used
 */
public record Applicant(long life, String folder, Address address, String machine, int cores) {}
