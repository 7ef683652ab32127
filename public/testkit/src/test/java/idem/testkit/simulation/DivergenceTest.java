package idem.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.bugs.OpenBug;
import idem.engine.host.HostSettings;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.tree.VarInsnNode;

/** Divergence is planted where a receiver can't see it: in a future's value, a result's name, or a request that is left out. */
public class DivergenceTest {
    private static final int SLOW_STEPS = 1_000_000;
    private static final Patch SKEWED_VALUES = Patch.argument("idem/engine/calls/Words", "setLong", 2, "skewedMark");
    private static final Patch SKEWED_NAMES = Patch.prologue(
            "idem/engine/shard/Results",
            "add",
            Patch.load(1),
            Patch.hook("skewedName"),
            new VarInsnNode(Opcodes.ASTORE, 1));

    @Test
    void aReplayThatAgreesFinishes() throws Exception {
        String ending = PatchedIdem.run(List.of(), DivergenceTest.class, "replay");
        assertThat(ending).startsWith("FINISHED");
    }

    @Test
    void aReplayThatGivesAFutureAnotherValueFailsBeforeThatIsPublished() throws Exception {
        String ending = PatchedIdem.run(List.of(SKEWED_VALUES), DivergenceTest.class, "replay");
        assertThat(ending).startsWith("FAILED").contains("another value").doesNotContain("own-late");
        assertThat(ending).matches(RunState::disputesResults, "disputes what was saved");
    }

    @Test
    void aReplayThatGivesAResultAnotherNameFailsTheRun() throws Exception {
        String ending = PatchedIdem.run(List.of(SKEWED_NAMES), DivergenceTest.class, "replay");
        assertThat(ending).startsWith("FAILED").contains("that were saved");
    }

    @Test
    void aResultThatAReplayGivesAnotherNameIsNotSaved() throws Exception {
        String ending = PatchedIdem.run(List.of(SKEWED_NAMES), DivergenceTest.class, "replay");
        assertThat(ending.substring(0, ending.indexOf(']')))
                .as("the saved results")
                .doesNotContain("own-firstx");
    }

    @Test
    void aReplayThatAgreesCatchesUpAndSavesItsResults() throws Exception {
        String ending = PatchedIdem.run(List.of(), DivergenceTest.class, "replayOfRequests");
        assertThat(ending).startsWith("FINISHED").contains("own-late", "told");
    }

    @Test
    void aReplayThatLeavesARequestOutSavesNothingOfItsOwn() throws Exception {
        String ending = PatchedIdem.run(List.of(SKEWED_VALUES), DivergenceTest.class, "replayOfRequests");
        assertThat(ending).startsWith("FAILED").contains("not deterministic").doesNotContain("own-late");
    }

    @Test
    void norDoTheObjectsThatItGoesOnToCall() throws Exception {
        String ending = PatchedIdem.run(List.of(SKEWED_VALUES), DivergenceTest.class, "replayOfRequests");
        assertThat(ending.substring(0, ending.indexOf(']')))
                .as("the saved results")
                .doesNotContain("told");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "towardsChildren",
                "towardsForgottenChildren",
                "towardsASlowNode",
                "towardsALostNode",
                "withLargeResults",
                "ofASlowValue",
                "ofAValueSeenFarAway",
                "ofAValueThatIsSentLate",
                "ofAValueThatIsPublishedFirst",
                "ofChildrenThatAreBornLate",
                "withoutAValue",
                "ofRequestsAcrossAPartialCommit",
                "ofChildrenAcrossAPartialCommit",
                "ofAValueAcrossAPartialCommit",
                "fromAFallback"
            })
    void nothingIsSavedOfAReplayThatDiffers(String way) throws Exception {
        assertThat(PatchedIdem.<String>run(List.of(), DivergenceTest.class, way))
                .startsWith("FINISHED")
                .contains("own-late");

        String ending = PatchedIdem.run(List.of(SKEWED_VALUES), DivergenceTest.class, way);

        assertThat(ending).startsWith("FAILED [read-early] ").contains("not deterministic");
    }

    @Test
    void aHomeThatSignedBeforeItHadComparedWouldLetAnotherHistoryBeSaved() throws Exception {
        Patch signsAtOnce =
                Patch.call("idem/engine/shard/ReplayCheck", "signIfCompared", "hasComparedSightings", "yes");

        String ending =
                PatchedIdem.run(List.of(SKEWED_VALUES, signsAtOnce), DivergenceTest.class, "ofAValueSeenFarAway");

        assertThat(ending).startsWith("FAILED [read-early, own-late] ");
    }

    @Test
    void aReplayThatLeavesARequestOutFailsTheRunThoughItNeverEnds() throws Exception {
        assertThat(PatchedIdem.<String>run(List.of(), DivergenceTest.class, "withoutEnd"))
                .startsWith("FINISHED");

        String state = PatchedIdem.run(List.of(SKEWED_VALUES), DivergenceTest.class, "withoutEnd");

        assertThat(state).endsWith("[read-early]");
        assertThat(state).as("the run after a minute").startsWith("FAILED");
    }

    @ParameterizedTest
    @EnumSource(names = {"RESTS", "HALTS", "SERVES", "STARTS_TASKS"})
    void soDoesOneThatPublishesNothingAfterwards(Forgetful.Sequel sequel) throws Exception {
        assertThat(PatchedIdem.<String>run(List.of(), DivergenceTest.class, "besideAnEndlessObject", sequel.ordinal()))
                .doesNotStartWith("FAILED")
                .contains("own-late");

        String state = PatchedIdem.run(
                List.of(SKEWED_VALUES), DivergenceTest.class, "besideAnEndlessObject", sequel.ordinal());

        assertThat(state).endsWith("[read-early]");
        assertThat(state).as("the run after a minute").startsWith("FAILED");
    }

    @Test
    @OpenBug(name = "replay-that-never-catches-up", symptom = "the run after a minute")
    void soDoesOneThatOnlyComputesAfterwards() throws Exception {
        soDoesOneThatPublishesNothingAfterwards(Forgetful.Sequel.COMPUTES);
    }

    public static String withoutEnd() {
        return afterAMinute(slowly(Runaway.class, 3), List.of());
    }

    /** The neighbour replays too, so that its result shows whether the gate has opened. */
    public static String besideAnEndlessObject(int sequel) {
        return afterAMinute(slowly(Forgetful.class, 3, "sequel=" + sequel), List.of("neighbour"));
    }

    private static String afterAMinute(Script script, List<String> alsoReplayed) {
        script.withoutCheckpoints();
        script.runUntilSaved(1);
        assertThat(script.machineOf("source")).isNotSameAs(script.machineOf("reader"));
        script.cluster.crash(script.machineOf("source"));
        alsoReplayed.forEach(object -> script.move(object, script.machineOf(object).node, RunCommand.Cause.PLACEMENT));
        script.cluster.lost = _ -> false;
        Hooks.skew = 1;
        var isLate = new AtomicBoolean();
        script.cluster.timeline.after(60 * Timeline.SECOND, () -> isLate.set(true));
        var _ = script.reaches(isLate::get);
        return script.state().phase() + " "
                + script.state().results().stream().map(SavedResult::name).toList();
    }

    public static String towardsChildren() {
        return replay(new Script(Workload.sized(Parent.class), 5, 3), 1);
    }

    public static String towardsForgottenChildren() {
        return replay(new Script(Workload.sized(Forgetter.class), 5, 3), 1);
    }

    public static String towardsASlowNode() {
        var script = new Script(Workload.sized(Fickle.class), 5, 3);
        script.runUntilSaved(1);
        Machine slow = script.machineOf("reader");
        script.cluster.machines.forEach(other -> {
            script.cluster.wires.slowDown(slow, other, 30 * Timeline.SECOND);
            script.cluster.timeline.after(5 * Timeline.SECOND, () -> script.cluster.wires.slowDown(slow, other, 0));
        });
        return replay(script, 1);
    }

    public static String towardsALostNode() {
        var script = new Script(Workload.sized(Fickle.class), 5, 3);
        script.runUntilSaved(1);
        script.restart(script.machineOf("reader"));
        return replay(script, 1);
    }

    public static String withLargeResults() {
        return replay(new Script(Workload.sized(Wordy.class), 5, 2), 1);
    }

    public static String ofASlowValue() {
        return replay(new Script(Workload.sized(Ponderer.class), 5, 2).withoutCheckpoints(), 1);
    }

    /** The home has agreed by the time that it hears of the reader's sighting, and its task ends long after that. */
    public static String ofAValueSeenFarAway() {
        var script = slowly(Dawdler.class, 2).withoutCheckpoints();
        script.runUntilSaved(1);
        Machine reader = script.machineOf("reader");
        script.cluster.machines.forEach(other -> script.cluster.wires.slowDown(reader, other, 200 * Timeline.MS));
        script.move("source", script.nodeWithout("source", "reader"), RunCommand.Cause.PLACEMENT);
        script.cluster.lost = _ -> false;
        Hooks.skew = 1;
        return endingOf(script);
    }

    /** The replay's task ends before the reader's sighting has come, and its future is sent long after. */
    public static String ofAValueThatIsSentLate() {
        return replayAheadOfSightings(new Script(Workload.sized(Secretive.class), 5, 2).withoutCheckpoints());
    }

    /** The same, but the replay publishes before it sends the future. Only the reader's inbox then shows that it is behind. */
    public static String ofAValueThatIsPublishedFirst() {
        var script = new Script(Workload.sized(Boastful.class), 5, 2).withoutCheckpoints();
        script.cluster.lacksCopies =
                result -> result.name().equals("own-late") && script.state().recoveries() == 0;
        return replayAheadOfSightings(script);
    }

    private static String replayAheadOfSightings(Script script) {
        script.runUntilSaved(1);
        Machine reader = script.machineOf("reader");
        script.cluster.machines.forEach(other -> script.cluster.wires.slowDown(reader, other, 20 * Timeline.MS));
        return replay(script, 1);
    }

    /** The clock takes long steps, so that the replay sees scores of commits before it spawns the children again. */
    public static String ofChildrenThatAreBornLate() {
        long ms = Timeline.MS;
        var settings = new HostSettings(1, 1 << 30, Script.TUNING);
        var script = new Script(
                Workload.sized(LateParent.class),
                new Conditions(5, 2, settings, 10 * ms, ms, ms, ms, Timeline.SECOND, 0, 0));
        String ending = replay(script.withoutCheckpoints(), 1);
        assertThat(script.state().committedEpoch()).isGreaterThan(50);
        return ending;
    }

    public static String withoutAValue() {
        return replay(new Script(Workload.sized(Defaulter.class), 5, 2), 1);
    }

    public static String ofRequestsAcrossAPartialCommit() {
        return replayAcrossAPartialCommit(slowly(Fickle.class, 3));
    }

    public static String ofChildrenAcrossAPartialCommit() {
        return replayAcrossAPartialCommit(slowly(Parent.class, 3));
    }

    public static String ofAValueAcrossAPartialCommit() {
        return replayAcrossAPartialCommit(slowly(Defaulter.class, 2));
    }

    /** Only a saved result is left of what the source did after the fallback. */
    public static String fromAFallback() {
        Script script = slowly(Fickle.class, 3);
        script.runUntilSaved(1);
        var _ = Objects.requireNonNull(script.cluster.log.leader()).propose(new RunCommand.BeginFallback());
        script.runUntil(() -> script.state().execution().nextFallback().isPresent());

        script.cluster.storage.destroyCheckpoints();
        script.restart(script.machineOf("source"));
        Hooks.skew = 1;
        return endingOf(script);
    }

    public static String replay() {
        return replay(new Script(Workload.sized(Mirror.class), 5, 2), 2);
    }

    public static String replayOfRequests() {
        return replay(new Script(Workload.sized(Fickle.class), 5, 3), 1);
    }

    /** Kills the source's node once its number has been read, and from then on has the hooks skew it. */
    private static String replay(Script script, int savedByThen) {
        script.runUntilSaved(savedByThen);
        assertThat(script.machineOf("source")).isNotSameAs(script.machineOf("reader"));
        assertThat(script.state().committedEpoch()).isZero();
        script.cluster.crash(script.machineOf("source"));
        script.cluster.lost = _ -> false;
        Hooks.skew = 1;
        return endingOf(script);
    }

    /** The reader goes too, once the survivors have committed, so that only its checkpoint knows what the source first did. */
    private static String replayAcrossAPartialCommit(Script script) {
        script.runUntilSaved(1);
        assertThat(script.reachesCallForCheckpoints()).isTrue();

        script.cluster.slandered.add(script.machineOf("source").node);
        Hooks.skew = 1;
        script.runUntil(() -> script.state().execution().carriedFrom() != 0);
        script.runUntil(() -> script.state().committedEpoch() > 0);
        script.restart(script.machineOf("reader"));
        return endingOf(script);
    }

    /** Has the source still grinding when the first checkpoints are called for. */
    private static Script slowly(Class<? extends Program> program, int shards, String... sizes) {
        long ms = Timeline.MS;
        return new Script(
                Workload.sized(program, sizes),
                new Conditions(
                        5, shards, new HostSettings(1, 1 << 30, Script.TUNING), ms, ms, ms, ms, Timeline.SECOND, 0, 0));
    }

    private static String endingOf(Script script) {
        var _ = script.finish();
        RunState last = script.state();
        return last.phase() + " "
                + last.results().stream().map(SavedResult::name).toList() + " " + last.error();
    }

    /** A source calls one reader at once if its number is right, and long afterwards another in any case. */
    public static final class Fickle implements Program {
        public interface Reader {
            void read(long number);
        }

        @Override
        public void wire(Wiring wiring) {
            Reader early = reader(wiring, "reader", "read-early");
            Reader late = reader(wiring, "teller", "told");
            Publisher own = wiring.publisher("own-late");
            wiring.create("source", Mirror.Job.class, () -> {
                        long number =
                                Idem.task(seed -> seed + Hooks.MARK - 1, 1L).get();
                        if (number == Hooks.MARK) {
                            early.read(1);
                        }
                        own.publish("own-late", number + " " + Mirror.grind());
                        late.read(number);
                    })
                    .run();
        }

        private static Reader reader(Wiring wiring, String name, String result) {
            Publisher results = wiring.publisher(result);
            return wiring.create(name, Reader.class, number -> results.publish(result, "" + number));
        }
    }

    /** As {@link Fickle}, but a wrong number keeps the source at work for ever. */
    public static final class Runaway implements Program {
        @Override
        public void wire(Wiring wiring) {
            Fickle.Reader early = Fickle.reader(wiring, "reader", "read-early");
            Publisher own = wiring.publisher("own-late");
            wiring.create("source", Mirror.Job.class, () -> {
                        long number = Mirror.fragileNumber();
                        if (number == Hooks.MARK) {
                            early.read(1);
                        }
                        own.publish("own-late", number + " " + Mirror.grind());
                        while (number != Hooks.MARK) {
                            var _ = Mirror.grind();
                        }
                    })
                    .run();
        }
    }

    /** A source calls a reader only if its number is right. A wrong number keeps another object at work for ever. */
    public static final class Forgetful implements Program {
        /** What the source does after a wrong number. */
        public enum Sequel {
            RESTS,
            HALTS,
            SERVES,
            STARTS_TASKS,
            COMPUTES
        }

        @Override
        public void wire(Wiring wiring) {
            Sequel sequel = Sequel.values()[new Sizes(wiring.input(), "sequel").get("sequel", 0, 0)];
            Fickle.Reader early = Fickle.reader(wiring, "reader", "read-early");
            Publisher own = wiring.publisher("own-late");
            wiring.create("neighbour", Mirror.Job.class, () -> {
                        own.publish("own-late", "" + Mirror.grind());
                        while (Mirror.fragileNumber() != Hooks.MARK) {
                            var _ = Mirror.grind();
                        }
                    })
                    .run();
            wiring.create("source", Fickle.Reader.class, round -> {
                        if (round == 0 && Mirror.fragileNumber() == Hooks.MARK) {
                            early.read(1);
                        } else {
                            goOn(sequel);
                        }
                    })
                    .read(0);
        }

        private static void goOn(Sequel sequel) {
            switch (sequel) {
                case RESTS -> {}
                case HALTS -> throw new IllegalStateException("a wrong number");
                case SERVES -> Idem.self(Fickle.Reader.class).read(Mirror.grind(SLOW_STEPS / 100) | 1);
                case STARTS_TASKS -> {
                    while (Mirror.fragileNumber() != Hooks.MARK) {
                        var _ = Mirror.grind();
                    }
                }
                case COMPUTES -> {
                    while (true) {
                        var _ = Mirror.grind();
                    }
                }
            }
        }
    }

    /** Only its children hear from a source whether its number is right. */
    public static final class Parent implements Program {
        public interface Child {
            Future<Long> echo(long number);
        }

        @Override
        public void wire(Wiring wiring) {
            Fickle.Reader early = Fickle.reader(wiring, "reader", "read-early");
            Publisher own = wiring.publisher("own-late");
            wiring.create("source", Mirror.Job.class, () -> {
                        long number = Mirror.fragileNumber();
                        for (int child = 0; child < 16 && number == Hooks.MARK; child++) {
                            var _ = Idem.spawn(Child.class, (Integer _) -> Future::of, child)
                                    .echo(1)
                                    .get();
                        }
                        early.read(1);
                        own.publish("own-late", number + " " + Mirror.grind());
                    })
                    .run();
        }
    }

    /** As {@link Parent}, but the children are spawned in any case, and are collected before the source publishes. */
    public static final class Forgetter implements Program {
        @Override
        public void wire(Wiring wiring) {
            Fickle.Reader early = Fickle.reader(wiring, "reader", "read-early");
            Publisher own = wiring.publisher("own-late");
            wiring.create("source", Mirror.Job.class, () -> {
                        long number = Mirror.fragileNumber();
                        for (int child = 0; child < 16; child++) {
                            spawn(number == Hooks.MARK);
                        }
                        early.read(1);
                        own.publish("own-late", number + " " + Mirror.grind(8 * SLOW_STEPS));
                    })
                    .run();
        }

        private static void spawn(boolean calls) {
            Fickle.Reader child = Idem.spawn(Fickle.Reader.class, (Integer _) -> _ -> {}, 0);
            if (calls) {
                child.read(1);
            }
        }
    }

    /** After long work, a source shows a reader the futures of its children's slow tasks. */
    public static final class LateParent implements Program {
        public interface Child {
            Future<Long> ponder();
        }

        public interface Reader {
            void read(List<Future<Long>> numbers);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher read = wiring.publisher("read-early");
            Reader reader =
                    wiring.create("reader", Reader.class, numbers -> read.publish("read-early", "" + sum(numbers)));
            Publisher own = wiring.publisher("own-late");
            wiring.create("source", Mirror.Job.class, () -> {
                        long ground = Mirror.grind();
                        List<Future<Long>> numbers = new ArrayList<>();
                        for (int child = 0; child < 8; child++) {
                            numbers.add(Idem.spawn(Child.class, (Integer _) -> LateParent::ponder, child)
                                    .ponder());
                        }
                        reader.read(numbers);
                        own.publish("own-late", ground + " " + sum(numbers) + " " + Mirror.grind(SLOW_STEPS / 4));
                    })
                    .run();
        }

        private static Future<Long> ponder() {
            return Idem.task((Integer steps) -> Mirror.grind(steps) == 0 ? 0L : Hooks.MARK, SLOW_STEPS / 100);
        }

        private static long sum(List<Future<Long>> numbers) {
            long sum = 0;
            for (Future<Long> number : numbers) {
                sum += number.get();
            }
            return sum;
        }
    }

    /** As {@link Fickle}, but the source publishes more than a shard keeps in memory. */
    public static final class Wordy implements Program {
        @Override
        public void wire(Wiring wiring) {
            Fickle.Reader early = Fickle.reader(wiring, "reader", "read-early");
            Publisher own = wiring.publisher("own-*");
            wiring.create("source", Mirror.Job.class, () -> {
                        long number = Mirror.fragileNumber();
                        if (number == Hooks.MARK) {
                            early.read(1);
                        }
                        own.publish("own-late", number + " " + Mirror.grind());
                        for (int page = 0; page < 6; page++) {
                            own.publish("own-page-" + page, new byte[1 << 20]);
                        }
                    })
                    .run();
        }
    }

    /** A source shows a reader a slow task's result. Its replay has the reader's answer, and publishes before that task ends. */
    public static final class Ponderer implements Program {
        public interface Reader {
            Future<Long> read(Future<Long> number);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher read = wiring.publisher("read-early");
            Reader reader = wiring.create("reader", Reader.class, number -> {
                read.publish("read-early", "" + number.get());
                return Future.of(Mirror.grind(SLOW_STEPS / 4));
            });
            Publisher own = wiring.publisher("own-late");
            wiring.create("source", Mirror.Job.class, () -> {
                        long number = Mirror.fragileNumber();
                        Future<Long> slow = Idem.task((Integer low) -> low + Mirror.grind(SLOW_STEPS), (int) number);
                        own.publish("own-late", number + " " + reader.read(slow).get());
                    })
                    .run();
        }
    }

    /** As {@link Ponderer}, but its first task is long enough that the second does not run in its caller's turn. */
    public static final class Dawdler implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher read = wiring.publisher("read-early");
            Ponderer.Reader reader = wiring.create("reader", Ponderer.Reader.class, number -> {
                read.publish("read-early", "" + number.get());
                return Future.of(Mirror.grind(SLOW_STEPS / 100));
            });
            Publisher own = wiring.publisher("own-late");
            wiring.create("source", Mirror.Job.class, () -> {
                        long number = LateParent.ponder().get();
                        Future<Long> slow =
                                Idem.task((Integer low) -> low + Mirror.grind(SLOW_STEPS / 4), (int) number);
                        own.publish("own-late", number + " " + reader.read(slow).get());
                    })
                    .run();
        }
    }

    /** A source keeps a task's result to itself for a while. */
    public static final class Secretive implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher read = wiring.publisher("read-early");
            Mirror.Reader reader = wiring.create(
                    "reader", Mirror.Reader.class, number -> read.publish("read-early", "" + number.get()));
            Publisher own = wiring.publisher("own-late");
            wiring.create("source", Mirror.Job.class, () -> {
                        // This one shows that tasks are brief, so the next runs in its caller's turn, and gets no cell.
                        var _ = Mirror.fragileNumber();
                        Future<Long> number = Idem.task(seed -> seed + Hooks.MARK - 1, 1L);
                        long mixed = number.get() + Mirror.grind(SLOW_STEPS / 2);
                        reader.read(number);
                        own.publish("own-late", mixed + " " + Mirror.grind());
                    })
                    .run();
        }
    }

    /** As {@link Secretive}, but the source publishes the result long before it shows it to the reader. */
    public static final class Boastful implements Program {
        @Override
        public void wire(Wiring wiring) {
            Publisher read = wiring.publisher("read-early");
            Mirror.Reader reader = wiring.create(
                    "reader", Mirror.Reader.class, number -> read.publish("read-early", "" + number.get()));
            Publisher own = wiring.publisher("own-*");
            wiring.create("source", Mirror.Job.class, () -> {
                        var _ = Mirror.fragileNumber();
                        Future<Long> number = Idem.task(seed -> seed + Hooks.MARK - 1, 1L);
                        own.publish("own-late", "" + number.get());
                        long ground = Mirror.grind();
                        reader.read(number);
                        own.publish("own-last", ground + " " + Mirror.grind());
                    })
                    .run();
        }
    }

    /** A source shows a reader the future of a call to itself, which it fills only if its number is right. */
    public static final class Defaulter implements Program {
        public interface Source {
            void run();

            Future<Long> fill(long number);

            Future<Long> finish(long number);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher read = wiring.publisher("read-early");
            Mirror.Reader reader = wiring.create(
                    "reader", Mirror.Reader.class, number -> read.publish("read-early", "" + number.get()));
            wiring.create("source", Source.class, new Debtor(reader, wiring.publisher("own-late")))
                    .run();
        }

        private record Debtor(Mirror.Reader reader, Publisher own) implements Source {
            @Override
            public void run() {
                long number = Mirror.fragileNumber();
                Source self = Idem.self(Source.class);
                reader.read(self.fill(number));
                var _ = self.finish(number);
            }

            @Override
            public Future<Long> fill(long number) {
                if (number != Hooks.MARK) {
                    own.publish("own-late", "defaulted");
                    var _ = Idem.self(Source.class).finish(0).get();
                }
                return Future.of(1L);
            }

            @Override
            public Future<Long> finish(long number) {
                own.publish("own-late", "" + Mirror.grind());
                return Future.of(number);
            }
        }
    }

    /** A source shows the result of a task to a reader, and long afterwards publishes it itself. */
    public static final class Mirror implements Program {
        public interface Job {
            void run();
        }

        public interface Reader {
            void read(Future<Long> number);
        }

        @Override
        public void wire(Wiring wiring) {
            Publisher read = wiring.publisher("read-early");
            Reader reader =
                    wiring.create("reader", Reader.class, number -> read.publish("read-early", "" + number.get()));
            Publisher own = wiring.publisher("own-*");
            wiring.create("source", Job.class, () -> {
                        Future<Long> number = Idem.task(seed -> seed + Hooks.MARK - 1, 1L);
                        reader.read(number);
                        own.publish("own-first", number.get() > 0 ? "x" : "y");
                        own.publish("own-late", number.get() + " " + grind());
                    })
                    .run();
        }

        /** Returns {@link Hooks#MARK}, unless it is skewed. */
        private static long fragileNumber() {
            return Idem.task(seed -> seed + Hooks.MARK - 1, 1L).get();
        }

        private static long grind() {
            return grind(SLOW_STEPS);
        }

        private static long grind(int steps) {
            long value = 1;
            for (int step = 0; step < steps; step++) {
                for (int i = 0; i < 2; i++) {
                    value = 31 * value + i;
                }
            }
            return value;
        }
    }
}
