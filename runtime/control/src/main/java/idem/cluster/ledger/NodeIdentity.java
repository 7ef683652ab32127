package idem.cluster.ledger;

import idem.cluster.transport.Address;
import idem.verifier.stored.Tag;

/**
 * One life of a node's process, as it introduces itself.
 *
 * @param life drawn at random when the process started
 * @param folder drawn at random when its data folder was first used
 */
public record NodeIdentity(
        @Tag(1) long life,
        @Tag(2) String folder,
        @Tag(3) Address address,
        @Tag(4) String machine,
        @Tag(5) int cores) {}
