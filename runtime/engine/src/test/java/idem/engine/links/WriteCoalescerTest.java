package idem.engine.links;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.wire.PacketKind;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class WriteCoalescerTest {
    private static final int BOOKS = 1;
    private static final int ELSEWHERE = 2;
    private static final List<Integer> CLAIMANTS = List.of(10, 11, 12);

    private final Recorder network = new Recorder();
    private final Set<Integer> awake = new HashSet<>();
    private long nowNs;
    private final WriteCoalescer coalescer = new WriteCoalescer(0, network, awake::contains, () -> nowNs);

    @BeforeEach
    void wakeShardsThatHaveSentBefore() {
        CLAIMANTS.forEach(shard -> turn(shard, batch(BOOKS, 0)));
        assertThat(network.take()).hasSize(CLAIMANTS.size());
        awake.addAll(CLAIMANTS);
    }

    @Test
    void aRoundLeavesInOrderAsSoonAsItsLastShardHasHadATurn() {
        List<WriteCoalescer.Packet> sent = List.of(batch(BOOKS, 0), new WriteCoalescer.Packet(BOOKS, probe(), 1 << 25));
        coalescer.take(10, sent, true);
        WriteCoalescer.Packet last = batch(BOOKS, 0);
        turn(11, last);
        assertThat(network.take()).isEmpty();

        coalescer.take(12, List.of(), true);
        List<WriteCoalescer.Packet> left = network.take();
        assertThat(left)
                .extracting(WriteCoalescer.Packet::bytes)
                .containsExactly(sent.get(0).bytes(), sent.get(1).bytes(), last.bytes());
        assertThat(left).extracting(packet -> packet.lingerNs() == 0).containsExactly(false, false, true);
    }

    @Test
    void aBatchDoesNotWaitForShardsThatSendElsewhereOrAreAsleep() {
        turn(20, batch(ELSEWHERE, 0));
        assertThat(network.take()).hasSize(1);

        awake.clear();
        turn(10, batch(BOOKS, 0));
        assertThat(network.take()).hasSize(1);
    }

    @Test
    void shardsThatHaveStoppedSendingAreNotWaitedFor() {
        nowNs += WriteCoalescer.SENDERS_LAST_NS + 1;
        turn(10, batch(BOOKS, 0));
        assertThat(network.take()).hasSize(1);
    }

    @Test
    void aLoadLeavesOnceItIsFullOrOld() {
        turn(10, batch(BOOKS, WriteCoalescer.FULL_BYTES));
        assertThat(network.take()).hasSize(1);

        turn(11, batch(BOOKS, 0));
        coalescer.tick();
        assertThat(network.take()).isEmpty();
        nowNs += WriteCoalescer.MOST_HOLD_NS;
        coalescer.tick();
        assertThat(network.take()).hasSize(1);
    }

    private void turn(int shard, WriteCoalescer.Packet packet) {
        coalescer.take(shard, List.of(packet), true);
    }

    private static WriteCoalescer.Packet batch(int node, int bytes) {
        return new WriteCoalescer.Packet(node, PacketKind.BATCH.wrap(new byte[bytes]), 0);
    }

    private static byte[] probe() {
        return PacketKind.PROBE.wrap(new byte[0]);
    }
}
