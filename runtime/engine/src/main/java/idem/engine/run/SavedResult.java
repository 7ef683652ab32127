package idem.engine.run;

import idem.engine.ports.BlobRef;
import idem.verifier.stored.Tag;

/** A published result whose bytes are synced on a quorum of machines. */
public record SavedResult(@Tag(1) String name, @Tag(2) BlobRef blob) {}
