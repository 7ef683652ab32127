package idem.engine.channels;

import static idem.engine.channels.ReceivingShard.NO_FUTURE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import idem.engine.channels.ReceivingShard.Item;
import idem.engine.snapshot.ImageChain;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class MergeTest {
    @Test
    void servesByKeyAndThenWiringOrderHoweverStreamsAreCutAndWheneverItIsRestored() {
        for (int seed = 0; seed < 400; seed++) {
            var random = new Random(31L * seed << 20);
            var streams = new RandomStreams(random);
            List<List<Item>> sent = new ArrayList<>();
            for (int left = streams.upTo(100); left > 0; left--) {
                sent.add(streams.next(streams.upTo(1500), 0.5 / streams.upTo(300)));
                sent.getLast().add(mark(Integer.MAX_VALUE));
            }

            assertThat(merged(sent, streams, random))
                    .as("seed %d", seed)
                    .isEqualTo(sent.stream()
                            .flatMap(List::stream)
                            .filter(item -> item.code() != Entry.MARK)
                            .sorted(Comparator.comparingInt(Item::key))
                            .toList());
        }
    }

    @Test
    void runsThatBlocksAndMarksHaveCutTakeOneRound() {
        var shard = new ReceivingShard(1 << 20);
        Merge merge = shard.merge(3);
        for (int sender = 0; sender < 3; sender++) {
            for (int key = 0; key < 3000; ) {
                List<Item> block = new ArrayList<>();
                while (block.size() < 300 + 7 * sender && key < 3000) {
                    block.add(new Item(0, key++, sender, NO_FUTURE));
                }
                shard.deliver(sender, block);
                shard.deliver(sender, List.of(mark(key)));
                if (sender == 1) {
                    var _ = shard.checkpoint(ImageChain.EMPTY);
                }
            }
        }
        assertThat(merge.next().countRequests()).isEqualTo(9000);
    }

    @Test
    void aRequestAtTheKeyOfAnEarlierSendersMarkWaitsForThatSender() {
        var shard = new ReceivingShard(1 << 20);
        Merge merge = shard.merge(3);
        var early = new Item(0, 5, 0, NO_FUTURE);
        shard.deliver(0, List.of(early, mark(6)));
        shard.deliver(1, List.of(mark(5)));
        shard.deliver(2, List.of(new Item(0, 5, 2, NO_FUTURE), mark(6)));

        assertThat(ReceivingShard.serve(merge.next(), 9)).containsExactly(early);
        assertThat(merge.next().isEmpty()).isTrue();
        assertThat(merge.awaitedSender()).isEqualTo(1);
    }

    @Test
    void aReplayIsHeldToAKeyThatLetAnotherSenderBeServed() {
        var shard = new ReceivingShard(1 << 20);
        shard.inbox(0).stamp(shard.epoch);
        shard.send(0, List.of(new Item(0, 9, 0, NO_FUTURE), new Item(0, 10, 0, NO_FUTURE)), 0, 2);
        shard.deliver(1, List.of(new Item(0, 7, 1, NO_FUTURE)));
        assertThat(ReceivingShard.serve(shard.merge(2).next(), 9))
                .extracting(Item::key)
                .containsExactly(7);

        ReceivingShard restored = shard.restored();

        assertThatThrownBy(() -> restored.send(0, List.of(new Item(0, 5, 0, NO_FUTURE)), 0, 1))
                .isInstanceOf(DivergenceException.class);
    }

    private static List<Item> merged(List<List<Item>> sent, RandomStreams streams, Random random) {
        var shard = new ReceivingShard(4L * streams.upTo(1 << 20));
        Merge merge = shard.merge(sent.size());
        int longestBlock = streams.upTo(1500);
        int[] delivered = new int[sent.size()];
        List<Item> served = new ArrayList<>();
        while (true) {
            int step = random.nextInt(200);
            if (step == 0) {
                shard = shard.restored();
                merge = shard.merge(sent.size());
            } else if (step == 1) {
                var _ = shard.checkpoint(ImageChain.EMPTY);
            }
            Inbox next = merge.next();
            boolean waits = next.isEmpty();
            if (!waits) {
                served.addAll(ReceivingShard.serve(next, streams.upTo(500)));
            }
            int sender = waits ? (int) next.sender() : random.nextInt(sent.size());
            int from = delivered[sender];
            delivered[sender] = Math.min(sent.get(sender).size(), from + 1 + random.nextInt(longestBlock));
            if (delivered[sender] > from) {
                shard.deliver(sender, sent.get(sender).subList(from, delivered[sender]));
            } else if (waits) {
                return served;
            }
        }
    }

    private static Item mark(int key) {
        return new Item(Entry.MARK, key, 0, NO_FUTURE);
    }
}
