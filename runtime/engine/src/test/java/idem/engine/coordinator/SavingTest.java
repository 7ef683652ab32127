package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.ReplayAgreement;
import idem.engine.protocol.Report;
import idem.engine.protocol.WithheldResults;
import idem.engine.run.ExecutionState;
import idem.engine.run.Phase;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.engine.wire.PacketKind;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavingTest {
    private static final BlobRef BLOB = new BlobRef("ab", 1, List.of(0));
    private static final List<SavedResult> RESULTS = List.of(new SavedResult("sum", BLOB));
    private static final Blobs UNUSED =
            (Blobs) Proxy.newProxyInstance(Blobs.class.getClassLoader(), new Class<?>[] {Blobs.class}, (_, _, _) -> {
                throw new AssertionError("nothing here is stored");
            });

    private final List<Direction> told = new ArrayList<>();
    private Coordinator coordinator = new Coordinator(new Listening(), UNUSED, this::apply, () -> 0);
    private final List<RunCommand> late = new ArrayList<>();
    private final Queue<Runnable> commits = new ArrayDeque<>();
    private final List<RunCommand> proposed = new ArrayList<>();
    private boolean givesUp;
    private boolean isSlow;
    private RunState state = RunState.submitted(BLOB, List.of(), 1);

    @BeforeEach
    void place() {
        moveTo(0);
    }

    @Test
    void theOwnerIsToldOnceItsResultsAreSaved() {
        publish(0, ExecutionState.FIRST_INCARNATION);
        assertThat(state.results()).isEqualTo(RESULTS);
        assertThat(told).containsExactly(new Direction.Saved(0, ExecutionState.FIRST_INCARNATION, "sum", 0));
    }

    @Test
    void soItIsIfTheProposalWasGivenUpOnAndTookEffectLater() {
        givesUp = true;
        publish(0, ExecutionState.FIRST_INCARNATION);
        assertThat(told).isEmpty();

        late.forEach(command -> state = state.apply(command));
        update();

        assertThat(told).containsExactly(new Direction.Saved(0, ExecutionState.FIRST_INCARNATION, "sum", 0));
    }

    @Test
    void aRepeatIsNotProposedWhileTheFirstIsOnItsWayNorOnceThatIsSaved() {
        isSlow = true;
        proposed.clear();
        for (int repeat = 0; repeat < 10; repeat++) {
            publish(0, ExecutionState.FIRST_INCARNATION);
            coordinator.receive(0, new Report.ChunksStored(0, 1, List.of(new BlobRef("cd", 1, List.of(0)))).toPacket());
        }
        assertThat(told).isEmpty();

        commitAll();
        publish(0, ExecutionState.FIRST_INCARNATION);

        assertThat(proposed).filteredOn(RunCommand.Save.class::isInstance).hasSize(1);
        assertThat(proposed).filteredOn(RunCommand.Keep.class::isInstance).hasSize(1);
        assertThat(told).isNotEmpty().containsOnly(new Direction.Saved(0, ExecutionState.FIRST_INCARNATION, "sum", 0));
    }

    @Test
    void aRepeatWithOtherBytesStillFailsTheRun() {
        publish(0, ExecutionState.FIRST_INCARNATION);

        publish(0, ExecutionState.FIRST_INCARNATION, List.of(new SavedResult("sum", new BlobRef("cd", 1, List.of(0)))));

        assertThat(state.error()).contains("other bytes than were saved");
    }

    @Test
    void onlySoManyResultsAwaitACommitAndTheOthersFollowWithoutARepeat() {
        int shards = 40;
        int each = 1024;
        state = RunState.submitted(BLOB, List.of(), shards);
        coordinator = new Coordinator(new Listening(), UNUSED, this::apply, () -> 0);
        List<RunCommand.Move> moves = IntStream.range(0, shards)
                .mapToObj(shard -> new RunCommand.Move(shard, 0, RunCommand.Cause.PLACEMENT))
                .toList();
        state = state.apply(new RunCommand.Reassign(state.execution().epoch(), moves));
        update();
        isSlow = true;
        proposed.clear();

        for (int shard = 0; shard < shards; shard++) {
            String folder = shard + "/";
            publish(
                    shard,
                    ExecutionState.FIRST_INCARNATION,
                    IntStream.range(0, each)
                            .mapToObj(n -> new SavedResult(folder + n, BLOB))
                            .toList());
        }
        assertThat(proposed).filteredOn(RunCommand.Save.class::isInstance).hasSize(SavesUnderWay.MOST_RESULTS / each);
        commitAll();

        assertThat(state.results()).hasSize(shards * each);
        assertThat(told).hasSize(shards);
    }

    /** It would drop them, and its successor may yet start from a checkpoint that it takes after that. */
    @Test
    void anOwnerThatIsFencedOffIsNotToldSo() {
        moveTo(1);
        publish(0, ExecutionState.FIRST_INCARNATION);
        assertThat(state.results()).isEmpty();
        assertThat(told).isEmpty();
    }

    /** A recovery knows the result, and has no copy. The proposal that would mend it may fail, as when the voters change. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOwnerKeepsAMissingResultUntilItsCopiesAreOnRecord(boolean isReplay) {
        state = state.adding(List.of(new SavedResult("sum", new BlobRef(BLOB.sha256(), BLOB.size(), List.of()))));
        if (isReplay) {
            moveTo(1);
            moveTo(0);
        }
        update();
        int incarnation = state.execution().shards().getFirst().owner().incarnation();

        givesUp = true;
        publish(0, incarnation);
        assertThat(told).isEmpty();

        givesUp = false;
        publish(0, incarnation);
        publish(0, incarnation);
        assertThat(state.results()).isEqualTo(RESULTS);
        assertThat(told).isNotEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewLeaderTakesAPublishersWordThatTheReplaysHadAgreedUnlessThereHasBeenAnother(boolean isReplayedAgain) {
        moveTo(1);
        moveTo(0);
        int agreed = state.execution().epoch();
        coordinator.receive(0, new Report.Agreed(new ReplayAgreement(agreed, List.of())).toPacket());
        publish(0, agreed);
        assertThat(told).containsExactly(new Direction.Saved(0, agreed, "sum", agreed));
        if (isReplayedAgain) {
            moveTo(0);
        }
        coordinator = new Coordinator(new Listening(), UNUSED, this::apply, () -> 0);
        update();

        coordinator.receive(0, new Report.AllAgreed(agreed).toPacket());
        publish(0, state.execution().epoch(), List.of(new SavedResult("next", BLOB)));

        assertThat(state.results()).hasSize(isReplayedAgain ? 1 : 2);
    }

    /** A confirmed run saves only as much of a report as its twin has claimed. */
    @Test
    void aReplaysResultsAreSavedThoughAnotherShardsReportIsSavedOnlyInPart() {
        state = RunState.submitted(BLOB, List.of(), 2);
        var first = new RunCommand.Move(0, 0, RunCommand.Cause.PLACEMENT);
        var second = new RunCommand.Move(1, 0, RunCommand.Cause.PLACEMENT);
        state = state.apply(new RunCommand.Reassign(1, List.of(first, second)))
                .apply(new RunCommand.Reassign(2, List.of(second)));
        coordinator = new Coordinator(
                new Listening(),
                UNUSED,
                command -> apply(
                        command instanceof RunCommand.Save save
                                ? new RunCommand.Save(
                                        save.shard(),
                                        save.incarnation(),
                                        save.results().subList(0, 1),
                                        List.of())
                                : command),
                () -> 0);
        update();
        publish(
                0,
                ExecutionState.FIRST_INCARNATION,
                List.of(new SavedResult("claimed", BLOB), new SavedResult("ahead", BLOB)));
        coordinator.receive(0, new Report.Agreed(new ReplayAgreement(3, List.of())).toPacket());

        publish(1, 3);

        assertThat(state.results()).map(SavedResult::name).containsExactly("claimed", "sum");
    }

    @Test
    void resultsOfAShardThatTheRunLacksAreIgnored() {
        publish(7, ExecutionState.FIRST_INCARNATION);
        assertThat(state.phase()).isEqualTo(Phase.RUNNING);
        assertThat(state.results()).isEmpty();
        assertThat(told).isEmpty();
    }

    @Test
    void aCommandThatDoesNotFitFailsItsRunAndNotTheVoters() {
        var empty = new RunCommand.Commit(state.execution().epoch(), List.of(), RunCommand.Verdict.MOVING, 0);
        assertThat(state.apply(empty).phase()).isEqualTo(Phase.FAILED);
    }

    @Test
    void aRunWithTooManyChunksFailsAndSaysWhy() {
        List<BlobRef> chunks = Collections.nCopies(ResultCommitter.MOST_CHUNKS + 1, BLOB);
        state = state.adding(List.of(SavedResult.of("large", "cd", chunks)));
        byte[] report = new Report.ChunksStored(0, ExecutionState.FIRST_INCARNATION, List.of(BLOB)).toPacket();
        update();

        coordinator.receive(0, report);
        assertThat(state.openChunks()).containsOnlyKeys(BLOB.sha256());
        update();
        coordinator.receive(0, report);

        assertThat(state.error()).contains("over 250,000 chunks");
    }

    private void moveTo(int node) {
        var move = new RunCommand.Move(0, node, RunCommand.Cause.PLACEMENT);
        state = state.apply(new RunCommand.Reassign(state.execution().epoch(), List.of(move)));
        update();
    }

    private void commitAll() {
        while (!commits.isEmpty()) {
            commits.remove().run();
        }
    }

    private void publish(int shard, int incarnation) {
        publish(shard, incarnation, RESULTS);
    }

    private void publish(int shard, int incarnation, List<SavedResult> results) {
        coordinator.receive(
                0,
                new Report.Published(
                                shard, incarnation, incarnation, 0, results, List.of(), Map.of(), WithheldResults.NONE)
                        .toPacket());
        update();
    }

    private void update() {
        coordinator.update(state, List.of(new Member(0, 0, 0, 1, true, false), new Member(1, 1, 1, 1, true, false)));
    }

    private CompletableFuture<?> apply(RunCommand command) {
        proposed.add(command);
        if (isSlow) {
            var committed = new CompletableFuture<Void>();
            commits.add(() -> {
                state = state.apply(command);
                update();
                committed.complete(null);
            });
            return committed;
        }
        if (givesUp) {
            late.add(command);
            return CompletableFuture.failedFuture(new TimeoutException());
        }
        state = state.apply(command);
        return CompletableFuture.completedFuture(null);
    }

    private final class Listening implements Network {
        @Override
        public void toHost(int node, byte[] packet) {
            Direction direction = Direction.CODEC.decode(PacketKind.body(packet));
            if (direction instanceof Direction.Saved
                    || (direction instanceof Direction.Withheld answer
                            && !answer.alreadySaved().isEmpty())) {
                told.add(direction);
            }
        }

        @Override
        public void toCoordinator(byte[] packet) {}
    }
}
