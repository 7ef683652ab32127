package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.placement.ShardLoad;
import idem.engine.placement.Traffic;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.ReplayAgreement;
import idem.engine.protocol.Report;
import idem.engine.protocol.WorkAtRisk;
import idem.engine.replay.Sample;
import idem.engine.replay.Verdict;
import idem.engine.run.Progress;
import idem.engine.wire.PacketKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Plays five busy nodes of one core, of which node 0 leads and the first three vote. */
class SpotChecksTest implements Network, SpotChecks.Machines {
    private static final long MS = 1_000_000;
    private static final long STEP_NS = 100 * MS;
    private static final Set<Integer> ALL = Set.of(0, 1, 2, 3, 4);

    private record InKernels() {}

    private record Scalar() {}

    private final Queue<Report.Replayed> answers = new ArrayDeque<>();
    private final List<Integer> sources = new ArrayList<>();
    private final List<Integer> checkers = new ArrayList<>();
    private final Map<Class<?>, Long> costNs = new HashMap<>(Map.of(InKernels.class, 50 * MS, Scalar.class, 5 * MS));
    private final Map<Class<?>, Long> spentNs = new HashMap<>();
    private final SpotChecks checks;
    private SpotChecks.Duties duties = new SpotChecks.Duties(ALL, Set.of(), List.of());
    private long nowNs;
    private long busyNsPerStep = ALL.size() * STEP_NS;
    private long fixedCostNs;
    private long sampledNs;

    SpotChecksTest() {
        var pool = new NodePool(() -> nowNs);
        var _ = pool.see(
                IntStream.range(0, ALL.size())
                        .mapToObj(node -> new Member(node, node, node, 1, node < 3, false))
                        .toList(),
                List.of());
        checks = new SpotChecks(this, pool, this, SpotChecks.Budget.USUAL, 0);
    }

    @Test
    void aClassWithKernelsLeavesTheOthersAShareOfTheBudget() {
        runFor(100);

        long allNs = spentOn(InKernels.class) + spentOn(Scalar.class);
        assertThat(allNs).isBetween(1_900 * MS, 2_100 * MS);
        assertThat(spentOn(Scalar.class)).isGreaterThan(allNs / 5);
    }

    @Test
    void aClassThatHasStoppedRunningKeepsNothingFromTheOthers() {
        runFor(20);
        costNs.remove(Scalar.class);
        spentNs.clear();
        runFor(100);

        assertThat(spentOn(InKernels.class)).isBetween(1_900 * MS, 2_100 * MS);
    }

    @Test
    void samplesAreLongerOnlyWhileMostOfACheckGoesOnOtherThingsThanComparing() {
        fixedCostNs = 20 * MS;
        costNs.putAll(Map.of(InKernels.class, 2 * MS, Scalar.class, MS / 10));
        runFor(30);
        assertThat(spentOn(InKernels.class)).as("no sample passes over a class").isEqualTo(20 * spentOn(Scalar.class));
        assertThat(sampledNs).isEqualTo(8 * Sample.STRETCH_NS);

        costNs.replaceAll((_, _) -> 30 * MS);
        runFor(30);
        assertThat(sampledNs).isEqualTo(Sample.STRETCH_NS);
    }

    @Test
    void processesStartAwayFromHubsThoughEveryVoterHasOne() {
        duties = new SpotChecks.Duties(ALL, Set.of(0, 1, 2), List.of());
        runFor(100);

        assertThat(checkers).containsOnly(3, 4);
    }

    @Test
    void aNodeStopsCheckingOnceItIsKeptForAHub() {
        runFor(30);
        duties = new SpotChecks.Duties(ALL, ALL, List.copyOf(new HashSet<>(checkers)));
        checkers.clear();
        runFor(30);

        assertThat(checkers).isNotEmpty().doesNotContainAnyElementsOf(duties.dedicated());
    }

    @Test
    void aShortRunStartsAProcessOnlyOnANodeWithoutShards() {
        checks.hear(statusAfter(600_000 * MS));
        runFor(2);
        assertThat(checkers).isEmpty();

        duties = new SpotChecks.Duties(Set.of(0, 1, 3, 4), Set.of(), List.of());
        runFor(2);
        assertThat(checkers).containsOnly(2);
    }

    /** Starting takes 2% of the work, so a second process is earned after 40 core-seconds. */
    @Test
    void aMachineChecksItselfOnlyUntilTheRunCanAffordASecondProcess() {
        busyNsPerStep = STEP_NS;
        runFor(39);
        assertThat(checkers).containsOnly(checkers.getFirst());
        assertThat(sources).contains(checkers.getFirst());

        runFor(1);
        sources.clear();
        checkers.clear();
        runFor(100);
        assertThat(sources)
                .containsAll(ALL)
                .zipSatisfy(checkers, (source, checker) -> assertThat(checker).isNotEqualTo(source));
    }

    private long spentOn(Class<?> type) {
        return spentNs.getOrDefault(type, 0L);
    }

    private void runFor(int seconds) {
        for (long endNs = nowNs + seconds * 1_000L * MS; nowNs < endNs; ) {
            nowNs += STEP_NS;
            checks.hear(statusAfter(busyNsPerStep));
            checks.advance(() -> duties, nowNs);
            while (!answers.isEmpty()) {
                checks.hear(checkers.getLast(), answers.remove(), duties.owners());
            }
        }
    }

    private static Report.Status statusAfter(long busyNs) {
        List<ShardLoad> loads = List.of(new ShardLoad(0, STEP_NS, busyNs, 0, 0, 0, Traffic.NONE));
        return new Report.Status(
                1,
                false,
                false,
                false,
                false,
                true,
                0,
                List.of(),
                Progress.NONE,
                WorkAtRisk.NONE,
                loads,
                false,
                0,
                ReplayAgreement.NONE,
                List.of());
    }

    @Override
    public void toHost(int node, byte[] packet) {
        var order = (Direction.TakeSample) Direction.CODEC.decode(PacketKind.body(packet));
        var sample = new Sample(() -> nowNs, order.limits());
        List<Verdict.ClassCost> costs = new ArrayList<>();
        costNs.forEach((type, ns) -> {
            if (sample.begin(type)) {
                costs.add(new Verdict.ClassCost(type.getName(), ns));
                spentNs.merge(type, ns, Long::sum);
            }
        });
        sampledNs = order.limits().workNs();
        long cpuNs =
                fixedCostNs + costs.stream().mapToLong(Verdict.ClassCost::ns).sum();
        sources.add(node);
        checkers.add(order.checker());
        answers.add(new Report.Replayed(order.check(), node, 0, new Verdict(costs.size(), 0, "", cpuNs, 0, costs)));
    }

    @Override
    public void toCoordinator(byte[] packet) {
        throw new AssertionError("only hosts send to the coordinator");
    }

    @Override
    public String machineOf(int node) {
        return "host" + node;
    }

    @Override
    public String describe(int node) {
        return machineOf(node);
    }

    @Override
    public boolean leads(int node) {
        return node == 0;
    }
}
