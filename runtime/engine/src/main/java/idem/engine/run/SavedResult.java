package idem.engine.run;

import idem.engine.ports.BlobRef;

/** A published result whose bytes are synced on a quorum of machines. */
public record SavedResult(String name, BlobRef blob) {}
