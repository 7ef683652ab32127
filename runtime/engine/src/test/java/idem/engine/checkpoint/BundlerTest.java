package idem.engine.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BundlerTest {
    private final Random random = new Random(1);
    private final Puts puts = new Puts();
    private final Bundler bundler = new Bundler(puts);

    @Test
    void smallLayersShareBlobsOfBoundedSizeAndEachCanBeCutOutAgain() {
        int shards = 30;
        bundler.open(1, shards);
        List<byte[]> contents = new ArrayList<>();
        List<CompletableFuture<Layer>> layers = new ArrayList<>();
        for (int shard = 0; shard < shards; shard++) {
            List<byte[]> own = List.of(bytes(shard == 7 ? 3 << 20 : 50_000), bytes(shard));
            contents.addAll(own);
            layers.addAll(bundler.store(1, own));
        }
        assertThat(puts.contents).hasSize(3);
        for (int i = 0; i < puts.contents.size(); i++) {
            puts.futures.get(i).complete(new BlobRef(Integer.toString(i), puts.contents.get(i).length, List.of()));
        }
        for (int i = 0; i < layers.size(); i++) {
            Layer layer = layers.get(i).resultNow();
            assertThat(layer.within(
                            puts.contents.get(Integer.parseInt(layer.blob().sha256()))))
                    .isEqualTo(contents.get(i));
        }
    }

    @Test
    void anAbandonedEpochLeavesNothingInTheNext() {
        bundler.open(1, 2);
        var _ = bundler.store(1, List.of(bytes(1)));
        bundler.open(2, 2);
        var layers = bundler.store(2, List.of(bytes(10)));
        var _ = bundler.store(1, List.of(bytes(100)));
        assertThat(puts.contents).isEmpty();
        var others = bundler.store(2, List.of(bytes(1_000)));
        assertThat(puts.contents).singleElement().matches(blob -> blob.length == 1_010);

        layers.getFirst().cancel(false);
        assertThat(others.getFirst()).isNotDone();
        others.getFirst().cancel(false);
        assertThat(puts.futures.getFirst()).isCancelled();
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }

    /** Records what is put, and leaves it to the test to confirm it. */
    private static final class Puts implements Blobs {
        final List<byte[]> contents = new ArrayList<>();
        final List<CompletableFuture<BlobRef>> futures = new ArrayList<>();

        @Override
        public CompletableFuture<BlobRef> putCheckpoint(int epoch, byte[] content) {
            contents.add(content);
            futures.add(new CompletableFuture<>());
            return futures.getLast();
        }

        @Override
        public CompletableFuture<BlobRef> putDurable(byte[] content) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<byte[]> get(BlobRef blob) {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isFullyHeld(int epoch, BlobRef checkpoint) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void retainCheckpoints(Retention retention) {
            throw new UnsupportedOperationException();
        }
    }
}
