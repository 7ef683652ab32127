package idem.engine.links;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.run.Owner;
import idem.engine.trace.RunClock;
import idem.engine.wire.PacketKind;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a checkpoint costs a link between two nodes of a large cluster. */
class LinksTest {
    private static final int RECEIVER = 1;
    private static final List<Owner> OWNERS = List.of(new Owner(1, 1), new Owner(2, 1));

    private final Recorder network = new Recorder();
    private long nowNs;
    private final Links sender = linksOf(0, 1);
    private final Links receiver = linksOf(RECEIVER, 1);

    @Test
    void aSmallBatchIsStoredWithoutAskingButOnlyOnce() {
        send(100);
        assertThat(checkpoint(1)).isEmpty();
        assertThat(sender.canSeal()).isTrue();
        assertThat(sender.hasAllArrived()).isFalse();
        assertThat(sender.seal()).hasSize(1);
        sender.commit();

        assertAsks(2);
    }

    @Test
    void whatWasAckedAtLeisureIsNeitherAskedAboutNorStored() {
        send(100);
        while (receiver.hasTimers()) {
            nowNs += 100_000_000;
            receiver.tick();
        }
        assertThat(carry(receiver, sender))
                .extracting(WriteCoalescer.Packet::lingerNs)
                .containsExactly(Links.IDLE_LINGER_NS);

        assertThat(checkpoint(1)).isEmpty();
        assertThat(sender.hasAllArrived()).isTrue();
        assertThat(sender.seal()).isEmpty();
    }

    @Test
    void aLargeBatchIsAskedAbout() {
        send(OutLink.MOST_UNASKED_BYTES + 1);
        assertAsks(1);
    }

    @Test
    void aPinMustArriveHoweverSmallItIs() {
        send(100);
        sender.confirmBeforeSeal(RECEIVER);
        assertAsks(1);
    }

    @Test
    void aTurnThatSentManyBatchesEarnsLongerOnesUntilOneSendsFew() {
        for (int batch = 0; batch < 320; batch++) {
            sender.send(RECEIVER, new Batch(new byte[4], List.of()));
        }
        sender.endTurn();
        sender.endTurn();
        assertThat(sender.slicesPerTurn()).isEqualTo(10);

        send(100);
        sender.endTurn();
        assertThat(sender.slicesPerTurn()).isOne();
    }

    @Test
    void aNodeOfMoreCoresSendsMoreBeforeItNeedsAnAck() {
        assertThat(List.of(1, 2, 32)).map(this::windowsSentUnacked).containsExactly(1, 2, 4);
    }

    private int windowsSentUnacked(int cores) {
        Links links = linksOf(0, cores);
        for (int batch = 0; batch < 8; batch++) {
            links.send(RECEIVER, new Batch(new byte[OutLink.WINDOW_BYTES], List.of()));
        }
        links.endTurn();
        return network.take().size();
    }

    private void assertAsks(int epoch) {
        assertThat(checkpoint(epoch))
                .extracting(packet -> PacketKind.of(packet.bytes()))
                .containsExactly(PacketKind.PROBE);
        assertThat(sender.canSeal()).isFalse();

        var _ = carry(receiver, sender);
        assertThat(sender.canSeal()).isTrue();
        assertThat(sender.hasAllArrived()).isTrue();
        assertThat(sender.seal()).isEmpty();
    }

    private void send(int bytes) {
        sender.send(RECEIVER, new Batch(new byte[bytes - Header.BATCH_BYTES], List.of()));
        var _ = carry(sender, receiver);
    }

    private List<WriteCoalescer.Packet> checkpoint(int epoch) {
        sender.checkpoint(epoch);
        return carry(sender, receiver);
    }

    private List<WriteCoalescer.Packet> carry(Links from, Links to) {
        from.endTurn();
        List<WriteCoalescer.Packet> packets = network.take();
        packets.forEach(packet -> to.receive(packet.bytes(), packet.size() - Header.BATCH_BYTES));
        return packets;
    }

    private Links linksOf(int shard, int cores) {
        var coalescer = new WriteCoalescer(OWNERS.get(shard).node(), network, _ -> false, () -> nowNs);
        return new Links(
                shard, OWNERS, 0, coalescer, new Pages(), cores, new RunClock(() -> nowNs), () -> nowNs, nowNs);
    }
}
