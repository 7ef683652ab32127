package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import idem.engine.host.HostSettings;
import idem.engine.trace.CriticalPath;
import idem.engine.trace.ResultTrace;
import idem.engine.trace.Span;
import idem.engine.trace.WaitKind;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.assertj.core.data.Percentage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test plants a wait, and expects the trace to name it. Every simulated node's clock starts anywhere. */
class TraceTest {
    private static final int MACHINES = 8;
    private static final int LONG_TURNS = 40_000;
    private static final long US_PER_MS = 1000;

    private static Script script(int turns, boolean inTask) {
        var script =
                new Script(Workload.sized(Laps.class, "turns=" + turns, "in_task=" + (inTask ? 1 : 0)), MACHINES, 12);
        script.runUntilSaved(2);
        return script;
    }

    /** Returns the path without the start. */
    private static CriticalPath finish(Script script) {
        assertThat(script.finish().violations()).isEmpty();
        CriticalPath path = script.state().trace().wholePath();
        assertThat(path.usByKind().values().stream().mapToLong(us -> us).sum()).isEqualTo(path.lengthUs());
        return script.state()
                .trace()
                .pathOfLatest(script.state().trace().results().size() - 2);
    }

    private static double shareOf(CriticalPath path, String object) {
        return (double) path.spans().stream()
                        .filter(span -> span.object().equals(object))
                        .mapToLong(Span::lengthUs)
                        .sum()
                / path.lengthUs();
    }

    private static String largestWait(CriticalPath path) {
        Map<String, Long> sums = path.spans().stream()
                .collect(Collectors.groupingBy(
                        span -> span.kind() + " " + span.type() + " " + span.object(),
                        Collectors.summingLong(Span::lengthUs)));
        return Collections.max(sums.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    private static int nodeOf(Script script, String object) {
        return script.machineOf(object).node.number;
    }

    @Test
    void aSlowObjectIsNamedAndABusyBystanderIsNot() {
        CriticalPath path = finish(script(LONG_TURNS, false));

        assertThat(largestWait(path)).isEqualTo("RUNNING Laps.Plodder second");
        assertThat(path.usByKind().get(WaitKind.RUNNING)).isGreaterThan(path.lengthUs() / 2);
        assertThat(shareOf(path, "second")).isGreaterThan(0.8);
        assertThat(shareOf(path, "bystander")).isLessThan(0.03);
    }

    @Test
    void aSlowTaskIsNamed() {
        CriticalPath path = finish(script(LONG_TURNS / 8, true));

        assertThat(largestWait(path)).isEqualTo("TASKS Laps.Plodder second");
        assertThat(shareOf(path, "second")).isGreaterThan(0.7);
    }

    /** Each of a task's many turns would otherwise wait for the simulator to hand it a worker. */
    @Test
    void whereWorkersAreFreeItIsMostOfThePath() {
        var script = new Script(
                Workload.sized(Laps.class, "turns=" + LONG_TURNS / 8, "in_task=1"),
                new Conditions(
                        MACHINES,
                        12,
                        new HostSettings(1, 1 << 30, Script.TUNING),
                        MS / 10,
                        MS / 50,
                        MS,
                        MS,
                        SECOND,
                        0,
                        0));

        CriticalPath path = finish(script);

        assertThat((double) path.usByKind().get(WaitKind.TASKS) / path.lengthUs())
                .isGreaterThan(0.6);
    }

    /** The first link carries a request, the second a reply, and the third a future's value. */
    @ParameterizedTest
    @ValueSource(strings = {"first second", "judge starter", "starter scribe"})
    void aSlowLinkIsNamed(String link) {
        Script script = script(2 * LONG_TURNS, false);
        String[] ends = link.split(" ", -1);
        Machine from = script.machineOf(ends[0]);
        Machine to = script.machineOf(ends[1]);
        assertThat(from).isNotSameAs(to);
        script.cluster.wires.slowDown(from, to, 60 * MS);
        script.runUntilSaved(script.state().results().size() + 4);

        List<Span> slow = script.state().trace().wholePath().spans().stream()
                .filter(span -> span.kind().isHop() && span.lengthUs() > 15 * US_PER_MS)
                .toList();
        assertThat(slow.getFirst().kind()).isEqualTo(WaitKind.NETWORK);
        assertThat(slow.getFirst().fromNode()).isEqualTo(from.node.number);
        assertThat(slow.getFirst().lengthUs()).isCloseTo(60 * US_PER_MS, within(15 * US_PER_MS));
        // Simulated clocks drift by a twentieth, which soon moves some of the delay to the way back.
        assertThat(slow)
                .hasSizeGreaterThanOrEqualTo(3)
                .allSatisfy(span -> assertThat(List.of(span.fromNode(), span.node()))
                        .containsExactlyInAnyOrder(from.node.number, to.node.number));
    }

    @ParameterizedTest
    @ValueSource(strings = {"first", "judge", "starter", "scribe"})
    void aKilledNodeIsNamedForAsLongAsItHeldTheRunUp(String victim) {
        Script script = script(LONG_TURNS / 2, false);
        script.runUntilSaved(20);
        int node = nodeOf(script, victim);
        long killedNs = script.cluster.timeline.nowNs();
        script.cluster.crash(script.machineOf(victim));
        script.runUntil(() -> script.state().recoveries() == 1);
        long ownerlessUs = (script.cluster.timeline.nowNs() - killedNs) / 1000;
        CriticalPath path = finish(script);

        Span longest = path.longestFirst().getFirst();
        assertThat(longest.kind()).isEqualTo(WaitKind.FAILOVER);
        assertThat(longest.node()).isEqualTo(node);
        assertThat(longest.lengthUs()).isCloseTo(ownerlessUs, Percentage.withPercentage(10));
        assertThat(path.usByKind()).containsKey(WaitKind.FETCH);
        assertThat(script.state().trace().results().stream()
                        .map(ResultTrace::name)
                        .distinct())
                .hasSizeGreaterThanOrEqualTo(Laps.LAPS);
    }
}
