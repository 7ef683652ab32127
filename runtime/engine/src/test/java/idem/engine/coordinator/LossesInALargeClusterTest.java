package idem.engine.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import idem.engine.checkpoint.NewLayers;
import idem.engine.partition.PlacementOrder;
import idem.engine.ports.BlobRef;
import idem.engine.ports.Blobs;
import idem.engine.ports.ClusterScale;
import idem.engine.ports.Member;
import idem.engine.ports.Network;
import idem.engine.protocol.Direction;
import idem.engine.protocol.ReplayAgreement;
import idem.engine.protocol.Report;
import idem.engine.protocol.WorkAtRisk;
import idem.engine.run.ExecutionState;
import idem.engine.run.Progress;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.wire.PacketKind;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A run with a dedicated hub on 500 nodes, whose reports have yet to get through to the leader. */
class LossesInALargeClusterTest {
    private static final int NODES = 500;
    private static final long FIRST_CALL_MS = 12_000;
    private static final Blobs UNUSED =
            (Blobs) Proxy.newProxyInstance(Blobs.class.getClassLoader(), new Class<?>[] {Blobs.class}, (_, _, _) -> {
                throw new AssertionError("nothing here is stored");
            });

    private final List<Member> members = new ArrayList<>(IntStream.range(0, NODES)
            .mapToObj(node -> new Member(node, node, node, 1, false, false))
            .toList());
    private final List<Integer> askedToFetch = new ArrayList<>();
    private final List<Direction.Borrowers> borrowers = new ArrayList<>();
    private List<Integer> spared = List.of();
    private long nowMs;
    private int notes;
    private int askedToMove;
    private final Map<Integer, Integer> targetsByShard = new TreeMap<>();
    private final Map<Integer, Integer> sinceByNode = new TreeMap<>();
    private boolean called;
    private int views;
    private RunState state = RunState.submitted(new BlobRef("ab", 1, List.of(0)), List.of(), NODES)
            .along(PlacementOrder.EMPTY.withDedicated(new int[] {0}));
    private Coordinator coordinator = elect();

    LossesInALargeClusterTest() {
        pass(100);
    }

    @Test
    void aLossJustAfterACallDoesNotWasteTheCheckpoints() {
        pass(FIRST_CALL_MS);
        assertThat(called).isTrue();
        int epoch = state.execution().epoch();

        loseOwnerOf(7);

        assertThat(state.execution().checkpointEpoch()).isEqualTo(epoch);
    }

    @Test
    void theFirstCallWaitsUntilTheNodesHaveCompiledTheProgram() {
        pass(FIRST_CALL_MS - 500);

        assertThat(called).isFalse();
    }

    @Test
    void soDoesTheFirstAfterAllTheNodesHaveRestarted() {
        pass(FIRST_CALL_MS - 1_000);
        members.replaceAll(old -> new Member(NODES + old.node(), old.node(), old.disk(), 1, false, false));

        pass(FIRST_CALL_MS - 500);
        assertThat(state.recoveries()).isOne();
        allAgree();
        pass(50);
        assertThat(called).isFalse();

        pass(1_000);
        assertThat(called).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, 6000", "3000, 3000", "9000, 1500"})
    void aNewLeaderGoesOnWithTheRestThatTheOldOneHadBegun(long restedMs, long restMs) {
        coordinator = elect();
        coordinator.update(state, members);
        coordinator.receive(
                state.ownerOf(7),
                status(state.execution().epoch(), false, 0, WorkAtRisk.NONE.withAge(restedMs * 1_000_000)));

        pass(restMs);
        assertThat(called).isFalse();

        pass(50);
        assertThat(called).isTrue();
    }

    @Test
    void aSeriesOfLossesCallsForNoCheckpointsWhileTheyAreReplayed() {
        loseOwnerOf(7);
        loseOwnerOf(8);
        pass(2_000);

        assertThat(state.recoveries()).isEqualTo(2);
        assertThat(called).isFalse();
    }

    @Test
    void anAlarmHasTheSuccessorFetchTheShardOnce() {
        Set<Integer> alarmed = Set.of(state.ownerOf(7));
        coordinator.alarmed(alarmed);
        coordinator.alarmed(alarmed);
        loseOwnerOf(7);

        assertThat(askedToFetch).contains(state.ownerOf(7)).doesNotHaveDuplicates();
    }

    @Test
    void aNodeThatIsBackFromACutGetsNoLostShardUntilItHasReconnected() {
        int back = state.ownerOf(7);
        loseOwnerOf(7);
        members.add(new Member(back, back, back, 1, false, false));
        pass(1_000);

        loseOwnerOf(100);
        assertThat(state.execution().nodes()).doesNotContain(back);

        pass(5_000);
        loseOwnerOf(200);
        assertThat(state.execution().nodes()).contains(back);
    }

    @Test
    void aHostIsRemindedOfALossOnlyOnceItsStatusCannotHaveCrossedTheView() {
        byte[] stale = status(false, 0);
        loseOwnerOf(7);
        int announced = views;

        coordinator.receive(state.ownerOf(100), stale);
        assertThat(views).isEqualTo(announced);

        pass(1_000);
        coordinator.receive(state.ownerOf(100), stale);
        assertThat(views).isEqualTo(announced + 1);
    }

    @Test
    void hostsThatHaveAllRestartedAreSentOneLargeViewWhichEachCanUse() {
        members.replaceAll(old -> new Member(NODES + old.node(), old.node(), old.disk(), 1, false, false));
        Member late = members.removeLast();
        coordinator = elect();
        pass(50);
        sinceByNode.clear();

        members.forEach(member -> coordinator.receive(member.node(), status(0, false, 0, WorkAtRisk.NONE)));
        assertThat(sinceByNode).isEmpty();

        members.add(late);
        pass(100);
        assertThat(state.recoveries()).isOne();
        assertThat(sinceByNode).hasSize(NODES);
        assertThat(sinceByNode.values()).containsOnly(0);
    }

    @Test
    void theShardsOfANodeThatAwaitsItsVerdictGoWithALostOnes() {
        int alarmed = state.ownerOf(8);
        int epoch = state.execution().epoch();
        coordinator.alarmed(Set.of(alarmed));
        pass(100);
        assertThat(state.execution().nodes()).contains(alarmed);

        loseOwnerOf(7);

        assertThat(state.execution().nodes()).doesNotContain(alarmed);
        assertThat(state.execution().epoch()).isEqualTo(epoch + 1);
        assertThat(spared).contains(alarmed);
    }

    @Test
    void aCallWaitsForAVerdictButNotForEver() {
        pass(FIRST_CALL_MS - 1_000);
        coordinator.alarmed(Set.of(state.ownerOf(7)));

        pass(2_500);
        assertThat(called).isFalse();

        pass(1_000);
        assertThat(called).isTrue();
    }

    @Test
    void soItDoesForTheVerdictOnAnAccusedOwnerWhichKeepsItsShardsUntilThen() {
        pass(FIRST_CALL_MS - 1_000);
        int accused = state.ownerOf(100);
        coordinator.accused(Set.of(accused));

        pass(2_500);
        assertThat(called).isFalse();

        pass(1_000);
        assertThat(called).isTrue();
        assertThat(state.ownerOf(100)).isEqualTo(accused);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andForTheReplaysButNotForEver(boolean theyAgree) {
        pass(FIRST_CALL_MS - 4_000);
        loseOwnerOf(7);
        pass(5_000);
        assertThat(called).isFalse();

        if (theyAgree) {
            allAgree();
        }
        pass(theyAgree ? 50 : 1_600);
        assertThat(called).isTrue();
    }

    @Test
    void aRunThatIsAllottedFewNodesStillGathersItsRecoveries() {
        members.subList(80, NODES).clear();
        pass(500);
        int alarmed = state.ownerOf(8);
        coordinator.alarmed(Set.of(alarmed));
        pass(100);
        assertThat(state.execution().nodes()).contains(alarmed);

        loseOwnerOf(7);

        assertThat(state.execution().nodes()).doesNotContain(alarmed);
    }

    @Test
    void noRoundOfMovesBeginsJustBeforeACall() {
        // Searches are seconds apart. After this long without an update, one is overdue.
        nowMs += FIRST_CALL_MS - 1_000;
        int node = state.ownerOf(100);
        members.set(node, new Member(node, node, node, 1, false, true));

        pass(1_000);

        assertThat(askedToMove).isZero();
        assertThat(called).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norOnceEveryHostIsIdleUnlessADrainIsOverdue(boolean isOverdue) {
        List<NewLayers> layers = Collections.nCopies(NODES, new NewLayers(List.of(), 0));
        state = state.apply(new RunCommand.Commit(state.execution().epoch(), layers, RunCommand.Verdict.MOVING, 0));
        pass(50);
        int node = state.ownerOf(100);
        members.set(node, new Member(node, node, node, 1, false, true));
        pass(isOverdue ? 50 : 0);
        nowMs += 3_000;
        byte[] idle = status(state.execution().epoch(), true, false, 0, WorkAtRisk.NONE);
        members.forEach(member -> coordinator.receive(member.node(), idle));

        pass(1_000);

        assertThat(askedToMove > 0).isEqualTo(isOverdue);
        assertThat(called).isTrue();
    }

    @Test
    void aDrainWaitsForTheReplaysButNotForEver() {
        loseOwnerOf(7);
        members.replaceAll(old -> old.node() == state.ownerOf(100)
                ? new Member(old.node(), old.node(), old.disk(), 1, false, true)
                : old);

        pass(2_500);
        assertThat(askedToMove).isZero();

        pass(3_000);
        assertThat(askedToMove).isPositive();
    }

    @Test
    void lendersGetANewListOnlyOnceMuchOfTheirsIsWrong() {
        int lender = state.ownerOf(400);
        coordinator.receive(lender, status(true, Direction.Borrowers.NONE.digest()));
        int known = borrowers.getFirst().digest();

        loseOwnerOf(7);
        coordinator.receive(lender, status(true, known));
        assertThat(borrowers).hasSize(1);

        members.removeIf(member -> member.node() % 10 == (lender + 1) % 10);
        pass(100);
        coordinator.receive(lender, status(true, known));
        assertThat(borrowers).hasSize(2);
    }

    @Test
    void slowNodesAreNotedTogether() {
        for (int node = 100; node < 110; node++) {
            members.set(node, new Member(node, node, node, 1, false, false, 0, true));
            pass(300);
        }
        pass(3_000);

        assertThat(state.trace().setbacks()).hasSize(10);
        assertThat(notes).isLessThanOrEqualTo(4);
    }

    @Test
    void shardsThatAreSealedOneAfterAnotherChangeOwnersTogether() {
        var handovers = new Handovers(new Listening());
        ExecutionState execution = state.execution();
        Set<Integer> able = Set.of(1, 2);
        handovers.begin(
                List.of(
                        new RunCommand.Move(7, 1, RunCommand.Cause.PLACEMENT),
                        new RunCommand.Move(8, 2, RunCommand.Cause.PLACEMENT)),
                execution,
                0);
        handovers.hear(1, new Report.Prefetched(7), 0);
        handovers.hear(2, new Report.Prefetched(8), 0);
        assertThat(handovers.seal(false, 0)).isTrue();
        int incarnation = ExecutionState.FIRST_INCARNATION;

        handovers.hear(1, new Report.Handover(7, incarnation, Report.Handover.Step.HELD), NODES, 0);
        assertThat(handovers.finish(execution, able, 200_000_000)).isEmpty();

        handovers.hear(2, new Report.Handover(8, incarnation, Report.Handover.Step.HELD), NODES, 200_000_000);
        assertThat(handovers.finish(execution, able, 200_000_000)).hasSize(2);
    }

    @Test
    void aRecoveryTakesAlongTheShardsThatHaveStoppedForAHandover() {
        IntStream.of(state.ownerOf(100), state.ownerOf(200))
                .forEach(node -> members.set(node, new Member(node, node, node, 1, false, true)));
        pass(2_000);
        targetsByShard.forEach((shard, node) -> coordinator.receive(node, new Report.Prefetched(shard).toPacket()));
        var held = new Report.Handover(100, ExecutionState.FIRST_INCARNATION, Report.Handover.Step.HELD);
        coordinator.receive(Objects.requireNonNull(targetsByShard.get(100)), held.toPacket());
        int epoch = state.execution().epoch();

        members.removeIf(member -> member.node() == state.ownerOf(7));
        pass(50);

        assertThat(state.execution().epoch()).isEqualTo(epoch + 1);
        assertThat(List.of(100, 200))
                .allSatisfy(shard -> assertThat(state.ownerOf(shard)).isEqualTo(targetsByShard.get(shard)))
                .filteredOn(
                        shard -> state.execution().shards().get(shard).owner().wasHandedOver())
                .containsExactly(100);
    }

    @Test
    void aShardThatIsTooLargeToHandOverWaitsForACommitButNotForEver() {
        int node = state.ownerOf(100);
        members.set(node, new Member(node, node, node, 1, false, true));
        pass(2_000);
        assertThat(askedToMove).isPositive();
        IntStream.range(0, NODES)
                .filter(shard -> state.ownerOf(shard) == node)
                .mapToObj(shard ->
                        new Report.Handover(shard, ExecutionState.FIRST_INCARNATION, Report.Handover.Step.TOO_LARGE))
                .forEach(report -> coordinator.receive(node, report.toPacket()));

        pass(4_000);
        assertThat(state.execution().nodes()).contains(node);

        pass(4_000);
        assertThat(state.execution().nodes()).doesNotContain(node);
    }

    private void allAgree() {
        var agreement = new ReplayAgreement(state.execution().epoch(), List.of());
        members.forEach(member -> coordinator.receive(member.node(), new Report.Agreed(agreement).toPacket()));
    }

    private Coordinator elect() {
        var elected = new Coordinator(new Listening(), UNUSED, this::apply, () -> nowMs * 1_000_000);
        elected.setScale(ClusterScale.LARGE);
        return elected;
    }

    private byte[] status(boolean canLend, int borrowersDigest) {
        return status(state.execution().epoch(), canLend, borrowersDigest, WorkAtRisk.NONE);
    }

    private static byte[] status(int epoch, boolean canLend, int borrowersDigest, WorkAtRisk exposure) {
        return status(epoch, false, canLend, borrowersDigest, exposure);
    }

    private static byte[] status(int epoch, boolean idle, boolean canLend, int borrowersDigest, WorkAtRisk exposure) {
        return new Report.Status(
                        epoch,
                        false,
                        idle,
                        false,
                        false,
                        true,
                        0,
                        List.of(),
                        Progress.NONE,
                        exposure,
                        List.of(),
                        canLend,
                        borrowersDigest,
                        ReplayAgreement.NONE,
                        List.of())
                .toPacket();
    }

    private void loseOwnerOf(int shard) {
        members.removeIf(member -> member.node() == state.ownerOf(shard));
        pass(500);
    }

    private void pass(long ms) {
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs += 50) {
            coordinator.update(state, List.copyOf(members));
        }
    }

    private CompletableFuture<?> apply(RunCommand command) {
        notes += command instanceof RunCommand.Note ? 1 : 0;
        state = state.apply(command);
        return CompletableFuture.completedFuture(null);
    }

    private final class Listening implements Network {
        @Override
        public void toHost(int node, byte[] packet) {
            switch (Direction.CODEC.decode(PacketKind.body(packet))) {
                case Direction.View view -> {
                    views++;
                    sinceByNode.put(node, view.since());
                    spared = view.spared();
                    called |= view.standing().checkpointWanted();
                }
                case Direction.Prefetch _ -> askedToFetch.add(node);
                case Direction.Borrowers named -> borrowers.add(named);
                case Direction.Successors named -> {
                    askedToMove++;
                    named.successions().forEach(each -> targetsByShard.put(each.shard(), each.node()));
                }
                default -> {}
            }
        }

        @Override
        public void toCoordinator(byte[] packet) {}
    }
}
