package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Group;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.engine.host.RunHost;
import idem.engine.reuse.Tally;
import idem.engine.run.Phase;
import idem.engine.shard.Tuning;
import idem.engine.skipping.Taping;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What tapes and remembered replies take of one node's heap, and what becomes of them when that is full. */
class CacheRoomTest {
    private static final long MIB = 1 << 20;
    private static final Conditions ONE_SHARD = Conditions.calm(1, 1, new Tuning(MS, 64, MIB / 4, false));

    public interface Start {
        void start();
    }

    public interface Account {
        void losses(long[] table);

        Future<Long> total();

        void end();
    }

    static final class Sum implements Account {
        private final String name;
        private final Publisher results;
        private long sum;

        Sum(String name, Publisher results, long first) {
            this.name = name;
            this.results = results;
            sum = first;
        }

        @Override
        public void losses(long[] table) {
            sum = 31 * sum + table[0] + table[table.length - 1];
        }

        @Override
        public Future<Long> total() {
            return Future.of(sum);
        }

        @Override
        public void end() {
            if (name.endsWith("-0")) {
                results.publish(name, Long.toString(sum));
            }
        }
    }

    /** The tapes of its thousand accounts would take 4 KiB each, from about when it publishes its result. */
    public static final class ManyAccounts implements Program {
        @Override
        public void wire(Wiring wiring) {
            Group<Account> accounts = Group.create(
                    wiring,
                    "account",
                    Account.class,
                    1000,
                    i -> new Sum("account-" + i, wiring.publisher("account-" + i), 0));
            wiring.create("region", Start.class, () -> {
                        long[] table = new long[12];
                        for (int round = 1; round <= 200; round++) {
                            for (int i = 0; i < table.length; i++) {
                                table[i] = -round - i;
                            }
                            for (Account account : accounts) {
                                account.losses(table);
                            }
                            var _ = accounts.get(accounts.size() - 1).total().get();
                            if (round == 40) {
                                accounts.get(0).end();
                            }
                        }
                    })
                    .start();
        }
    }

    /** Each of 40 treaties is sent 6 MB, nearly all zeros. The setting changes only the treaties. */
    public static final class SparseTables implements Program {
        @Override
        public void wire(Wiring wiring) {
            long first = wiring.setting("first", 0L);
            for (int i = 0; i < 40; i++) {
                String name = "treaty-" + i;
                Account treaty = wiring.create(name, Account.class, new Sum(name, wiring.publisher(name), first));
                wiring.create("peril-" + i, Start.class, () -> {
                            for (int table = 1; table <= 15; table++) {
                                treaty.losses(tableOf(table));
                            }
                            treaty.end();
                        })
                        .start();
            }
        }
    }

    /** It starts 200 tasks that return 400 KB each, and reads so many of them, from either end. It lets go of each. */
    public static final class ManyTables implements Program {
        @Override
        public void wire(Wiring wiring) {
            int read = wiring.setting("read", 200);
            boolean backwards = wiring.setting("backwards", false);
            boolean dense = wiring.setting("dense", false);
            Publisher results = wiring.publisher("sum");
            // A local variable could not be weighed.
            Deque<Future<long[]>> tables = new ArrayDeque<>();
            wiring.create("model", Start.class, () -> {
                        for (int i = 1; i <= 200; i++) {
                            tables.add(Idem.task(CacheRoomTest::tableOf, dense ? -i : i));
                        }
                        long sum = 0;
                        for (int i = 0; i < read; i++) {
                            long[] table = (backwards ? tables.removeLast() : tables.removeFirst()).get();
                            for (int year = 0; year < table.length; year += 100) {
                                sum = 31 * sum + table[year];
                            }
                        }
                        results.publish("sum", Long.toString(sum));
                    })
                    .start();
        }
    }

    /** It has no zeros if the number is negative. */
    private static long[] tableOf(int number) {
        long[] table = new long[50_000];
        for (int year = 0; year < table.length; year += number < 0 ? 1 : 1000) {
            table[year] = number;
        }
        return table;
    }

    @Test
    void tapesKeepToTheirRoom() {
        Subject subject = Workload.sized(ManyAccounts.class).subject();
        long roomBytes = MIB / 2;
        long withoutBytes = peakBytes(new Simulation(subject, ONE_SHARD, 1, new Caches(1)));

        long withBytes = peakBytes(new Simulation(subject, ONE_SHARD, 1, taping(roomBytes)));

        // Each tape is in the checkpoint too, and each object has a profile.
        assertThat(withBytes - withoutBytes).isLessThan(2 * roomBytes + 2 * MIB);
    }

    @Test
    void theyAreDroppedWhenTheHeapIsFullAndTheRunIsNotStopped() {
        Simulation run = wellIntoItsTapes();
        Node node = run.cluster.nodes.getFirst();
        long beforeBytes = Footprint.bytesOn(node);

        node.host.shedCaches();
        pass(run, 20 * MS);

        assertThat(Footprint.bytesOn(node)).isLessThan(beforeBytes - MIB);
        assertFinishes(run);
        assertThat(node.host.counters().get("shards_restored")).isZero();
    }

    @Test
    void aRunThatFillsTheHeapWithTapesIsTriedWithoutAndOnlyThenFails() {
        Simulation once = wellIntoItsTapes();
        fill(once);
        assertFinishes(once);

        Simulation twice = wellIntoItsTapes();
        Node node = twice.cluster.nodes.getFirst();
        RunHost first = node.host;
        fill(twice);
        assertThat(twice.runUntil(
                        () -> !node.host.equals(first) && node.host.counters().get("shards") > 0))
                .isTrue();
        pass(twice, 20 * MS);
        fill(twice);
        var _ = twice.finish();
        assertThat(twice.cluster.log.state().error()).isEqualTo("the heap is full");
    }

    @Test
    void aShardIsFedItsTapesALittleAtATimeByTheirUnpackedSize() {
        Caches base = taping(16 * MIB);
        assertFinishes(
                new Simulation(Workload.sized(SparseTables.class, "first=1").subject(), ONE_SHARD, 1, base));
        Caches edited = base.next();

        long peakBytes = peakBytes(
                new Simulation(Workload.sized(SparseTables.class, "first=2").subject(), ONE_SHARD, 1, edited));

        assertThat(requireNonNull(edited.records).report().skipped()).isEqualTo(40);
        assertThat(peakBytes).as("of 240 MB on the tapes").isLessThan(8 * MIB);
    }

    @ParameterizedTest
    @ValueSource(strings = {"backwards=false", "backwards=true", "dense=true"})
    void rememberedRepliesComeAsTheirReaderGetsOn(String setting) {
        Subject subject = Workload.sized(ManyTables.class, setting).subject();
        Caches reusing = leftBy(subject).next();

        var run = new Simulation(subject, ONE_SHARD, 1, reusing);
        var peak = new LongAccumulator(Math::max, 0);
        run.cluster.midSlice = node -> peak.accumulate(Footprint.bytesOn(node));

        assertFinishes(run);

        assertThat(reusing.tally.counters()).containsEntry(Tally.COMPUTED, 0L);
        assertThat(peak.get()).as("of 80 MB of replies").isLessThan(8 * MIB);
    }

    @Test
    void thoseThatNobodyReadsDoNotKeepTheRunFromEnding() {
        Subject subject =
                Workload.sized(ManyTables.class, "read=3", "dense=true").subject();
        Caches reusing = leftBy(subject).next();

        assertFinishes(new Simulation(subject, ONE_SHARD, 1, reusing));

        assertThat(reusing.tally.counters()).containsEntry(Tally.COMPUTED, 0L);
    }

    @Test
    void aRunThatFillsTheHeapWithThemComputesTheRest() {
        Subject subject = Workload.sized(ManyTables.class, "dense=true").subject();
        Caches reusing = leftBy(subject).next();
        var run = new Simulation(subject, ONE_SHARD, 1, reusing);
        assertThat(run.runUntil(() -> reusing.tally.counters().getOrDefault(Tally.REUSED, 0L) > 20))
                .isTrue();

        fill(run);

        assertFinishes(run);
        assertThat(reusing.tally.counters().get(Tally.COMPUTED)).isGreaterThan(100);
    }

    private static Caches taping(long roomBytes) {
        return new Caches(1, roomBytes).skipping(Taping.POOLED_BYTES);
    }

    private static Caches leftBy(Subject subject) {
        var caches = new Caches(1);
        assertFinishes(new Simulation(subject, ONE_SHARD, 1, caches));
        return caches;
    }

    private static Simulation wellIntoItsTapes() {
        var run = new Simulation(Workload.sized(ManyAccounts.class).subject(), ONE_SHARD, 1, taping(8 * MIB));
        assertThat(run.runUntil(() -> !run.cluster.log.state().results().isEmpty()))
                .isTrue();
        return run;
    }

    private static void pass(Simulation run, long ns) {
        long untilNs = run.cluster.timeline.nowNs() + ns;
        assertThat(run.runUntil(() -> run.cluster.timeline.nowNs() > untilNs))
                .as("whether it goes on")
                .isTrue();
    }

    private static void fill(Simulation run) {
        run.cluster.nodes.getFirst().host.outOfMemory("the heap is full");
    }

    /** Weighs the node at intervals, until the run has finished. */
    private static long peakBytes(Simulation run) {
        long peakBytes = 0;
        for (boolean goesOn = true; goesOn; ) {
            long untilNs = run.cluster.timeline.nowNs() + 5 * MS;
            goesOn = run.runUntil(() -> run.cluster.timeline.nowNs() > untilNs);
            peakBytes = Math.max(peakBytes, Footprint.bytesOnFullestNode(run.cluster));
        }
        assertFinishes(run);
        return peakBytes;
    }

    private static void assertFinishes(Simulation run) {
        assertThat(run.finish().violations()).isEmpty();
        assertThat(run.cluster.log.state().phase())
                .as(run.cluster.log.state().error())
                .isEqualTo(Phase.FINISHED);
    }
}
