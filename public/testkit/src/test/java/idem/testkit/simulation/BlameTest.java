package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.host.MemoryHistory;
import idem.engine.protocol.Direction;
import idem.engine.run.BlockedReason;
import idem.engine.wire.PacketKind;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Full heaps that show nothing against a run, though no placement would part the shards that the node was running. */
class BlameTest {
    private static final int MACHINES = 7;

    private Script script;

    @Test
    void aNodeThatHasNoShardsDoesNotFailTheRun() {
        begin(2);
        Node idle = script.cluster.running().stream()
                .filter(node -> !owns(node))
                .findFirst()
                .orElseThrow();

        GatheringTest.fill(script, idle.number);

        GatheringTest.assertFinishes(script);
    }

    @Test
    void norDoesOneThatWasFetchingTheShardOfADrainingNode() {
        begin(MACHINES);
        Node drained = script.cluster.nodes.get(script.state().ownerOf(0));
        var successor = new AtomicInteger(-1);
        script.cluster.lost = packet -> {
            Direction direction = PacketKind.of(packet) == PacketKind.DIRECTION
                    ? Direction.CODEC.decode(PacketKind.body(packet))
                    : null;
            if (direction instanceof Direction.Successors named && named.moving()) {
                named.successions().stream()
                        .filter(move -> move.shard() == 0)
                        .forEach(move -> successor.set(move.node()));
            }
            return direction instanceof Direction.Seal;
        };
        drained.draining = true;
        script.runUntil(() -> successor.get() >= 0);
        pass(200 * MS);

        GatheringTest.fill(script, successor.get());

        script.cluster.lost = _ -> false;
        pass(SECOND);
        drained.draining = false;
        GatheringTest.assertFinishes(script);
    }

    @Test
    void aRunThatRestartsANodeAgainAndAgainWhileOthersAreAwayWaitsForThem() {
        begin(MACHINES);
        List<Machine> away = script.cluster.machines.subList(script.cluster.log.voters.size(), MACHINES);
        away.forEach(machine -> script.cluster.slandered.add(machine.node));
        script.runUntil(() -> script.state().recoveries() > 0);
        Machine full = script.cluster.running().stream()
                .filter(node -> owns(node) && node != script.leader().node)
                .findFirst()
                .orElseThrow()
                .machine;
        int recoveries = script.state().recoveries();

        script.restart(full);
        script.cluster.nodes.getLast().host.useHistory(new MemoryHistory(2, false));
        pass(20 * SECOND);

        assertThat(script.state().recoveries()).isEqualTo(recoveries);
        assertThat(script.leader().blockedReason()).map(BlockedReason::lack).contains(BlockedReason.Lack.ROOM);
        script.cluster.slandered.clear();
        GatheringTest.assertFinishes(script);
    }

    private void begin(int shards) {
        script = new Script(
                Workload.sized(Ring.class, "stops=14", "tokens=7", "laps=1500", "table_words=10", "filled=0"),
                MACHINES,
                shards);
        script.runUntil(() -> script.state().committedEpoch() > 0);
    }

    private boolean owns(Node node) {
        return IntStream.of(script.state().execution().nodes()).anyMatch(owner -> owner == node.number);
    }

    private void pass(long ns) {
        long untilNs = script.cluster.timeline.nowNs() + ns;
        script.runUntil(() -> script.cluster.timeline.nowNs() >= untilNs);
    }
}
