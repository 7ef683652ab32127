package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.run.Owner;
import idem.engine.run.ShardRecord;
import idem.engine.wire.PacketKind;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OutcomeCollectorTest {
    private static final long MS = 1_000_000;
    private static final Outcome NOTHING = new Outcome(List.of(), Children.NONE, Map.of(), List.of(), List.of());

    private final OutcomeCollector outcomes = new OutcomeCollector();
    private final List<ShardRecord> shards = IntStream.range(0, 1200)
            .mapToObj(shard -> new ShardRecord(new Owner(shard % 600, 2), List.of()))
            .toList();

    @Test
    void eachPartIsAskedForOnceAndFewAtATime() {
        List<Integer> all = new ArrayList<>();
        for (long nowMs = 0; nowMs < 1000; nowMs += 60) {
            List<Integer> asked = ask(nowMs);
            assertThat(asked).hasSizeLessThan(100);
            assertThat(ask(nowMs + 30)).isEmpty();
            asked.forEach(this::answer);
            all.addAll(asked);
        }
        assertThat(all).doesNotHaveDuplicates().hasSize(1200);
    }

    @Test
    void silentHostsAreAskedAgainForWhatIsLackingButKeepNobodyWaitingForLong() {
        for (long nowMs = 0; nowMs < 10_000; nowMs += 60) {
            ask(nowMs).stream().filter(shard -> shard >= 100).forEach(this::answer);
        }
        assertThat(outcomes.parts()).isEqualTo(1100);
        assertThat(ask(11_000)).isNotEmpty().allMatch(shard -> shard < 100);
    }

    private void answer(int shard) {
        outcomes.hear(new Report.Ended(shard, new int[0], NOTHING));
    }

    private List<Integer> ask(long nowMs) {
        List<Integer> asked = new ArrayList<>();
        Network network = new Network() {
            @Override
            public void toHost(int node, byte[] packet) {
                var wanted = (Direction.SendFindings) Direction.CODEC.decode(PacketKind.body(packet));
                assertThat(wanted.shards()).allMatch(shard -> shard % 600 == node);
                asked.addAll(wanted.shards());
            }

            @Override
            public void toCoordinator(byte[] packet) {
                throw new AssertionError("a coordinator sends itself nothing");
            }
        };
        outcomes.ask(shards, network, nowMs * MS);
        return asked;
    }
}
