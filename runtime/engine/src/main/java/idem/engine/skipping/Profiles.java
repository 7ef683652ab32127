package idem.engine.skipping;

import idem.engine.wire.Deflation;
import idem.engine.wire.RecordCodec;
import java.util.Comparator;
import java.util.List;

/**
 * The profiles of one shard's objects, or of all a run's by id. A coordinator of any build joins the shards' parts, without reading them.
 *
 * @param workNs an estimate of what the whole run cost, with its tasks
 */
public record Profiles(long workNs, List<Profile> objects) {
    private static final RecordCodec<Profiles> CODEC = RecordCodec.of(Profiles.class);
    private static final RecordCodec<Parts> PARTS = RecordCodec.of(Parts.class);

    record Parts(List<byte[]> encoded) {}

    public static byte[] join(List<byte[]> parts) {
        return Deflation.deflate(PARTS.encode(new Parts(parts)));
    }

    /** Reads what {@link #join} made. */
    static Profiles decode(byte[] joined) {
        List<Profiles> parts = PARTS.decode(Deflation.inflate(joined)).encoded().stream()
                .map(CODEC::decode)
                .toList();
        return new Profiles(
                parts.stream().mapToLong(Profiles::workNs).max().orElse(0),
                parts.stream()
                        .flatMap(part -> part.objects.stream())
                        .sorted(Comparator.comparingInt(Profile::id))
                        .toList());
    }

    byte[] encode() {
        return CODEC.encode(this);
    }
}
