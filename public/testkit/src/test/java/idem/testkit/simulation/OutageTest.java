package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.checkpoint.Layer;
import idem.engine.run.BlockedReason;
import idem.engine.run.ExecutionState;
import idem.engine.run.Phase;
import idem.engine.run.ShardRecord;
import idem.examples.stencil.Stencil;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many nodes are away, with sound disks, while the voters stay. */
class OutageTest {
    private static final int MACHINES = 16;
    private static final long HALF_AN_HOUR_MS = 1_800_000;
    private static final String FRESH_STARTS = "recoveries from a lost checkpoint";
    private static final String RETURNS = "returns to a shelved commit";

    private final Script script = new Script(
            Workload.sized(Stencil.class, "width=8", "height=6", "steps=1500", "report_every=150"), MACHINES, 48);

    private void commitSomeWork(long pretendedMs) {
        script.cluster.leastRanMs = pretendedMs;
        script.runUntilSaved(3);
        long epoch = script.state().execution().epoch();
        script.runUntil(() -> script.state().committedEpoch() >= epoch);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 60_000, HALF_AN_HOUR_MS})
    void aCheckpointWhoseHoldersAreAwayIsComputedAgainWithinSeconds(long pretendedMs) {
        commitSomeWork(pretendedMs);
        var _ = crashAnOwnerAndItsHolders();
        long crashedNs = script.cluster.timeline.nowNs();

        runUntilItGoesBack();

        assertThat(script.cluster.timeline.nowNs() - crashedNs).isLessThan(6 * SECOND);
        assertThat(finish().of(FRESH_STARTS)).isOne();
    }

    @Test
    void holdersThatAreBackInAMomentCostNoOtherShardItsWork() {
        commitSomeWork(HALF_AN_HOUR_MS);
        List<Machine> away = crashAnOwnerAndItsHolders();
        pass(3);
        assertThat(blockedReason()).map(BlockedReason::lack).contains(BlockedReason.Lack.CHECKPOINT);

        away.forEach(script.cluster::boot);

        assertThat(finish().of(FRESH_STARTS)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theRunGoesOnFromItIfTheyReturnFirst(boolean underANewLeader) {
        commitSomeWork(HALF_AN_HOUR_MS);
        List<Machine> away = crashAnOwnerAndItsHolders();
        ExecutionState before = script.state().execution();
        runUntilItGoesBack();
        script.runUntil(() -> script.state().execution().ranMs() > 0);
        assertThat(blockedReason()).map(BlockedReason::lack).contains(BlockedReason.Lack.CHECKPOINT);
        assertThat(blockedReason().orElseThrow().disks())
                .isNotEmpty()
                .isSubsetOf(away.stream().map(machine -> machine.disk.id).toList());
        for (Leader old = script.leader(); underANewLeader && old.equals(script.leader()); ) {
            script.cluster.log.elect();
        }

        away.forEach(script.cluster::boot);
        script.runUntil(() -> script.state().execution().ranMs() >= before.ranMs());

        assertThat(checkpointsOf(script.state().execution())).isEqualTo(checkpointsOf(before));
        assertThat(finish().of(RETURNS)).isOne();
    }

    @Test
    void itKeepsWhatItHasComputedAgainIfTheyLeaveOnceMore() {
        commitSomeWork(HALF_AN_HOUR_MS);
        List<Machine> away = crashAnOwnerAndItsHolders();
        runUntilItGoesBack();
        script.runUntil(() -> script.state().execution().ranMs() > 0);
        away.forEach(script.cluster::boot);
        script.runUntil(() -> script.state().execution().ranMs() >= HALF_AN_HOUR_MS);
        long computedMs = script.state().execution().shelved().getFirst().ranMs();

        away.forEach(script.cluster::crash);
        script.runUntil(() -> script.state().execution().ranMs() < HALF_AN_HOUR_MS);

        assertThat(script.state().execution().ranMs()).isPositive().isEqualTo(computedMs);
        assertThat(finish().of(FRESH_STARTS)).isOne();
    }

    @Test
    void itIsGivenUpOnceTheRunHasSavedANewResult() {
        commitSomeWork(HALF_AN_HOUR_MS);
        List<Machine> away = crashAnOwnerAndItsHolders();
        runUntilItGoesBack();
        assertThat(script.state().execution().shelved()).hasSize(1);
        int saved = script.state().results().size();

        script.runUntil(() -> script.state().execution().shelved().isEmpty());

        assertThat(script.state().results()).hasSizeGreaterThan(saved);
        away.forEach(script.cluster::boot);
        assertThat(finish().of(RETURNS)).isZero();
    }

    private void runUntilItGoesBack() {
        script.cluster.leastRanMs = 0;
        script.runUntil(() -> script.state().execution().ranMs() == 0);
    }

    private static List<List<Layer>> checkpointsOf(ExecutionState execution) {
        return execution.shards().stream().map(ShardRecord::checkpoint).toList();
    }

    @Test
    void aRunThatFillsTheNodesThatAreLeftWaitsForTheOthers() {
        commitSomeWork(0);
        List<Machine> away = script.cluster.machines.subList(script.cluster.log.voters.size(), MACHINES);
        // They are only suspected, so that no checkpoint is out of reach.
        away.forEach(machine -> script.cluster.slandered.add(machine.node));
        script.runUntil(() -> script.state().recoveries() > 0);
        for (int fill = 0; fill < 3; fill++) {
            pass(2);
            GatheringTest.fill(script, script.state().ownerOf(0));
        }
        pass(300);
        assertThat(blockedReason()).map(BlockedReason::lack).contains(BlockedReason.Lack.ROOM);
        assertThat(blockedReason().orElseThrow().disks()).hasSameSizeAs(away);
        script.cluster.slandered.clear();

        GatheringTest.assertFinishes(script);
    }

    /** Holders are drawn at random, so about one commit in thirty has no such shard, and the next is then awaited. */
    private List<Machine> crashAnOwnerAndItsHolders() {
        while (ownerAndHoldersApartFromVoters().isEmpty()) {
            long committed = script.state().committedEpoch();
            script.runUntil(() -> script.state().committedEpoch() > committed);
        }
        List<Machine> doomed = ownerAndHoldersApartFromVoters().orElseThrow();
        doomed.forEach(script.cluster::crash);
        return doomed;
    }

    /** Takes the shard whose newest layer needs no voter to go. */
    private Optional<List<Machine>> ownerAndHoldersApartFromVoters() {
        return script.state().execution().shards().stream()
                .map(this::ownerAndHoldersOf)
                .filter(machines ->
                        machines.stream().allMatch(machine -> machine.index >= script.cluster.log.voters.size()))
                .findFirst();
    }

    private List<Machine> ownerAndHoldersOf(ShardRecord shard) {
        String blob = shard.checkpoint().getLast().blob().sha256();
        return Stream.concat(
                        Stream.of(script.cluster.nodes.get(shard.owner().node()).machine),
                        script.cluster.machines.stream()
                                .filter(machine -> machine.disk.read(blob) != null
                                        || shard.checkpoint()
                                                .getLast()
                                                .blob()
                                                .holders()
                                                .contains(machine.disk.id)))
                .distinct()
                .toList();
    }

    private Optional<BlockedReason> blockedReason() {
        return Objects.requireNonNull(script.cluster.log.leader()).blockedReason();
    }

    private void pass(int seconds) {
        long untilNs = script.cluster.timeline.nowNs() + seconds * SECOND;
        script.runUntil(() -> script.cluster.timeline.nowNs() >= untilNs);
    }

    private Coverage finish() {
        Verdict verdict = script.finish();
        assertThat(verdict.violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
        return verdict.coverage();
    }
}
