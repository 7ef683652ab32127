package idem.engine.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The shards' initial images, as encoded {@link Pack}s. Small images share one. A large image has packs to itself, so that
 * no node fetches it for the sake of a small one, and has several, which are hashed, synced and fetched side by side.
 *
 * @param firstPack by shard
 * @param lastPack by shard
 */
record Packing(List<byte[]> packs, int[] firstPack, int[] lastPack) {
    private static final int LEAST_PACK_BYTES = 256 << 10;
    private static final int LEAST_PART_BYTES = 1 << 20;

    /** Every node is told of every pack, so there must not be too many. */
    private static final int MOST_PARTS = 16;

    /** Hubs are the last shards, and the likeliest to be large, so this many of those are begun first. */
    private static final int EARLY_HUBS = 16;

    /** Only so many images are queued, so that a full pack is sealed and on its way while later ones are being written. */
    private static final int IMAGES_AHEAD = 128;

    /** A small image, or else the packs of a large one. */
    private record Written(byte[] smallImage, List<byte[]> ownPacks) {}

    /** Writes and packs the images on all cores, and hands each pack to {@code onPack} as soon as it is made. */
    static Packing of(int shards, IntFunction<byte[]> imageOf, Consumer<byte[]> onPack) {
        Function<Map<Integer, byte[]>, byte[]> seal = images -> {
            byte[] pack = Pack.CODEC.encode(Pack.of(images));
            onPack.accept(pack);
            return pack;
        };
        Map<Integer, ForkJoinTask<Written>> writing = new HashMap<>();
        IntConsumer begin = shard -> writing.computeIfAbsent(
                shard,
                _ -> ForkJoinTask.adapt(() -> written(shard, imageOf.apply(shard), seal))
                        .fork());
        IntStream.range(Math.max(0, shards - EARLY_HUBS), shards).forEach(begin);
        IntStream.range(0, Math.min(IMAGES_AHEAD, shards)).forEach(begin);

        List<Supplier<byte[]>> packs = new ArrayList<>();
        int[] firstPack = new int[shards];
        int[] lastPack = new int[shards];
        SharedPack open = null;
        for (int shard = 0; shard < shards; shard++) {
            if (shard + IMAGES_AHEAD < shards) {
                begin.accept(shard + IMAGES_AHEAD);
            }
            Written written = Objects.requireNonNull(writing.remove(shard)).join();
            if (!written.ownPacks.isEmpty()) {
                firstPack[shard] = packs.size();
                written.ownPacks.forEach(part -> packs.add(() -> part));
                lastPack[shard] = packs.size() - 1;
                continue;
            }
            if (open == null) {
                open = new SharedPack(packs.size(), seal);
                packs.add(open.sealing::join);
            }
            firstPack[shard] = open.number;
            lastPack[shard] = open.number;
            if (open.add(shard, written.smallImage) >= LEAST_PACK_BYTES) {
                var _ = open.sealing.fork();
                open = null;
            }
        }
        if (open != null) {
            var _ = open.sealing.fork();
        }
        return new Packing(packs.stream().map(Supplier::get).toList(), firstPack, lastPack);
    }

    private static final class SharedPack {
        final int number;
        final ForkJoinTask<byte[]> sealing;
        private final Map<Integer, byte[]> images = new TreeMap<>();
        private long bytes;

        SharedPack(int number, Function<Map<Integer, byte[]>, byte[]> seal) {
            this.number = number;
            sealing = ForkJoinTask.adapt(() -> {
                byte[] pack = seal.apply(images);
                images.clear();
                return pack;
            });
        }

        /** Returns the size of all its images. */
        long add(int shard, byte[] image) {
            images.put(shard, image);
            bytes += image.length;
            return bytes;
        }
    }

    private static Written written(int shard, byte[] image, Function<Map<Integer, byte[]>, byte[]> seal) {
        return image.length < LEAST_PACK_BYTES
                ? new Written(image, List.of())
                : new Written(
                        new byte[0],
                        cut(image).map(part -> seal.apply(Map.of(shard, part))).toList());
    }

    private static Stream<byte[]> cut(byte[] image) {
        int count = Math.clamp(image.length / LEAST_PART_BYTES, 1, MOST_PARTS);
        return LongStream.range(0, count)
                .mapToObj(part -> Arrays.copyOfRange(
                        image, (int) (part * image.length / count), (int) ((part + 1) * image.length / count)));
    }
}
