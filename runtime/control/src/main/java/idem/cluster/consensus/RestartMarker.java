package idem.cluster.consensus;

import idem.verifier.stored.Tag;

/**
 * What a node leaves in its machine's memory for its next process. No restore of a disk takes that back, so it is either
 * the latest or gone.
 */
public record RestartMarker(@Tag(1) ReconfigurationMarker growth) {
    public static final RestartMarker NONE = new RestartMarker(ReconfigurationMarker.NONE);
}
