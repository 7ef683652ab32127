package idem.engine.plan;

import idem.engine.wire.Deflation;
import idem.engine.wire.RecordCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The initial images of some shards, or a part of one, as {@link Packing} arranges them. */
public sealed interface Pack {
    RecordCodec<Pack> CODEC = RecordCodec.of(Pack.class);

    record Single(byte[] part) implements Pack {}

    /** Small images are much alike, since each describes the classes in it. */
    record Several(byte[] deflated) implements Pack {
        private static final RecordCodec<Images> IMAGES = RecordCodec.of(Images.class);

        record Images(Map<Integer, byte[]> byShard) {}

        private byte[] imageOf(int shard) {
            return Objects.requireNonNull(
                    IMAGES.decode(Deflation.inflate(deflated)).byShard().get(shard));
        }
    }

    static Pack of(Map<Integer, byte[]> images) {
        return images.size() == 1
                ? new Single(images.values().iterator().next())
                : new Several(Deflation.deflate(Several.IMAGES.encode(new Several.Images(images))));
    }

    /** Puts a shard's image together from the encoded packs that hold it, in order. */
    static byte[] imageOf(int shard, List<byte[]> packs) {
        List<byte[]> parts = packs.stream()
                .map(pack -> switch (CODEC.decode(pack)) {
                    case Single single -> single.part();
                    case Several several -> several.imageOf(shard);
                })
                .toList();
        ByteBuffer image =
                ByteBuffer.allocate(parts.stream().mapToInt(part -> part.length).sum());
        parts.forEach(image::put);
        return image.array();
    }
}
