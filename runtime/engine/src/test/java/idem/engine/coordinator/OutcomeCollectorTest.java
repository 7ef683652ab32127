package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.Report;
import idem.engine.run.Owner;
import idem.engine.run.ShardRecord;
import idem.engine.wire.PacketKind;
import idem.engine.wire.RecordCodec;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.Failure;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.ThrowSite;
import idem.verifier.outcome.Thrown;
import idem.verifier.outcome.Wait;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OutcomeCollectorTest {
    private static final long MS = 1_000_000;
    private static final Outcome NOTHING = new Outcome(List.of(), Children.NONE, Map.of(), List.of(), List.of());

    private final OutcomeCollector outcomes = new OutcomeCollector(Direction.SendFindings::new);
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

    @Test
    void aHostThatWasAwayForAnHourIsSoonAskedAgain() {
        for (long nowMs = 0; nowMs <= 3_600_000; nowMs += 1_000) {
            ask(nowMs).stream().filter(shard -> shard > 0).forEach(this::answer);
        }
        assertThat(LongStream.rangeClosed(3_601, 3_610).mapToObj(second -> ask(1_000 * second)))
                .contains(List.of(0));
    }

    @Test
    void whatThrewIsKeptInAStoredOutcome() {
        Thrown thrown = Thrown.byTask(new ThrowSite(0, "book", 3, "a task", ""), "java.lang.Error");
        var outcome = new Outcome(List.of(), Children.NONE, Map.of(), List.of(), List.of(), thrown, NOTHING.traces());
        RecordCodec<Outcome> codec = RecordCodec.of(Outcome.class);

        assertThat(codec.decode(codec.encode(outcome))).isEqualTo(outcome);
    }

    @Test
    void millionsOfHaltsAndWaitsMakeAShortReport() {
        for (int shard :
                IntStream.concat(IntStream.range(0, 100), IntStream.of(7)).toArray()) {
            List<Long> ids =
                    LongStream.range(0, 20_000).mapToObj(k -> 100 * k + shard).toList();
            var part = new Outcome(
                    List.of(),
                    Children.NONE,
                    Map.of(),
                    ids.stream()
                            .map(id -> new Failure(id, "child", "check", "Bad", ""))
                            .toList(),
                    ids.stream().map(id -> new Wait(id, "child", "nobody", "")).toList());
            outcomes.hear(new Report.Ended(shard, new int[0], part));
        }

        Outcome whole = outcomes.outcome();
        assertThat(whole.report().size()).isEqualTo(20_002);
        assertThat(whole.report()).contains("1,990,000 more halted", "1,990,000 more were left waiting");
        assertThat(whole.failures().stream()
                        .limit(10_000)
                        .mapToLong(Failure::id)
                        .toArray())
                .isEqualTo(LongStream.range(0, 10_000).toArray());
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
