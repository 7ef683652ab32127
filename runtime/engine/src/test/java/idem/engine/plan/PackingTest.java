package idem.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.Test;

class PackingTest {
    private static final int MIB = 1 << 20;

    @Test
    void everyImageComesBackWholeFromItsOwnPacks() {
        int[] sizes = {10, 3 * MIB + 1, 0, 200_000, MIB / 4, 100_000, 7, 2 * MIB - 1, 20 * MIB + 13, 9};
        int[] packs = {1, 3, 1, 1, 1, 1, 1, 1, 16, 1};
        var random = new Random(1);
        List<byte[]> images = new ArrayList<>();
        for (int size : sizes) {
            images.add(new byte[size]);
            random.nextBytes(images.getLast());
        }

        Queue<byte[]> handedOver = new ConcurrentLinkedQueue<>();
        Packing packing = Packing.of(images.size(), images::get, handedOver::add);
        assertThat(handedOver).containsExactlyInAnyOrderElementsOf(packing.packs());
        for (int shard = 0; shard < sizes.length; shard++) {
            List<byte[]> own = packing.packs().subList(packing.firstPack()[shard], packing.lastPack()[shard] + 1);
            assertThat(own.size()).isEqualTo(packs[shard]);
            assertThat(Pack.imageOf(shard, own)).isEqualTo(images.get(shard));
        }
        assertThat(packing.packs().size()).as("the six small images share two").isEqualTo(21 + 2);
    }
}
