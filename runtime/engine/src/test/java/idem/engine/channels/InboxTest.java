package idem.engine.channels;

import static idem.engine.channels.ReceivingShard.NO_FUTURE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.engine.channels.ReceivingShard.Item;
import idem.engine.snapshot.Image;
import idem.engine.snapshot.ImageChain;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class InboxTest {
    private ReceivingShard shard = new ReceivingShard(1 << 20);

    @Test
    void whatIsServedIsWhatWasSentHoweverItIsCutRepeatedAndRestored() {
        for (int seed = 0; seed < 300; seed++) {
            var random = new Random(31L * seed << 20);
            var streams = new RandomStreams(random);
            // It is too short to earn credit, which for a replay would go in a batch.
            List<Item> sent = streams.next(800, 0);
            int longestSegment = 4 + streams.upTo(800);
            boolean local = random.nextBoolean();
            shard = new ReceivingShard(1 << 20);
            List<Item> served = new ArrayList<>();
            for (int arrived = 0; served.size() < sent.size(); ) {
                int step = random.nextInt(12);
                if (step < 5 && arrived < sent.size()) {
                    int from = local || step > 0 ? arrived : Math.max(0, arrived - random.nextInt(longestSegment));
                    int to = Math.min(sent.size(), from + 1 + random.nextInt(longestSegment));
                    if (local) {
                        shard.deliver(0, sent.subList(from, to));
                    } else {
                        shard.send(0, sent, from, to);
                    }
                    arrived = Math.max(arrived, to);
                } else if (step == 5) {
                    var _ = shard.checkpoint(ImageChain.EMPTY);
                } else if (step == 6) {
                    long imbalance = shard.table.imbalance();
                    shard = shard.restored();
                    assertThat(shard.table.imbalance()).as("seed %d", seed).isEqualTo(imbalance);
                } else if (served.size() < arrived) {
                    served.addAll(ReceivingShard.serve(shard.inbox(0), streams.upTo(100)));
                }
                assertThat(shard.inbox(0).countRequests()).as("seed %d", seed).isEqualTo(arrived - served.size());
            }
            assertThat(served).as("seed %d", seed).isEqualTo(sent);
            assertThat(shard.table.queuedBytes()).as("seed %d", seed).isZero();
        }
    }

    @Test
    void whatACheckpointLeftOutIsTakenAgainFromWhereTheStampBegan() {
        long leftOut = 0;
        for (int seed = 0; seed < 300; seed++) {
            var random = new Random(31L * seed << 20);
            List<Item> sent = new RandomStreams(random).next(800, 0);
            int firstStamped = random.nextInt(sent.size());
            shard = new ReceivingShard(1 << 20);
            sendInParts(sent, 0, firstStamped, random);
            shard.inbox(0).stamp(shard.epoch);
            sendInParts(sent, firstStamped, sent.size(), random);
            List<Item> served = new ArrayList<>();
            serveUpTo(random.nextInt(sent.size()), served);
            long toStore = shard.table.bytesToStore(shard.epoch);

            shard = shard.restored();

            long stored = shard.inbox(0).countRequests();
            assertThat(stored).as("seed %d", seed).isEqualTo(Math.max(1, firstStamped - served.size()));
            assertThat(toStore)
                    .as("seed %d", seed)
                    .isEqualTo(firstStamped > served.size() ? shard.table.queuedBytes() : 0);
            leftOut += sent.size() - served.size() - stored;
            sendInParts(sent, firstStamped, sent.size(), random);
            serveUpTo(sent.size(), served);
            assertThat(served).as("seed %d", seed).isEqualTo(sent);
        }
        assertThat(leftOut).isGreaterThan(10_000);
    }

    @Test
    void theNextEpochStoresWhatWasLeftOutThoughNothingHasChanged() {
        shard.inbox(0).stamp(shard.epoch);
        shard.send(0, noise(10, 1), 0, 10);
        assertThat(shard.restored().inbox(0).countRequests()).isEqualTo(1);

        shard.epoch++;

        assertThat(ReceivingShard.serve(shard.restored().inbox(0), 99)).isEqualTo(noise(10, 1));
    }

    @Test
    void aReplayThatDiffersIsCaughtBeforeItsNewRequestsAreQueued() {
        shard.send(0, noise(10, 1), 0, 10);

        assertThatThrownBy(() -> shard.send(0, noise(20, 2), 5, 20)).isInstanceOf(DivergenceException.class);
        assertThatThrownBy(() -> shard.send(0, noise(20, 2), 10, 20)).isInstanceOf(DivergenceException.class);
        assertThatThrownBy(() -> shard.send(0, noise(20, 1), 11, 20)).hasMessageContaining("missing");
        assertThat(shard.inbox(0).countRequests()).isEqualTo(10);
    }

    @Test
    void aRequestThatWaitsThroughManyCheckpointsIsStoredOnceAndHeldOnce() {
        for (int i = 0; i < 1000; i++) {
            shard.deliver(0, noise(500, i));
        }
        long unsealedBytes = shard.blocks.heldBytes();

        Image first = shard.checkpoint(ImageChain.EMPTY);
        assertThat(ReceivingShard.serve(shard.inbox(0), 7)).isEqualTo(noise(7, 0));
        Image second = shard.checkpoint(first.chain());

        assertThat(first.newBytes()).isGreaterThan(2_000_000);
        assertThat(second.newBytes()).isLessThan(2_000);
        assertThat(shard.blocks.heldBytes()).isLessThan(unsealedBytes / 10);
    }

    @Test
    void aDeepQueueStaysInItsSendersLogUntilItIsServedOrCheckpointed() {
        List<Item> sent = noise(100_000, 1);
        for (int from = 0; from < sent.size(); from += 1000) {
            shard.send(0, sent, from, from + 1000);
        }
        assertThat(shard.blocks.heldBytes()).isLessThan(shard.table.queuedBytes() / 10);
        assertThat(shard.inbox(0).countRequests()).isEqualTo(sent.size());

        List<Item> served = new ArrayList<>();
        while (served.size() < sent.size()) {
            served.addAll(ReceivingShard.serve(shard.inbox(0), 100));
            if (served.size() == 30_100) {
                var _ = shard.checkpoint(ImageChain.EMPTY);
                assertThat(shard.logReaders).hasValue(0);
            }
        }
        assertThat(served).isEqualTo(sent);
    }

    @Test
    void requestsThatTrickleIntoAQueueShareBlocks() {
        int requests = 100_000;
        for (Item request : noise(requests, 1)) {
            shard.deliver(0, List.of(request));
        }
        assertThat(shard.blocks.heldBytes()).isLessThan(requests * 5L * Integer.BYTES);
    }

    @Test
    void aChangeIsInTheNextCheckpointThoughOneBetweenWasAbandoned() {
        for (int sender = 0; sender < 5000; sender++) {
            shard.send(sender, noise(1, sender), 0, 1);
            var _ = ReceivingShard.serve(shard.inbox(sender), 1);
        }
        Image committed = shard.checkpoint(ImageChain.EMPTY);
        shard.send(77, noise(3, 77), 1, 3);
        Image abandoned = shard.checkpoint(committed.chain());

        assertThat(shard.checkpoint(committed.chain()).blob()).isEqualTo(abandoned.blob());
        assertThat(abandoned.newBytes()).isLessThan(committed.newBytes() / 10);
        assertThat(ReceivingShard.serve(shard.restored().inbox(77), 9))
                .isEqualTo(noise(3, 77).subList(1, 3));
    }

    private void sendInParts(List<Item> stream, int from, int to, Random random) {
        for (int start = from, end; start < to; start = end) {
            end = Math.min(to, start + 1 + random.nextInt(100));
            shard.send(0, stream, start, end);
        }
    }

    private void serveUpTo(int count, List<Item> served) {
        while (served.size() < count) {
            served.addAll(ReceivingShard.serve(shard.inbox(0), count - served.size()));
        }
    }

    private static List<Item> noise(int requests, int seed) {
        return new Random(seed)
                .ints(requests)
                .mapToObj(serial -> new Item(0, 0, serial, NO_FUTURE))
                .toList();
    }
}
