package idem.testkit.simulation;

import static idem.testkit.simulation.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.bugs.OpenBug;
import idem.engine.protocol.Direction;
import idem.engine.run.Phase;
import idem.engine.shard.Tuning;
import idem.engine.wire.PacketKind;
import idem.examples.common.Scramble;
import idem.examples.common.Sizes;
import idem.examples.tangle.Tangle;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

public class TasksTest {
    private static final int STEPS = 60;
    private static final int WORK = 2_000;
    private static final int LAST_STEPS = 15;
    private static final long STALL_NS = SECOND * 3 / 4;
    private static final String LOST = "the time after a stall";

    /** How much later the last results came: the median of them, and the very last, which ends the user's wait. */
    private record Loss(long medianNs, long lastNs, boolean movedInBoth) {}

    private record Times(long resumedNs, long[] savedNs, boolean hasMoved) {}

    /** Who may borrow the worker's tasks. */
    private enum Borrowers {
        NOBODY,
        ALL_BUT_THE_CLOCKS_NODE,
        ALL
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, false", "false, true"})
    void aNodeWorksAheadWhileWhatItWaitsForIsStalled(boolean lending, boolean shortcuts) {
        assertLittleIsLost(
                timeLostToAStall(0, lending, shortcuts, 1, false),
                timeLostToAStall(STEPS / 2, lending, shortcuts, 1, false));
    }

    private static void assertLittleIsLost(Loss inStep, Loss ahead) {
        assertThat(Math.min(inStep.medianNs(), inStep.lastNs())).isGreaterThan(SECOND / 2);
        assertThat(ahead.medianNs()).as(LOST).isLessThan(inStep.medianNs() / 4);
        assertThat(ahead.lastNs()).as(LOST).isLessThan(inStep.lastNs() / 4);
    }

    /** Three nodes are through the tasks ahead before the stall ends, so some of it is lost. Lending must make up for that twice over. */
    @Test
    void lendingMakesUpForTheStallOfABorrower() {
        long[] stalledNs = timesOfLastResults(STEPS / 2, STALL_NS, Borrowers.ALL, false);
        long[] aloneNs = timesOfLastResults(STEPS / 2, 0, Borrowers.NOBODY, false);
        assertThat(stalledNs[LAST_STEPS / 2]).as(LOST).isLessThan(aloneNs[LAST_STEPS / 2] - STALL_NS);
        assertThat(stalledNs[LAST_STEPS - 1]).as(LOST).isLessThan(aloneNs[LAST_STEPS - 1] - STALL_NS);
    }

    /** The last tasks can't begin until the stall ends. Beyond their time on three nodes, a quarter of the stall may be lost, as above. */
    @Test
    void onlyTheTasksThatCouldNotBeginAreLeftAfterTheStallOfABorrower() {
        assertOnlyLateTasksAreLeft(WORK, 1);
    }

    /** One schedule in four is lucky, so it takes several to decide. */
    @Test
    @OpenBug(name = "burst-of-tasks-is-lent-unevenly", symptom = LOST)
    void thatHoldsForLongerTasksToo() {
        LongStream.rangeClosed(1, 12).forEach(seed -> assertOnlyLateTasksAreLeft(2 * WORK, seed));
    }

    private static void assertOnlyLateTasksAreLeft(int work, long seed) {
        long[] aloneNs = timesOf(STEPS / 2, 0, Borrowers.NOBODY, false, work, seed, false)
                .savedNs();
        long taskNs = (aloneNs[LAST_STEPS - 1] - aloneNs[0]) / (LAST_STEPS - 1);
        int lateTasks = STEPS - (STEPS / 4 + STEPS / 2 + 1);

        Times stalled = timesOf(STEPS / 2, STALL_NS, Borrowers.ALL, false, work, seed, false);

        assertThat(stalled.savedNs()[LAST_STEPS - 1] - stalled.resumedNs())
                .as(LOST)
                .isLessThan(Math.ceilDiv(lateTasks, 3) * taskNs + STALL_NS / 4);
        // Results come back a loan at a time, so the median one may wait for a later task too.
        assertThat(stalled.savedNs()[LAST_STEPS / 2] - stalled.resumedNs())
                .as(LOST)
                .isLessThan((Math.ceilDiv(lateTasks - LAST_STEPS / 2, 3) + 1) * taskNs + STALL_NS / 4);
    }

    @Test
    void loansThatNeverComeBackCostLittleTime() {
        assertThat(endWithoutAnswersNs())
                .as(LOST)
                .isLessThan(timesOfLastResults(STEPS / 2, 0, Borrowers.NOBODY, false)[LAST_STEPS - 1] + STALL_NS / 4);
    }

    @Test
    void theyWouldStopALenderThatNeverTookOneBack() throws Exception {
        String queue = "idem/engine/tasks/TaskQueue";
        List<Patch> never = List.of(Patch.emptied(queue, "promote"), Patch.call(queue, "first", "getValue", "nothing"));

        assertThat(PatchedIdem.<Long>run(never, TasksTest.class, "endWithoutAnswersNs"))
                .isEqualTo(Long.MAX_VALUE);
    }

    public static long endWithoutAnswersNs() {
        var script = paced(Workload.sized(Paced.class, "lag=" + STEPS / 2), 3, 3, false);
        script.cluster.lost = packet -> PacketKind.of(packet) == PacketKind.LOAN;
        return script.reaches(() -> script.state().results().size() == STEPS)
                ? script.cluster.timeline.nowNs()
                : Long.MAX_VALUE;
    }

    /** How the last loans fall moves the end by as much as the stall, either way, so one schedule shows nothing. */
    @Test
    void aNodeThatLendsAndTakesShortcutsWorksAheadToo() {
        assertLittleIsLostOnAverage(false);
    }

    /** Its node is drained in the middle of the stall, and at the same moment in the calm run. A few runs end before it has moved. */
    @Test
    void soDoesALenderThatIsDrainedMeanwhile() {
        assertLittleIsLostOnAverage(true);
    }

    private static void assertLittleIsLostOnAverage(boolean moves) {
        Loss inStep = timeLostToAStall(0, true, true, 1, false);
        List<Loss> ahead = LongStream.rangeClosed(1, 20)
                .mapToObj(seed -> timeLostToAStall(STEPS / 2, true, true, seed, moves))
                .toList();

        assertLittleIsLost(inStep, meanOf(ahead));
        if (moves) {
            List<Loss> moved = ahead.stream().filter(Loss::movedInBoth).toList();
            assertThat(moved).hasSizeGreaterThanOrEqualTo(ahead.size() / 2);
            assertLittleIsLost(inStep, meanOf(moved));
            // A run that moves late gains seconds on its twin, and a few of those would hide any loss from a mean.
            assertLittleIsLost(inStep, upperQuartileOf(moved));
        }
    }

    private static Loss upperQuartileOf(List<Loss> losses) {
        int rank = losses.size() * 3 / 4;
        return new Loss(
                losses.stream().mapToLong(Loss::medianNs).sorted().toArray()[rank],
                losses.stream().mapToLong(Loss::lastNs).sorted().toArray()[rank],
                losses.stream().allMatch(Loss::movedInBoth));
    }

    private static Loss meanOf(List<Loss> losses) {
        return new Loss(
                losses.stream().mapToLong(Loss::medianNs).sum() / losses.size(),
                losses.stream().mapToLong(Loss::lastNs).sum() / losses.size(),
                losses.stream().allMatch(Loss::movedInBoth));
    }

    @Test
    void lendingDoesNotSlowARunWhoseBorrowerStalls() {
        assertLendingDoesNotSlowIt(false);
    }

    @Test
    void norOneThatTakesShortcuts() {
        assertLendingDoesNotSlowIt(true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitingArgumentsAndResultsAreStoredOnlyOnce(boolean shortcuts) {
        int words = 10_000;
        var script =
                paced(Workload.sized(Paced.class, "lag=" + STEPS / 2, "words=" + words, "work=25000"), 3, 2, shortcuts);
        assertThat(script.finish().violations()).isEmpty();
        long allArgumentsBytes = (long) STEPS * words * Long.BYTES;
        assertThat(script.state().committedEpoch()).isGreaterThan(12);
        assertThat(script.count("checkpoint_image_bytes")).isLessThan(2 * allArgumentsBytes);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLongTaskGoesOnFromItsCheckpoint(boolean shortcuts) {
        var script = paced(Workload.sized(Paced.class, "steps=2", "work=400000"), 3, 2, shortcuts);
        script.runUntilSaved(1);
        long firstNs = script.cluster.timeline.nowNs();
        script.runUntil(() -> script.cluster.timeline.nowNs() > firstNs * 19 / 10);
        script.cluster.crash(script.machineOf("worker"));
        script.runUntilSaved(2);
        assertThat(script.cluster.timeline.nowNs()).isLessThan(firstNs * 25 / 10);
        assertThat(script.finish().violations()).isEmpty();
        assertThat(script.state().phase()).isEqualTo(Phase.FINISHED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void veryLongTasksHoldUpNoOtherThatIsAwaited(boolean shortcuts) {
        var script = paced(Workload.sized(Hogged.class), 1, 1, shortcuts);
        script.runUntilSaved(1);
        long quickNs = script.cluster.timeline.nowNs();
        assertThat(script.state().results().getFirst().name()).isEqualTo("quick");
        script.runUntilSaved(2);
        assertThat(quickNs).isLessThan(script.cluster.timeline.nowNs() / 4);
        assertThat(script.finish().violations()).isEmpty();
    }

    /** Tasks that looked at the clock too often, or waited for a worker after every slice, outlasted the watchdog. */
    @ParameterizedTest
    @CsvSource({"23,2,9091", "25,2,9061", "12,3,253098601900142"})
    void tasksGetOnWhereClocksAndWorkersAreSlow(long tangle, int odds, long seed) {
        Subject subject = Workload.sized(Tangle.class, "seed=" + tangle, "task_odds=" + odds)
                .subject();
        assertThat(Simulation.run(subject, seed).violations()).isEmpty();
    }

    /**
     * Each request to lend is mail, which goes before tasks. Shards that had none to spare were asked so often that they ran none. The
     * first three schedules hang without the two guards that {@link StarvedTaskTest} patches out.
     */
    @ParameterizedTest
    @CsvSource({"12,259", "10,140", "10,152", "12,168651414834007", "10,337545789003008", "12,168651414803029"})
    void askingForTasksToLendDoesNotStarveThem(long tangle, long seed) {
        Subject subject =
                Workload.sized(Tangle.class, "seed=" + tangle, "task_odds=3").subject();
        assertThat(Simulation.run(subject, seed).violations()).isEmpty();
    }

    /** Virtual time passes as the clock is read, so these programs take as long as is meant only at a fixed quantum. */
    private static Script paced(Workload workload, int machines, int shards, boolean shortcuts) {
        return paced(workload, machines, shards, shortcuts, 1);
    }

    private static Script paced(Workload workload, int machines, int shards, boolean shortcuts, long seed) {
        var tuning = new Tuning(Timeline.MS, 8, 1 << 20, false);
        return new Script(
                workload,
                Conditions.calm(
                        machines,
                        shards,
                        shortcuts ? tuning.withBriefTurnNs(Script.WITH_SHORTCUTS.briefTurnNs()) : tuning),
                seed);
    }

    private static void assertLendingDoesNotSlowIt(boolean shortcuts) {
        long[] withNs = timesOfLastResults(STEPS / 2, STALL_NS, Borrowers.ALL, shortcuts);
        long[] withoutNs = timesOfLastResults(STEPS / 2, STALL_NS, Borrowers.NOBODY, shortcuts);
        assertThat(withNs[LAST_STEPS - 1]).as(LOST).isLessThanOrEqualTo(withoutNs[LAST_STEPS - 1]);
    }

    /** The node that stalls borrows nothing here, so the stall takes no core from the tasks. */
    private static Loss timeLostToAStall(int lag, boolean lending, boolean shortcuts, long seed, boolean moves) {
        Borrowers borrowers = lending ? Borrowers.ALL_BUT_THE_CLOCKS_NODE : Borrowers.NOBODY;
        // Two nodes get twice the work, so that the tasks ahead can fill the stall as they do for one.
        int work = lending ? 2 * WORK : WORK;
        Times stalled = timesOf(lag, STALL_NS, borrowers, shortcuts, work, seed, moves);
        Times calm = timesOf(lag, 0, borrowers, shortcuts, work, seed, moves);
        long[] lostNs = IntStream.range(0, LAST_STEPS)
                .mapToLong(i -> stalled.savedNs()[i] - calm.savedNs()[i])
                .toArray();
        return new Loss(
                LongStream.of(lostNs).sorted().toArray()[LAST_STEPS / 2],
                lostNs[LAST_STEPS - 1],
                stalled.hasMoved() && calm.hasMoved());
    }

    /** With {@code lending}, idle nodes speed the calm run up, so that less work is left to fill a stall with. */
    private static long[] timesOfLastResults(int lag, long stallNs, Borrowers borrowers, boolean shortcuts) {
        return timesOf(lag, stallNs, borrowers, shortcuts, WORK, 1, false).savedNs();
    }

    private static Times timesOf(
            int lag, long stallNs, Borrowers borrowers, boolean shortcuts, int work, long seed, boolean moves) {
        var script = paced(Workload.sized(Paced.class, "lag=" + lag, "work=" + work), 3, 3, shortcuts, seed);
        script.cluster.lost = packet -> PacketKind.of(packet) == PacketKind.DIRECTION
                && Direction.CODEC.decode(PacketKind.body(packet)) instanceof Direction.Room room
                && switch (borrowers) {
                    case NOBODY -> true;
                    case ALL_BUT_THE_CLOCKS_NODE -> room.node() == script.machineOf("clock").node.number;
                    case ALL -> false;
                };
        script.runUntilSaved(STEPS / 4);
        Node clock = script.machineOf("clock").node;
        assertThat(clock).isNotSameAs(script.machineOf("worker").node);
        Node lender = script.machineOf("worker").node;
        if (moves) {
            script.cluster.timeline.after(STALL_NS / 2, () -> lender.draining = true);
        }
        clock.pause();
        script.cluster.timeline.after(stallNs, clock::resume);
        long resumedNs = script.cluster.timeline.nowNs() + stallNs;
        long[] savedNs = new long[LAST_STEPS];
        for (int i = 0; i < LAST_STEPS; i++) {
            script.runUntilSaved(STEPS - LAST_STEPS + 1 + i);
            savedNs[i] = script.cluster.timeline.nowNs();
        }
        boolean hasMoved = script.machineOf("worker").node != lender;
        assertThat(script.finish().violations()).isEmpty();
        return new Times(resumedNs, savedNs, hasMoved);
    }

    /** Two objects that each start a long task which they never read, and then wait for another. */
    public static final class Hogged implements Program {
        private static final long LONG_WORK = 300_000;

        @Override
        public void wire(Wiring wiring) {
            wiring.create("slow", Paced.Starter.class, new Reader("slow", LONG_WORK, wiring.publisher("slow")))
                    .start();
            wiring.create("quick", Paced.Starter.class, new Reader("quick", 1000, wiring.publisher("quick")))
                    .start();
        }

        private record Reader(String name, long work, Publisher results) implements Paced.Starter {
            @Override
            public void start() {
                var _ = Idem.task(Paced.Job::run, new Paced.Job(new long[1], LONG_WORK));
                results.publish(
                        name,
                        Long.toString(Idem.task(Paced.Job::run, new Paced.Job(new long[1], work))
                                .get()[0]));
            }
        }
    }

    /** A worker that needs a task's result and a tick from elsewhere for each step, and starts the task {@code lag} early. */
    public static final class Paced implements Program {
        public interface Clock {
            Future<Integer> tick(int step);
        }

        public interface Starter {
            void start();
        }

        record Job(long[] words, long work) {
            long[] run() {
                for (long i = 0; i < work; i++) {
                    words[0] = Scramble.mix(words[0] + i);
                }
                for (int i = 1; i < words.length; i++) {
                    words[i] += words[0];
                }
                return words;
            }
        }

        @Override
        public void wire(Wiring wiring) {
            var sizes = new Sizes(wiring.input(), "steps", "lag", "words", "work");
            Clock clock = wiring.create("clock", Clock.class, Future::of);
            var worker = new Worker(
                    sizes.get("steps", 1, STEPS),
                    sizes.get("lag", 0, 0),
                    sizes.get("words", 1, 1),
                    sizes.get("work", 0, WORK),
                    clock,
                    wiring.publisher("step-*"));
            wiring.create("worker", Starter.class, worker).start();
        }

        private record Worker(int steps, int lag, int words, long work, Clock clock, Publisher results)
                implements Starter {
            @Override
            public void start() {
                Queue<Future<long[]>> started = new ArrayDeque<>();
                for (int step = 0; step < steps; step++) {
                    while (started.size() <= lag && step + started.size() < steps) {
                        started.add(Idem.task(Job::run, jobOf(step + started.size())));
                    }
                    int tick = clock.tick(step).get();
                    results.publish(
                            "step-" + tick, Long.toString(started.remove().get()[words - 1]));
                }
            }

            private Job jobOf(int step) {
                long[] noise = new long[words];
                for (int i = 0; i < words; i++) {
                    noise[i] = Scramble.mix((long) step * words + i);
                }
                return new Job(noise, work);
            }
        }
    }
}
