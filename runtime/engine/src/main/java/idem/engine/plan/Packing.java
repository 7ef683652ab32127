package idem.engine.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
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

    /** Writes and packs the images on all cores, and hands each pack to {@code onPack} as soon as it is made. */
    static Packing of(int shards, IntFunction<byte[]> imageOf, Consumer<byte[]> onPack) {
        Function<Map<Integer, byte[]>, byte[]> seal = images -> {
            byte[] pack = Pack.CODEC.encode(Pack.of(images));
            onPack.accept(pack);
            return pack;
        };
        // Hubs are the last shards, and the likeliest to be large, so they go first.
        byte[][] smallImages = new byte[shards][];
        Map<Integer, List<byte[]>> parts = new ConcurrentHashMap<>();
        var next = new AtomicInteger(shards);
        IntStream.range(0, shards).parallel().forEach(_ -> {
            int shard = next.decrementAndGet();
            byte[] image = imageOf.apply(shard);
            if (image.length < LEAST_PACK_BYTES) {
                smallImages[shard] = image;
            } else {
                parts.put(
                        shard,
                        cut(image).map(part -> seal.apply(Map.of(shard, part))).toList());
            }
        });

        List<Supplier<byte[]>> packs = new ArrayList<>();
        int[] firstPack = new int[shards];
        int[] lastPack = new int[shards];
        Map<Integer, byte[]> open = Map.of();
        int openPack = 0;
        long openBytes = LEAST_PACK_BYTES;
        for (int shard = 0; shard < shards; shard++) {
            List<byte[]> own = parts.get(shard);
            if (own != null) {
                firstPack[shard] = packs.size();
                own.forEach(part -> packs.add(() -> part));
                lastPack[shard] = packs.size() - 1;
                continue;
            }
            if (openBytes >= LEAST_PACK_BYTES) {
                Map<Integer, byte[]> images = new TreeMap<>();
                open = images;
                openPack = packs.size();
                openBytes = 0;
                packs.add(() -> seal.apply(images));
            }
            firstPack[shard] = openPack;
            lastPack[shard] = openPack;
            open.put(shard, smallImages[shard]);
            openBytes += smallImages[shard].length;
        }
        return new Packing(packs.parallelStream().map(Supplier::get).toList(), firstPack, lastPack);
    }

    private static Stream<byte[]> cut(byte[] image) {
        int count = Math.clamp(image.length / LEAST_PART_BYTES, 1, MOST_PARTS);
        return LongStream.range(0, count)
                .mapToObj(part -> Arrays.copyOfRange(
                        image, (int) (part * image.length / count), (int) ((part + 1) * image.length / count)));
    }
}
