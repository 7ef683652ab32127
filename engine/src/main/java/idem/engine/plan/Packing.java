package idem.engine.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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

    static Packing of(List<byte[]> images) {
        List<Map<Integer, byte[]>> packs = new ArrayList<>();
        int[] firstPack = new int[images.size()];
        int[] lastPack = new int[images.size()];
        int open = -1;
        long openBytes = 0;
        for (int shard = 0; shard < images.size(); shard++) {
            byte[] image = images.get(shard);
            if (image.length >= LEAST_PACK_BYTES) {
                firstPack[shard] = packs.size();
                for (byte[] part : cut(image)) {
                    packs.add(Map.of(shard, part));
                }
                lastPack[shard] = packs.size() - 1;
                continue;
            }
            if (open < 0 || openBytes >= LEAST_PACK_BYTES) {
                open = packs.size();
                openBytes = 0;
                packs.add(new TreeMap<>());
            }
            firstPack[shard] = open;
            lastPack[shard] = open;
            packs.get(open).put(shard, image);
            openBytes += image.length;
        }
        return new Packing(
                packs.parallelStream()
                        .map(pack -> Pack.CODEC.encode(Pack.of(pack)))
                        .toList(),
                firstPack,
                lastPack);
    }

    private static List<byte[]> cut(byte[] image) {
        int count = Math.clamp(image.length / LEAST_PART_BYTES, 1, MOST_PARTS);
        List<byte[]> parts = new ArrayList<>();
        for (long part = 0; part < count; part++) {
            parts.add(Arrays.copyOfRange(
                    image, (int) (part * image.length / count), (int) ((part + 1) * image.length / count)));
        }
        return parts;
    }
}
