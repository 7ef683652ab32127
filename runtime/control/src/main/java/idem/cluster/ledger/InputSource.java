package idem.cluster.ledger;

import idem.verifier.stored.Tag;

/**
 * An earlier run whose results are in a run's input.
 *
 * @param prefix what comes before their names there
 */
public record InputSource(
        @Tag(1) String prefix,
        @Tag(2) String identity,
        @Tag(3) long number) {}
