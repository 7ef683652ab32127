package idem.engine.plan;

import idem.engine.wire.RecordCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The initial images of some shards, or a part of one, as {@link Packing} arranges them. */
public record Pack(Map<Integer, byte[]> images) {
    static final RecordCodec<Pack> CODEC = RecordCodec.of(Pack.class);

    /** Puts a shard's image together from the encoded packs that hold it, in order. */
    public static byte[] imageOf(int shard, List<byte[]> packs) {
        List<byte[]> parts = packs.stream()
                .map(pack -> Objects.requireNonNull(CODEC.decode(pack).images().get(shard)))
                .toList();
        ByteBuffer image =
                ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
        parts.forEach(image::put);
        return image.array();
    }
}
