package idem.cluster.store;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DisksTest {
    private static final List<Disk> DISKS = IntStream.range(0, 500)
            .mapToObj(id -> new Disk(id, Address.parse("127.0.0.1:" + (20_000 + id)), "m" + id))
            .toList();

    @Test
    void aRingHasEveryDiskThoughTheirFitnessChangesWhileItIsSorted() throws IOException {
        try (var transport = Transport.client(
                ClusterConfig.onLoopback(List.of(DISKS.getFirst().address())))) {
            var disks = new Disks(transport, new Flickering(new Random(1)), transport.loop());

            for (int own = 0; own < 20; own++) {
                assertThat(disks.forCheckpoint(own, 0)).containsExactlyInAnyOrderElementsOf(DISKS);
            }
        }
    }

    private record Flickering(Random random) implements DiskDirectory {
        @Override
        public List<Disk> live() {
            return DISKS;
        }

        @Override
        public List<Disk> known() {
            return DISKS;
        }

        @Override
        public boolean isRetired(int disk) {
            return false;
        }

        @Override
        public boolean isDraining(int disk) {
            return random.nextBoolean();
        }

        @Override
        public ReplicationPolicy policy() {
            return ReplicationPolicy.EMPTY;
        }

        @Override
        public int nodeOf(int disk) {
            return disk;
        }

        @Override
        public CompletableFuture<List<Integer>> holdersOf(String sha256) {
            return CompletableFuture.completedFuture(List.of());
        }
    }
}
