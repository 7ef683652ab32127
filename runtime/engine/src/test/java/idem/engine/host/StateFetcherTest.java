package idem.engine.host;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.channels.Surges;
import idem.engine.checkpoint.Layer;
import idem.engine.links.Pages;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.Retention;
import idem.engine.protocol.Report;
import idem.engine.scheduling.ShardScheduler;
import idem.engine.shard.RunView;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StateFetcherTest {
    private static final long SECOND = 1_000_000_000;

    private final CompletableFuture<byte[]> fetch = new CompletableFuture<>();
    private long nowNs;
    private long fetchedBytes;

    @Test
    void aCheckpointIsReportedAwayOnlyOnceItsBytesHaveStoppedComing() {
        StateFetcher stateFetcher = fetching();
        for (int second = 0; second < 100; second++) {
            nowNs += SECOND;
            fetchedBytes += 300_000;
            assertThat(stateFetcher.losses()).isEmpty();
        }
        nowNs += 31 * SECOND;
        assertThat(stateFetcher.losses()).containsExactly(new Report.CheckpointAway(7, 4, true));
    }

    @Test
    void oneThatDoesNotFitIsNotLost() {
        StateFetcher stateFetcher = fetching();
        fetch.completeExceptionally(new OutOfMemoryError());

        assertThat(stateFetcher.losses()).isEmpty();
        assertThat(stateFetcher.lackOfMemory()).isPresent();
    }

    private StateFetcher fetching() {
        var stateFetcher = new StateFetcher(new CompletableFuture<>(), new Trickle(), () -> nowNs, 0);
        var layer = new Layer(3, new BlobRef("0".repeat(64), 37 << 20, List.of(1, 2, 3)), 0, 37 << 20);
        stateFetcher.launch(
                7,
                new Surges(HostSettings.ENDLESS_HEAP),
                new ShardRunner(
                        4,
                        null,
                        new ShardScheduler(null, 1, () -> nowNs),
                        new TaskSharing(null, null, null, null, HostSettings.of(1, 1 << 30)),
                        List::of,
                        new UncommittedBytes(0, new Pages(), () -> 0),
                        null),
                RunView.UNKNOWN,
                List.of(layer));
        return stateFetcher;
    }

    private final class Trickle implements Blobs {
        @Override
        public CompletableFuture<BlobRef> putCheckpoint(int epoch, byte[] content) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<BlobRef> putDurable(byte[] content) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<byte[]> get(BlobRef blob) {
            return fetch;
        }

        @Override
        public long fetchedBytes() {
            return fetchedBytes;
        }

        @Override
        public boolean isFullyHeld(int epoch, BlobRef checkpoint) {
            return true;
        }

        @Override
        public void retainCheckpoints(Retention retention) {}
    }
}
