package idem.engine.run;

import idem.engine.ports.BlobRef;

/** One blob of a shard's checkpoint. A checkpoint is a few layers, since each holds only what changed. */
public record Layer(int epoch, BlobRef blob) {}
