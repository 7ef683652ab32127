package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.engine.host.HostSettings;
import idem.engine.run.SavedResult;
import idem.engine.shard.Tuning;
import idem.testkit.simulation.Jammed.Wait;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Which senders get more credit in a run that is never quiet. */
class StallFinderTest {
    /** With the slow clock, they take about five minutes. */
    private static final int TICKS = 300_000;

    @ParameterizedTest
    @EnumSource(names = {"SIGNAL", "MARK", "FORWARDED_REPLY", "CHILDS_REPLY", "REPLY_AT_MANY"})
    void oneWhoseReceiversCannotGoOnDoes(Wait wait) {
        for (int shards : List.of(1, 7)) {
            Script script = script(wait, shards);

            pass(script, 120 * SECOND, () -> saved(script).contains("loaded-first"));

            assertThat(saved(script)).contains("loaded-first");
        }
    }

    @Test
    @OpenBug(name = "stall-waits-for-a-quiet-run", symptom = "loaded-first")
    void soDoesOneWhoseReceiverWillNeverGoOn() {
        oneWhoseReceiversCannotGoOnDoes(Wait.DEADLOCK);
    }

    @Test
    void oneThatWaitsBehindASenderWhichASlowReceiverHoldsBackDoesNot() {
        Script script = script(Wait.BEHIND_THE_LOADER, 7);

        script.runUntil(() -> script.state().committedEpoch() >= 40);

        assertThat(saved(script)).isNotEmpty().doesNotContain("loaded-first", "behind");
    }

    @ParameterizedTest
    @EnumSource(names = {"SLOW_SIGNAL", "SLOW_TASK", "REPLY_AND_SLOW_TASK"})
    void oneThatASlowReceiverHoldsBackDoesNot(Wait wait) {
        Script script = script(wait, 7);

        script.runUntil(() -> script.state().committedEpoch() >= 20);

        assertThat(saved(script)).isNotEmpty().doesNotContain("loaded-first");
    }

    /** The replay has commits where the first execution had none, so the overdraft lapses before it is needed again. */
    @Test
    void aReplayWithLessCreditStillCatchesUp() {
        Script script = script(Wait.REPLY_TWICE, 7);
        script.runUntil(() -> saved(script).contains("loaded-first"));
        script.withoutCheckpoints();
        script.runUntil(() -> saved(script).contains("loaded-again"));

        script.restart(script.machineOf("loader"));
        script.restart(script.machineOf("sink-0"));
        script.cluster.lost = _ -> false;
        script.runUntil(() -> script.state().recoveries() > 0);
        int before = saved(script).size();
        pass(script, 150 * SECOND, () -> saved(script).size() > before);

        assertThat(saved(script)).hasSizeGreaterThan(before);
    }

    @ParameterizedTest
    @EnumSource(names = {"MARK", "CHILDS_REPLY", "REPLY_AT_MANY"})
    void faultsDuringInquiriesChangeNoResult(Wait wait) {
        assertThat(Campaign.run(Jammed.workload(wait, 20_000).subject(), 1, 4, 2)
                        .failures())
                .isEmpty();
    }

    private static Script script(Wait wait, int shards) {
        var settings = new HostSettings(1, 1 << 30, new Tuning(10 * MS, 8, 1 << 15, false));
        return new Script(
                Jammed.workload(wait, TICKS), new Conditions(3, shards, settings, 5 * MS, MS, MS, MS, SECOND, 0, 0));
    }

    private static void pass(Script script, long mostNs, BooleanSupplier done) {
        long untilNs = script.cluster.timeline.nowNs() + mostNs;
        script.runUntil(() -> done.getAsBoolean() || script.cluster.timeline.nowNs() > untilNs);
    }

    private static List<String> saved(Script script) {
        return script.state().results().stream().map(SavedResult::name).toList();
    }
}
