package idem.engine.run;

import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.History;
import idem.verifier.stored.Tag;
import java.util.Map;

/**
 * What the outcome of a smaller plan takes from its base. A coordinator of any build may read it.
 *
 * @param histories of the skipped objects, by id
 * @param requestsByMethod that those served
 * @param repeated by id, the hash of the history of each object that runs though nothing has changed for it
 */
public record SkippedPart(
        @Tag(1) Map<Integer, History> histories,
        @Tag(2) Map<String, Long> requestsByMethod,
        @Tag(3) Map<Integer, Long> repeated) {
    public static final RecordCodec<SkippedPart> CODEC = RecordCodec.of(SkippedPart.class);

    public byte[] encode() {
        return CODEC.encode(this);
    }
}
