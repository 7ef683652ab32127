package idem.engine.futures;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.Network;
import idem.engine.trace.Arrival;
import idem.engine.wire.PacketKind;
import idem.engine.wire.WordCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Relays on enough nodes to make a tree. Shard n is on node n, and is home to the futures of object n. */
class RelayTest {
    private static final int NODES = 97;
    private static final int HOME = 0;
    private static final FutureName NAME = new FutureName(HOME, 5);
    private static final ValueBatch.Origin ORIGIN = new ValueBatch.Origin(HOME, 2);

    /** The 96 subscribers make 32 branches of three, so this node passes values on to the next two. */
    private static final int MIDDLE = 1;

    private final Queue<Packet> inFlight = new ArrayDeque<>();
    private final List<Integer> lostNodes = new ArrayList<>();
    private final List<Delivery> deliveries = new ArrayList<>();
    private final List<Relay> relays = IntStream.range(0, NODES)
            .mapToObj(Node::new)
            .map(node -> new Relay(node.number, node, node))
            .toList();

    /** If it is positive, the nodes form a grid with rows of this length, and packets go along a row first. */
    private int rowLength;

    private int lingering;
    private boolean ownersAreKnown = true;
    private boolean homeHasRestarted;

    private record Packet(int from, int to, byte[] bytes) {}

    private record Delivery(int shard, List<FutureName> names, int firstWord) {}

    @Test
    void aSubscriberThatHasSinceBeenLostCutsNobodyOff() {
        lostNodes.add(MIDDLE);
        spreadToAll(packet -> packet.to() == MIDDLE);
        assertThat(deliveries).hasSize(NODES - 2).noneMatch(delivery -> delivery.shard() == MIDDLE);
    }

    @Test
    void onAGridAValueCrossesOneConnectionForEachNodeAndAtMostTwoToReachAny() {
        rowLength = 10;
        List<Packet> sent = new ArrayList<>();
        spreadToAll(packet -> !sent.add(packet));

        assertThat(deliveries).hasSize(NODES - 1);
        assertThat(sent).hasSize(NODES - 1).allSatisfy(packet -> {
            assertThat(packet.from()).isLessThan(rowLength);
            assertThat(new Node(packet.from()).firstHop(packet.to())).isEqualTo(packet.to());
        });
    }

    @Test
    void cornersThatOwnNoShardsAddNoHopAndNoWriteForATinyValue() {
        rowLength = 10;
        IntStream.range(1, NODES).filter(node -> node % 3 == 0).forEach(lostNodes::add);
        List<Integer> owners =
                IntStream.range(1, NODES).filter(node -> node % 3 != 0).boxed().toList();
        owners.forEach(node -> relays.get(node).changeWants(node, 0, List.of(), List.of(NAME)));
        inFlight.clear();

        relays.get(HOME).spread(valueBatchOf(NAME), owners);
        assertThat(inFlight.size() - lingering).isLessThanOrEqualTo(2 * (rowLength - 1));
        List<Packet> sent = new ArrayList<>();
        carry(packet -> !sent.add(packet));

        assertThat(deliveries).extracting(Delivery::shard).containsExactlyInAnyOrderElementsOf(owners);
        assertThat(sent)
                .filteredOn(packet -> packet.from() != HOME)
                .allMatch(packet -> new Node(HOME).firstHop(packet.to()) == packet.from());
    }

    @Test
    void aHostThatKnowsNoOwnersYetTakesALargeValueThatNobodyWants() {
        var large = new ValueBatch(
                ORIGIN, 2, List.of(NAME), ValueBatch.FOR_EVER, new int[] {42}, new int[] {1}, Arrival.NO_CHAIN);
        relays.get(HOME).spread(large, List.of(MIDDLE));
        ownersAreKnown = false;

        carry(_ -> false);

        assertThat(deliveries).isEmpty();
    }

    @Test
    void aCornerThatHasBeenLostCutsNobodyOff() {
        rowLength = 10;
        aSubscriberThatHasSinceBeenLostCutsNobodyOff();
    }

    @Test
    void aValueThatIsLostBelowTheHomeIsSentAgainToThatNodeAlone() {
        spreadToAll(packet -> packet.from() == MIDDLE);
        assertThat(deliveries).hasSize(NODES - 3).noneMatch(delivery -> delivery.shard() == 2);

        deliveries.clear();
        relays.get(MIDDLE).connectionReset(2);
        assertThat(inFlight).extracting(Packet::to).containsExactly(2);
        carry(_ -> false);
        assertThat(deliveries).containsExactly(new Delivery(2, List.of(NAME), 42));
    }

    @Test
    void aValueThatIsSentAgainReachesAWholeBranchOnce() {
        spreadToAll(packet -> packet.to() == MIDDLE);
        deliveries.clear();
        for (int resets = 0; resets < 2; resets++) {
            relays.get(HOME).connectionReset(MIDDLE);
            carry(_ -> false);
            assertThat(deliveries).extracting(Delivery::shard).containsExactlyInAnyOrder(1, 2, 3);
        }
    }

    @Test
    void aNodeSubscribesAgainToWhatItStillLacksFromThatHome() {
        Relay relay = relays.get(7);
        var satisfied = new FutureName(HOME, 6);
        relay.changeWants(7, 0, List.of(), List.of(NAME, satisfied, new FutureName(9, 1)));
        relay.changeWants(7, 0, List.of(satisfied), List.of());
        inFlight.clear();

        relay.connectionReset(HOME);
        assertThat(inFlight).extracting(Packet::to).containsExactly(HOME);
        byte[] packet = inFlight.remove().bytes();
        assertThat(PacketKind.of(packet)).isEqualTo(PacketKind.SUBSCRIPTION);
        WordCursor names = new WordCursor(packet).seek(2);
        assertThat(FutureName.read(names)).isEqualTo(NAME);
        assertThat(names.hasMore()).isFalse();
    }

    @Test
    void oneShardOfANodeSendsEachPinInEachEpoch() {
        Relay relay = relays.get(7);
        assertThat(IntStream.of(3, 3, 4, 4)
                        .mapToObj(epoch -> relay.isFirstWith(new Pin(NAME, 100, epoch, Pin.Kind.LACKING))))
                .containsExactly(true, false, true, false);
        assertThat(relay.isFirstWith(new Pin(NAME, 101, 4, Pin.Kind.LACKING))).isTrue();
    }

    @Test
    void onlyTheLatestSendsAreKeptForAReset() {
        for (int number = 0; number < 1_000; number++) {
            relays.get(HOME).spread(valueBatchOf(new FutureName(HOME, number)), List.of(1));
        }
        List<byte[]> sent = inFlight.stream().map(Packet::bytes).toList();
        inFlight.clear();

        relays.get(HOME).connectionReset(1);
        assertThat(inFlight).extracting(Packet::bytes).containsExactlyElementsOf(sent.subList(1_000 - 256, 1_000));
    }

    @Test
    void aLargeValueIsPassedOnByTheNodeThatItsSubscriberWasReferredTo() {
        var valueBatch = new ValueBatch(
                ORIGIN, 2, List.of(NAME), ValueBatch.FOR_EVER, new int[] {42}, new int[1_000], Arrival.NO_CHAIN);
        List.of(1, 2, 3).forEach(node -> relays.get(node).changeWants(node, 0, List.of(), List.of(NAME)));
        inFlight.clear();

        relays.get(HOME).refer(1, 2, NAME);
        relays.get(HOME).spread(valueBatch, List.of(1));
        relays.get(HOME).refer(1, 3, NAME);
        carry(packet -> packet.from() == HOME && packet.to() != 1);

        assertThat(deliveries).extracting(Delivery::shard).containsExactly(1, 2, 3);
    }

    @Test
    void aSubscriberAsksTheHomeAgainIfItWasReferredToANodeThatHasLetTheValueGo() {
        relays.get(2).changeWants(2, 0, List.of(), List.of(NAME));
        inFlight.clear();

        relays.get(HOME).refer(1, 2, NAME);
        List<Packet> toHome = new ArrayList<>();
        carry(packet -> packet.to() == HOME && toHome.add(packet));

        assertThat(toHome).extracting(packet -> PacketKind.of(packet.bytes())).containsExactly(PacketKind.SUBSCRIPTION);
    }

    @Test
    void aValueFromAHomeThatIsFencedOffIsNotTakenEvenFromTheCache() {
        relays.get(HOME).spread(valueBatchOf(NAME), List.of(1));
        carry(_ -> false);
        deliveries.clear();

        homeHasRestarted = true;
        relays.get(1).changeWants(1, 0, List.of(), List.of(NAME));
        assertThat(inFlight)
                .extracting(packet -> PacketKind.of(packet.bytes()))
                .containsExactly(PacketKind.SUBSCRIPTION);
        inFlight.clear();
        relays.get(HOME).spread(valueBatchOf(NAME), List.of(1));
        carry(_ -> false);

        assertThat(deliveries).isEmpty();
    }

    @Test
    void norIsItPassedOnToASubscriberThatWasReferredToIt() {
        var valueBatch = new ValueBatch(
                ORIGIN, 2, List.of(NAME), ValueBatch.FOR_EVER, new int[] {42}, new int[1_000], Arrival.NO_CHAIN);
        List.of(1, 2).forEach(node -> relays.get(node).changeWants(node, 0, List.of(), List.of(NAME)));
        inFlight.clear();
        relays.get(HOME).spread(valueBatch, List.of(1));
        carry(_ -> false);

        homeHasRestarted = true;
        relays.get(HOME).refer(1, 2, NAME);
        List<Packet> toHome = new ArrayList<>();
        carry(packet -> packet.to() == HOME && toHome.add(packet));

        assertThat(toHome).extracting(packet -> PacketKind.of(packet.bytes())).containsExactly(PacketKind.SUBSCRIPTION);
    }

    private void spreadToAll(Predicate<Packet> lost) {
        List<Integer> subscribers = IntStream.range(1, NODES).boxed().toList();
        subscribers.forEach(node -> relays.get(node).changeWants(node, 0, List.of(), List.of(NAME)));
        inFlight.clear();
        relays.get(HOME).spread(valueBatchOf(NAME), subscribers);
        carry(lost);
    }

    private void carry(Predicate<Packet> lost) {
        for (Packet packet; (packet = inFlight.poll()) != null; ) {
            if (lost.test(packet)) {
                continue;
            }
            if (PacketKind.of(packet.bytes()) == PacketKind.REFERRAL) {
                relays.get(packet.to()).receiveReferral(packet.bytes());
            } else {
                relays.get(packet.to()).receive(packet.bytes());
            }
        }
    }

    private static ValueBatch valueBatchOf(FutureName name) {
        return new ValueBatch(
                ORIGIN,
                2,
                List.of(name),
                ValueBatch.FOR_EVER,
                new int[] {42},
                ValueBatch.NO_LARGE_VALUE,
                Arrival.NO_CHAIN);
    }

    private final class Node implements Network, Relay.Surroundings {
        private final int number;

        Node(int number) {
            this.number = number;
        }

        @Override
        public void toHost(int node, byte[] packet) {
            inFlight.add(new Packet(number, node, packet));
        }

        @Override
        public void toHostLingering(int node, byte[] packet, long lingerNs) {
            lingering += lingerNs > 0 ? 1 : 0;
            toHost(node, packet);
        }

        @Override
        public int firstHop(int node) {
            if (rowLength == 0 || node % rowLength == number % rowLength) {
                return node;
            }
            return number - number % rowLength + node % rowLength;
        }

        @Override
        public void toCoordinator(byte[] packet) {
            throw new AssertionError("a relay has nothing to tell the coordinator");
        }

        @Override
        public int homeShard(FutureName name) {
            return (int) name.caller();
        }

        @Override
        public int nodeOf(int shard) {
            assertThat(ownersAreKnown).isTrue();
            return shard;
        }

        @Override
        public boolean isOwner(int node) {
            return !lostNodes.contains(node);
        }

        @Override
        public boolean isFencedOff(ValueBatch.Origin origin) {
            return homeHasRestarted;
        }

        @Override
        public void deliver(ValueBatch valueBatch, BitSet shards) {
            shards.stream()
                    .forEach(shard -> deliveries.add(
                            new Delivery(shard, valueBatch.names(), valueBatch.contents()[0])));
        }
    }
}
