package idem.engine.plan;

import idem.engine.wire.RecordCodec;
import java.util.Map;

/** The initial images of some shards, stored together so that a submission makes tens of blobs, not thousands. */
public record Pack(Map<Integer, byte[]> images) {
    public static final RecordCodec<Pack> CODEC = RecordCodec.of(Pack.class);
}
