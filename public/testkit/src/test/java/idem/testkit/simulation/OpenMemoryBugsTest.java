package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.MS;
import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.data.Deferred;
import idem.api.data.Pipeline;
import idem.bugs.OpenBug;
import idem.engine.host.HostSettings;
import idem.engine.run.Phase;
import idem.engine.shard.Tuning;
import idem.examples.transpose.Transpose;
import idem.testkit.simulation.LargeCollectionsTest.Wide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Runs that take many times the memory that the documents say. They are scaled down, and weighed by {@link Footprint}. */
class OpenMemoryBugsTest {
    private static final long MIB = 1 << 20;
    private static final String FULLEST = "bytes on the fullest node";

    @Test
    void aSharedArrayIsStillSharedAfterARestore() {
        var script = new Script(Workload.sized(Catalogues.class, "rates=" + MIB / Long.BYTES), 1, 3);
        script.runUntil(() -> script.state().committedEpoch() > 2);

        script.restart(script.machineOf("policy-30"));
        script.runUntil(() -> script.state().recoveries() > 0);
        script.runUntilSaved(script.state().results().size() + 3);

        assertThat(Footprint.bytesOnFullestNode(script.cluster)).as(FULLEST).isLessThan(10 * MIB);
    }

    /** The list takes a third of a MiB. */
    @Test
    void aCheckpointDoesNotCopyASharedListForEachHolder() {
        var script = new Script(Workload.sized(Catalogues.class, "events=10000"), 1, 3);
        script.runUntil(() -> script.state().committedEpoch() > 2);

        assertThat(Footprint.bytesOnFullestNode(script.cluster)).as(FULLEST).isLessThan(5 * MIB);
    }

    @Test
    void aPagedStateLetsGoOfTheArraysThatItHasDropped() {
        var script = stepping(3000, 1);

        assertThat(peakBytes(script, SECOND)).as(FULLEST).isLessThan(6L * Stepper.GRID_BYTES);
    }

    /** The deal gives one node 12 MiB of the matrix. A real one fails the run once three quarters of its heap are live. */
    @Test
    void aStateOfAQuarterOfTheHeapCanBeTransposed() {
        long heapBytes = 4 * 12 * MIB;
        var script = new Script(
                Workload.sized(Transpose.class, "bands=16", "rows=128", "rounds=6", "sweeps=0"),
                new Conditions(4, 8, HostSettings.of(1, heapBytes), MS / 10, MS, MS, MS, SECOND, 0, 0));

        assertThat(peakBytes(script, 10 * MS)).as(FULLEST).isLessThan(3 * heapBytes / 4);
    }

    /** The deep queue takes 2 MiB. */
    @Test
    void oneDeepQueueLeavesTheOthersBounded() {
        var script = onSmallNode(Workload.sized(Floods.AfterADeepQueue.class, "waiting=512"));

        assertThat(peakBytes(script, 100 * MS)).as(FULLEST).isLessThan(20 * MIB);
    }

    @Test
    void requestsFromAStreamAreHeldBack() {
        var script = onSmallNode(Workload.sized(Floods.Streamed.class));

        assertThat(peakBytes(script, 100 * MS)).as(FULLEST).isLessThan(Floods.Streamed.BLOCKS * Floods.BLOCK_BYTES / 2);
    }

    @Test
    void soAreThoseFromEachKindOfForEach() {
        var script = onSmallNode(Workload.sized(Callbacks.class, "count=1000", "words=512"));

        assertThat(peakBytes(script, 10 * MS)).as(FULLEST).isLessThan(1000L * Floods.BLOCK_BYTES);
    }

    @Test
    void soAreThoseFromACollectionsStreamADequeOrASublist() {
        var script = onSmallNode(Workload.sized(Callbacks.class, "count=1000", "words=512", "unheld=1000"));

        assertThat(peakBytes(script, 10 * MS)).as(FULLEST).isLessThan(1000L * Floods.BLOCK_BYTES);
    }

    @Test
    void soAreThoseFromAConstructor() {
        var script = onSmallNode(Workload.sized(Callbacks.class, "count=8000", "constructor=1"));

        assertThat(peakBytes(script, MS)).as(FULLEST).isLessThan(8000L * Floods.BLOCK_BYTES / 2);
    }

    @ParameterizedTest
    @EnumSource
    void whatCannotBeHeldBackIsKeptCompactly(Gushes.Place place) {
        var script = onSmallNode(Gushes.workload(place, "count=2000", "words=512"));

        assertThat(peakBytes(script, 10 * MS)).as(FULLEST).isLessThan(1000L * Floods.BLOCK_BYTES);
    }

    @Test
    void soAreMillionsOfNumbers() {
        var script = onSmallNode(Gushes.workload(Gushes.Place.RANDOM_STREAM, "count=2000000", "words=0"));

        assertThat(peakBytes(script, 100 * MS)).as(FULLEST).isLessThan(2_000_000L * Long.BYTES / 4);
    }

    @Test
    @OpenBug(name = "callback-ignores-credit", symptom = FULLEST)
    void soIsNoise() {
        var script = onSmallNode(Gushes.workload(Gushes.Place.DEQUE, "count=2000", "words=512", "noise=1"));

        assertThat(peakBytes(script, 10 * MS)).as(FULLEST).isLessThan(1000L * Floods.BLOCK_BYTES);
    }

    /** The right side of its join has one key, and takes 16 MB. */
    public static final class HotRightSide extends LargeCollectionsTest.WithMemory {
        @Override
        Deferred<?> describe(Pipeline data) {
            return data.range(0, 1)
                    .join(
                            data.range(0, 2000).map(id -> new Wide(id, new long[1000])),
                            key -> key,
                            _ -> 0L,
                            (_, right) -> right.id())
                    .count();
        }
    }

    @Test
    @OpenBug(name = "collections-on-small-heaps", symptom = FULLEST)
    void aJoinKeepsToItsMemoryWhicheverSideHasAHotKey() {
        var script = onSmallNode(Workload.sized(HotRightSide.class, "memory=" + MIB));

        assertThat(peakBytes(script, 10 * MS)).as(FULLEST).isLessThan(12 * MIB);
    }

    /** Each of the other nodes logs up to its backlog's limit of 2 MiB. */
    @Test
    void aReplayIsHeldToItsCredit() {
        assertReplayIsHeld(0);
    }

    @Test
    void soIsOneWhoseReceiverFirstComputesForLong() {
        assertReplayIsHeld(30_000_000);
    }

    /** The sink has nothing to run meanwhile, so it may be sent as much as its credit could have been. */
    @Test
    void soIsOneWhoseReceiverFirstWaitsForALongTask() {
        assertReplayIsHeld(Script.TUNING.queueBytes(), "steps=12000000", "task=1");
    }

    private static void assertReplayIsHeld(int steps) {
        assertReplayIsHeld(0, "steps=" + steps);
    }

    private static void assertReplayIsHeld(long creditBytes, String... settings) {
        var script = new Script(
                        Workload.sized(Floods.Converging.class, settings),
                        new Conditions(
                                17, 17, new HostSettings(1, 2 * MIB, Script.TUNING), MS / 10, MS, MS, MS, SECOND, 0, 0))
                .withoutCheckpoints();
        long beforeBytes = 0;
        while (script.state().results().isEmpty()) {
            pass(script, SECOND);
            beforeBytes = Math.max(beforeBytes, Footprint.bytesOnFullestNode(script.cluster));
        }

        script.restart(script.machineOf("sink"));
        script.cluster.lost = _ -> false;

        assertThat(peakBytes(script, 100 * MS))
                .as("the peak during the replay")
                .isLessThan(2 * beforeBytes + creditBytes);
    }

    @Test
    void anObjectThatOutrunsItsTasksIsHeldBack() {
        var script = onSmallNode(Workload.sized(Floods.OfTasks.class));

        assertThat(peakBytes(script, MS)).as(FULLEST).isLessThan(Floods.OfTasks.TASKS * Floods.BLOCK_BYTES / 2);
    }

    /** The results take 25 MiB in all, and the disks are slow. */
    @Test
    void tasksDoNotFillTheHeapWhileTheirReaderWaitsForACommit() {
        var settings = new HostSettings(1, 2 * MIB, Script.TUNING);
        var script = new Script(
                Workload.sized(Harvests.class, "tasks=200", "words=16384"),
                new Conditions(1, 2, settings, MS / 10, MS, MS, 100 * MS, SECOND, 0, 0));

        assertThat(peakBytes(script, 50 * MS)).as(FULLEST).isLessThan(8 * MIB);
    }

    /** The first task outlasts a few stints, as any does on a cold node. */
    @Test
    void norWhileItWaitsForTheFirstOfThem() {
        var settings = new HostSettings(1, 2 * MIB, new Tuning(MS, 8, MIB, false));
        var script = new Script(
                Workload.sized(Harvests.class, "tasks=200", "words=16384", "first=1000", "steps=100"),
                new Conditions(1, 2, settings, MS / 10, MS, MS, MS, SECOND, 0, 0));

        assertThat(peakBytes(script, 20 * MS)).as(FULLEST).isLessThan(8 * MIB);
    }

    @Test
    void tasksThatAreHeldBackFinishUnderAnySchedule() {
        Campaign campaign = Campaign.run(
                Workload.sized(Harvests.class, "tasks=60", "words=1024").subject(),
                Integer.getInteger("idem.skip", 0),
                Integer.getInteger("idem.schedules", 30),
                Math.min(6, Runtime.getRuntime().availableProcessors()));

        assertThat(campaign.failures())
                .withFailMessage(() -> campaign.describeFailure(seed -> "-Didem.schedules=1 -Didem.skip=" + seed))
                .isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"ARRAY", "SMALL_OBJECTS", "LATE_ARRAY"})
    void whatChildrenKeptIsCountedUntilTheyAreCollected(Litters.Kept kept) {
        var script = onSmallNode(Litters.workload(kept, 100));

        assertThat(peakBytes(script, 10 * MS)).as(FULLEST).isLessThan(30L * Litters.TABLE_BYTES);
    }

    @Test
    void whatTheyOnlyShareIsNot() {
        var script = onSmallNode(Litters.workload(Litters.Kept.SHARED_ARRAY, 200));

        GatheringTest.assertFinishes(script);

        assertThat(script.state().committedEpoch()).isLessThan(15);
    }

    /** Only 31 children are in use at a time. The backlog's limit is 2 MiB. */
    @Test
    void childrenThatDeadChildrenKeptAreCountedToo() {
        var script = onSmallNode(Litters.workload(Litters.Kept.CHAIN, 600));

        assertThat(peakBytes(script, SECOND)).as(FULLEST).isLessThan(6 * MIB);
    }

    /** The state takes an eighth of all the heaps. A real node would stop whichever run was growing when it filled. */
    @Test
    void theNodesThatAreLeftAreGivenNoMoreThanFits() {
        long heapBytes = 16 * MIB;
        var script = new Script(
                Workload.sized(Ring.class, "stops=64", "tokens=1", "laps=1000", "table_words=131072", "filled=0"),
                new Conditions(32, 64, HostSettings.of(1, heapBytes), MS / 10, MS, MS, MS, SECOND, 0, 0));
        script.runUntil(() -> script.state().committedEpoch() > 0);

        script.cluster.machines.stream()
                .skip(script.cluster.log.voters.size())
                .forEach(machine -> script.cluster.slandered.add(machine.node));
        pass(script, 5 * SECOND);

        assertThat(Footprint.bytesOnFullestNode(script.cluster)).as(FULLEST).isLessThan(3 * heapBytes / 4);
    }

    @Test
    void aParentThatIsReplayedHasCreditForItsChild() {
        var script = new Script(Workload.sized(Floods.IntoChildren.class), 4, 4);
        script.runUntilSaved(2);

        script.cluster.crash(script.machineOf("parent"));

        Verdict verdict = script.finish();
        assertThat(verdict.violations()).isEmpty();
        assertThat(verdict.coverage().of("epochs committed, widening a stall"))
                .as("stalls of the whole run")
                .isZero();
    }

    /** A node whose heap is full collects garbage for so long that it is suspected before it can report. */
    @Test
    void aRunThatFillsNodeAfterNodeFailsThoughEachReportIsLate() {
        var script = stepping(1, 7);
        script.runUntilSaved(1);
        int filled = 0;
        for (; filled < 6 && script.state().phase() == Phase.RUNNING; filled++) {
            script.runUntil(() -> script.cluster
                            .nodes
                            .get(script.state().ownerOf(0))
                            .host
                            .counters()
                            .get("shards")
                    > 0);
            Node full = script.cluster.nodes.get(script.state().ownerOf(0));
            full.pause();
            script.runUntil(() -> script.state().ownerOf(0) != full.number);
            GatheringTest.fill(script, full.number);
            full.resume();
            pass(script, 2 * SECOND);
        }

        assertThat(script.state().phase()).isNotEqualTo(Phase.FINISHED);
        assertThat(filled).as("nodes that were filled").isLessThanOrEqualTo(3);
    }

    @Test
    void oneLargeObjectIsNotDealtOutAgainForTheSakeOfEmptyShards() {
        var script = new Script(Workload.sized(Floods.OfTasks.class), 3, 9);
        script.runUntil(() -> script.state().execution().hasBegun());
        script.cluster.crash(script.machineOf("source"));
        script.runUntil(() -> script.state().recoveries() > 0);
        pass(script, 100 * MS);

        GatheringTest.fill(script, script.state().ownerOf(0));

        var _ = script.finish();
        assertThat(script.state().error()).isEqualTo("the heap is full");
    }

    @Test
    void norForThoseThatItHasKeptFromStarting() {
        var script = new Script(Workload.sized(Floods.OfTasks.class), 4, 40);
        script.runUntil(() -> script.state().execution().hasBegun());
        script.cluster.crash(script.machineOf("source"));
        script.runUntil(() -> script.state().recoveries() > 0);
        int owner = script.state().ownerOf(0);
        script.runUntil(() -> script.cluster.nodes.get(owner).host.counters().getOrDefault("shards", 0L) > 10);

        GatheringTest.fill(script, owner);

        var _ = script.finish();
        assertThat(script.state().error()).isEqualTo("the heap is full");
    }

    /** The clock takes long steps, so that many epochs pass in little work. */
    private static Script stepping(int rates, int machines) {
        var settings = new HostSettings(1, 1 << 30, Script.TUNING);
        return new Script(
                Workload.sized(Stepper.class, "rates=" + rates),
                new Conditions(machines, 1, settings, 10 * MS, MS, MS, MS, SECOND, 0, 0));
    }

    private static Script onSmallNode(Workload workload) {
        return new Script(
                workload,
                new Conditions(1, 2, new HostSettings(1, 2 * MIB, Script.TUNING), MS / 10, MS, MS, MS, SECOND, 0, 0));
    }

    /** Weighs the nodes at intervals, until the run has stopped. */
    private static long peakBytes(Script script, long intervalNs) {
        long peakBytes = 0;
        while (script.state().phase() == Phase.RUNNING) {
            assertThat(script.cluster.timeline.nowNs()).as("simulated time").isLessThan(600 * SECOND);
            pass(script, intervalNs);
            peakBytes = Math.max(peakBytes, Footprint.bytesOnFullestNode(script.cluster));
        }
        assertThat(script.state().phase()).isNotEqualTo(Phase.FAILED);
        return peakBytes;
    }

    private static void pass(Script script, long durationNs) {
        Timeline timeline = script.cluster.timeline;
        for (long untilNs = timeline.nowNs() + durationNs; timeline.nowNs() < untilNs; ) {
            timeline.step();
        }
    }
}
