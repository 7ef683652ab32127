package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static idem.testkit.cluster.Scene.stepUntil;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.consensus.CachedHardState;
import idem.cluster.consensus.ReconfigurationMarker;
import idem.cluster.consensus.RestartMarker;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.LedgerPosition;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.NotedProgress;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterConfiguration;
import idem.cluster.protocol.VoterId;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.ClusterConfig;
import idem.testkit.simulation.Conditions;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** States in which the control group forgot, or waited with a sound majority. Those that are marked still do. */
@Execution(ExecutionMode.CONCURRENT)
class OpenGroupBugsTest {
    private static final String SERVED = "the older state is served";
    private static final String COMMITTED = "an entry was committed within two minutes";

    @Test
    void twoOldDisksDoNotReviveTheThreeVotersThatAGroupOnceShrankTo() {
        Scene scene = idle(5);
        World world = scene.world;
        List<Server> returning = scene.followers().subList(0, 2);
        for (Server server : returning) {
            scene.remove(server);
            world.kill(server, true);
            server.disk = world.newDisk();
        }
        scene.pass(5);
        List<Server> stale = List.of(world.leader(), scene.followers().getFirst());
        List<ModelDisk> backups =
                stale.stream().map(server -> server.disk.copy()).toList();
        world.kill(scene.followers().getLast(), false);
        returning.forEach(world::boot);
        scene.await("their replicas", 200, () -> scene.voters().containsAll(returning));

        scene.cutPower();
        stale.getFirst().disk = backups.getFirst();
        stale.getLast().disk = backups.getLast();
        world.others(returning).forEach(world::boot);

        scene.pass(15);
    }

    @Test
    void oldDisksDoNotReviveThreeVotersThoughThePowerFailsJustAsAFourthComesIn() {
        Scene scene = idle(3);
        World world = scene.world;
        List<Server> founders = List.copyOf(world.servers);
        List<Server> stale = List.of(world.leader(), scene.followers().getFirst());
        List<ModelDisk> backups =
                stale.stream().map(server -> server.disk.copy()).toList();
        world.kill(scene.followers().getLast(), false);
        Server later = world.addServer();
        world.boot(later);
        stepUntil(world, () -> scene.voters().contains(later));

        scene.cutPower();
        stale.getFirst().disk = backups.getFirst();
        stale.getLast().disk = backups.getLast();
        founders.forEach(world::boot);

        scene.pass(15);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void norDoDisksThatWereCopiedJustBeforeTheFourthWasProposed(long seed) {
        var scene = new Scene(Periods.on(2, 2), 3, seed);
        scene.finish();
        World world = scene.world;
        List<Server> founders = List.copyOf(world.servers);
        List<Server> stale = List.of(world.leader(), scene.followers().getFirst());
        Server later = world.addServer();
        world.boot(later);
        stepUntil(world, () -> hasLogged(later, _ -> true));
        world.kill(scene.followers().getLast(), false);
        assertThat(stale).noneMatch(server -> hasLogged(server, VoterConfiguration::isChanging));
        List<ModelDisk> backups =
                stale.stream().map(server -> server.disk.copy()).toList();
        var grown = new AtomicBoolean();
        world.history.observe(entry -> grown.set(!entry.configuration.isChanging()
                && entry.configuration.replicas().size() == 4));
        stepUntil(world, grown::get);

        scene.cutPower();
        stale.getFirst().disk = backups.getFirst();
        stale.getLast().disk = backups.getLast();
        founders.forEach(world::boot);

        scene.pass(15);
        world.boot(later);
        assertCommits(scene);
    }

    /** The leader counts the acknowledgement when it wakes, though the disk that gave it has forgotten the entry. */
    @ParameterizedTest
    @ValueSource(ints = {2, 3, 4, 5})
    void aVoterMayBeRolledBackWhileItsAcknowledgementWaitsForAPausedLeader(int voters) {
        Scene scene = idle(voters);
        World world = scene.world;
        scene.pass(5);
        Server leader = world.leader();
        Server forgetful = scene.followers().getFirst();
        ModelDisk backup = forgetful.disk.copy();
        LogPosition before = logOf(forgetful);
        var _ = scene.simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        stepUntil(world, () -> before.isBefore(logOf(leader)));
        world.cut(List.of(leader), world.others(List.of(leader, forgetful)), seconds(40));
        stepUntil(world, () -> before.isBefore(logOf(forgetful)));
        world.pause(leader, seconds(20));
        long sentNs = world.timeline.nowNs() + seconds(0.02);
        stepUntil(world, () -> world.timeline.nowNs() >= sentNs);
        assertThat(world.history.end()).isEqualTo(before);

        world.kill(forgetful, false);
        forgetful.disk = backup;
        world.boot(forgetful);

        scene.pass(45);
        assertCommits(scene);
    }

    /** The machines hold just what they would if the power had failed when the backups were made. */
    @Test
    void votersThatAllGoBackWholeServeNoClientThatHasSeenTheLaterState() {
        Scene scene = idle(3);
        LedgerPosition seen = restoreEveryVoter(scene, 3, OpenGroupBugsTest::takeBackTheClustersFolder);

        assertRefusesWhoHasSeen(scene, seen);
    }

    @Test
    void norDoVotersOfWhichOnlyTheDataFoldersGoBack() {
        assertNoSecondHistoryIfOnlyTheDataGoesBack(3);
    }

    @Test
    void evenIfTheyStoppedJustAfterTheOnlyLaterCommit() {
        assertNoSecondHistoryIfOnlyTheDataGoesBack(0);
    }

    /** The simulator fails any second history. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void norDoVotersWhoseFoldersAllGoBackWhileSomeMachinesStayUp(int stayingUp) {
        Scene scene = idle(3);
        World world = scene.world;
        List<ModelDisk> backups =
                world.servers.stream().map(server -> server.disk.copy()).toList();
        assertCommits(scene);
        scene.pass(3);

        for (int i = 0; i < backups.size(); i++) {
            world.kill(world.servers.get(i), i < stayingUp);
            world.servers.get(i).disk = backups.get(i);
            takeBackTheClustersFolder(world.servers.get(i));
        }
        scene.pass(60);
        world.servers.forEach(world::boot);

        scene.pass(15);
    }

    private static void takeBackTheClustersFolder(Server server) {
        server.reconfigurationMarker = ReconfigurationMarker.NONE;
        server.progress = NotedProgress.NONE;
    }

    /** The simulator fails any second history. */
    private static void assertNoSecondHistoryIfOnlyTheDataGoesBack(int secondsAfterCommit) {
        Scene scene = idle(3);
        var _ = restoreEveryVoter(scene, secondsAfterCommit, _ -> {});

        scene.pass(15);
    }

    /** Returns what a client had seen. */
    private static LedgerPosition restoreEveryVoter(Scene scene, int secondsAfterCommit, Consumer<Server> besides) {
        World world = scene.world;
        List<ModelDisk> backups =
                world.servers.stream().map(server -> server.disk.copy()).toList();
        assertCommits(scene);
        scene.pass(secondsAfterCommit);
        LedgerPosition seen = LedgerPosition.of(world.history.ledger());

        scene.cutPower();
        for (int i = 0; i < backups.size(); i++) {
            world.servers.get(i).disk = backups.get(i);
            besides.accept(world.servers.get(i));
        }
        world.servers.forEach(world::boot);
        return seen;
    }

    @Test
    @OpenBug(name = "restored-cluster-serves-a-new-client", symptom = SERVED)
    void norDoTheyServeAClientThatHasSeenNothing() {
        Scene scene = idle(3);
        var _ = restoreEveryVoter(scene, 3, OpenGroupBugsTest::takeBackTheClustersFolder);

        assertThat(servesANewClient(scene)).as(SERVED).isFalse();
    }

    @Test
    @OpenBug(name = "restored-cluster-serves-a-new-client", symptom = SERVED)
    void norDoTwoMachinesOfAGroupThatHasGrownSince() {
        Scene scene = idle(3);
        var _ = startTheFoundersOfAGrownGroupWithTwoMachinesGoneBack(scene);

        assertThat(servesANewClient(scene)).as(SERVED).isFalse();
    }

    private static boolean servesANewClient(Scene scene) {
        var served = scene.simulation.client.ask(new Request.Since(List.of(), new Request.Status()), Reply.At.class);
        long untilNs = scene.world.timeline.nowNs() + seconds(100);
        stepUntil(scene.world, () -> served.isDone() || scene.world.timeline.nowNs() > untilNs);
        return served.isDone();
    }

    private static void assertRefusesWhoHasSeen(Scene scene, LedgerPosition seen) {
        Client client = scene.simulation.client;
        // That takes as long as the group needs for its election.
        var _ = servesANewClient(scene);

        var answer = client.ask(new Request.Since(List.of(seen), new Request.Status()), Reply.class);
        stepUntil(scene.world, answer::isDone);
        assertThat(answer.join()).isEqualTo(new Reply.Behind());
    }

    /** The three founders' machines hold just what they would if the group had never grown. */
    @Test
    void twoMachinesThatGoBackWholeServeNoClientThatHasSeenTheLaterState() {
        Scene scene = idle(3);
        var _ = startTheFoundersOfAGrownGroupWithTwoMachinesGoneBack(scene);

        assertRefusesWhoHasSeen(scene, LedgerPosition.of(scene.world.history.ledger()));
    }

    @Test
    void norDoTheyIfALaterVoterAsksThemForTheLeaderBeforeTheyHaveReopened() {
        Scene scene = idle(3);
        List<Server> later = startTheFoundersOfAGrownGroupWithTwoMachinesGoneBack(scene);
        scene.pass(0.3);

        later.forEach(scene.world::boot);

        assertCommits(scene);
    }

    /** Returns the later voters, which are down. */
    private static List<Server> startTheFoundersOfAGrownGroupWithTwoMachinesGoneBack(Scene scene) {
        World world = scene.world;
        List<Server> founders = List.copyOf(world.servers);
        List<Server> stale = List.of(world.leader(), scene.followers().getFirst());
        List<ModelDisk> backups =
                stale.stream().map(server -> server.disk.copy()).toList();
        world.kill(scene.followers().getLast(), false);
        List<Server> later = List.of(world.addServer(), world.addServer(), world.addServer());
        later.forEach(world::boot);
        scene.await("the later voters", 30, () -> scene.voters().containsAll(later));

        scene.cutPower();
        stale.getFirst().disk = backups.getFirst();
        stale.getLast().disk = backups.getLast();
        stale.forEach(OpenGroupBugsTest::takeBackTheClustersFolder);
        founders.forEach(world::boot);
        return later;
    }

    /** The replica that is being removed may not stand, and refuses the shorter log of the one that may. */
    @Test
    void aLeaderMayFallWhileOnlyAnOutgoingReplicaHasItsLastEntry() {
        Scene scene = idle(3);
        World world = scene.world;
        Server leader = world.leader();
        Server staying = scene.followers().getFirst();
        Server outgoing = scene.followers().getLast();
        var _ = scene.simulation.client.ask(new Request.Remove(outgoing.address), Reply.Done.class);
        stepUntil(world, () -> hasLogged(leader, VoterConfiguration::isChanging));
        world.cut(List.of(leader), List.of(staying), seconds(10));
        stepUntil(world, () -> hasLogged(outgoing, VoterConfiguration::isChanging));

        world.kill(leader, false);
        // By then all that the leader sent has landed, and no election has begun.
        long landedNs = world.timeline.nowNs() + seconds(1) / 5;
        stepUntil(world, () -> world.timeline.nowNs() >= landedNs);
        assertThat(logOf(staying)).isLessThan(logOf(outgoing));

        assertCommits(scene);
    }

    /** The fourth replica can't win without the one that has not heard of it, and refuses the shorter logs of the others. */
    @Test
    void aLeaderMayFallWhileOnlyANewReplicaHasItsLastEntry() {
        Scene scene = idle(3);
        World world = scene.world;
        List<Server> leader = List.of(world.leader());
        Server told = scene.followers().getFirst();
        Server untold = scene.followers().getLast();
        Server incoming = world.addServer();
        world.boot(incoming);
        stepUntil(world, () -> hasLogged(incoming, _ -> true));
        world.cut(leader, List.of(untold), seconds(10));
        stepUntil(world, () -> hasLogged(told, VoterConfiguration::isChanging));
        world.cut(leader, List.of(told), seconds(10));
        world.cut(List.of(told), leader, seconds(10));
        // An operator's request would first wait for a majority's logs of changes, and so never be proposed.
        var _ = scene.simulation.client.ask(new Request.Unanswered(List.of()), Reply.Done.class);
        stepUntil(world, () -> logOf(incoming).compareTo(logOf(told)) > 0);

        world.kill(leader.getFirst(), false);

        assertCommits(scene);
    }

    @Test
    @OpenBug(name = "a-majority-waits-for-one-dead-voter", symptom = COMMITTED)
    void fourOfFiveVotersGoOnAfterAPowerCut() {
        Scene scene = idle(5);
        List<Server> returning = scene.followers();

        scene.cutPower();
        returning.forEach(scene.world::boot);

        assertCommits(scene);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @OpenBug(name = "a-majority-waits-for-one-dead-voter", symptom = COMMITTED)
    void twoOfThreeGoOnAfterOneOfThemHasRebootedOrStoppedForAMinute(boolean rebooted) {
        Scene scene = idle(3);
        List<Server> followers = scene.followers();
        scene.world.kill(followers.getFirst(), false);
        scene.pass(30);

        scene.world.kill(followers.getLast(), !rebooted);
        scene.pass(rebooted ? 0 : 60);
        scene.world.boot(followers.getLast());

        assertCommits(scene);
    }

    @Test
    @OpenBug(name = "pair-bears-no-loss", symptom = COMMITTED)
    void aVoterThatWasDroppedAfterAnHourStandsInForOneThatDies() {
        Scene scene = idle(3);
        Server dropped = scene.followers().getFirst();
        Server dying = scene.followers().getLast();
        scene.world.kill(dropped, true);
        scene.await("a pair", 3600 + 120, () -> !scene.voters().contains(dropped));

        scene.world.kill(dying, false);
        scene.world.boot(dropped);

        assertCommits(scene);
    }

    /** The wait is the price of bearing two stale disks. */
    @Test
    void fourOfFiveVotersGoOnAfterAPowerCutOnceTheFifthIsGivenUp() {
        Scene scene = idle(5);
        Server dead = scene.world.leader();
        List<Server> returning = scene.followers();

        scene.cutPower();
        returning.forEach(scene.world::boot);

        assertGoesOnOnlyWithout(dead, returning, scene);
    }

    /** The four can't tell that the fifth has not been recovered without them. */
    @Test
    void soDoTheyAfterAMinutesStop() {
        Scene scene = idle(5);
        Server dead = scene.world.leader();
        List<Server> returning = scene.followers();

        scene.voters().forEach(voter -> scene.world.kill(voter, true));
        scene.pass(60);
        returning.forEach(scene.world::boot);

        assertGoesOnOnlyWithout(dead, returning, scene);
    }

    private static void assertGoesOnOnlyWithout(Server dead, List<Server> others, Scene scene) {
        var committed = scene.simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        scene.pass(30);
        assertThat(committed).isNotDone();

        for (Server voter : others) {
            var calls = new Calls(requireNonNull(voter.node).transport);
            var awaited = calls.send(voter.address, new Request.WhoIsAwaited(), Timeouts.ANSWER);
            stepUntil(scene.world, awaited::isDone);
            assertThat(awaited.join()).isEqualTo(new Reply.Awaited(List.of(dead.address)));
            var _ = calls.send(voter.address, new Request.GoOnWithout(List.of(dead.address)), Timeouts.ANSWER);
        }

        scene.await("a commit", 10, committed::isDone);
        assertThat(scene.world.history.ledger().roster().restored()).isTrue();
    }

    @Test
    void threeOfFiveVotersGoOnIfOneKeptRunningAndTwoRestarted() {
        Scene scene = idle(5);
        List<Server> followers = scene.followers();

        followers.forEach(voter -> scene.world.kill(voter, true));
        followers.subList(0, 2).forEach(scene.world::boot);

        assertCommits(scene);
    }

    /** By then the third may have been recovered without them. */
    @Test
    void votersThatStayedDownForTheirLeasesWaitForTheSilentOne() {
        Scene scene = idle(3);
        List<Server> voters = scene.voters();
        voters.forEach(voter -> scene.world.kill(voter, true));
        scene.pass(CachedHardState.LENGTH.toSeconds());

        voters.subList(0, 2).forEach(scene.world::boot);

        assertWaitsFor(voters.getLast(), scene);
    }

    /** A process that has only just started vouches for no other. */
    @Test
    void soDoesOneThatStayedDownBesideOneThatRestartedAtOnce() {
        Scene scene = idle(3);
        Server leader = scene.world.leader();
        List<Server> followers = scene.followers();
        scene.world.kill(followers.getFirst(), true);
        scene.pass(20);

        List.of(leader, followers.getLast()).forEach(voter -> scene.world.kill(voter, true));
        followers.forEach(scene.world::boot);

        assertWaitsFor(leader, scene);
    }

    /** No recovery is quicker than the pause. For all that the two can tell, the third has been through one. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesAMajorityThatWasPausedForAsLong(boolean withLeader) {
        Scene scene = idle(3);
        Server third = withLeader ? scene.followers().getFirst() : scene.world.leader();
        scene.world.others(List.of(third)).forEach(voter -> scene.world.pause(voter, seconds(16)));
        scene.world.kill(third, false);
        assertWaitsFor(third, scene);
    }

    @Test
    void orWhoseMachinesWereSuspended() {
        Scene scene = idle(3);
        Server third = scene.followers().getFirst();
        scene.world.kill(third, false);
        scene.world.others(List.of(third)).forEach(voter -> voter.suspendedMs += 16_000);
        assertWaitsFor(third, scene);
    }

    @Test
    void aMajorityGoesOnByItselfAfterAShorterPause() {
        Scene scene = idle(3);
        Server third = scene.followers().getFirst();
        scene.world.others(List.of(third)).forEach(voter -> scene.world.pause(voter, seconds(14)));
        scene.world.kill(third, false);
        assertCommits(scene);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 5})
    void allTheVotersGoOnAfterAPauseOfAnyLength(int voters) {
        Scene scene = idle(voters);
        scene.voters().forEach(voter -> scene.world.pause(voter, seconds(60)));
        scene.pass(1);
        assertCommits(scene);
    }

    private static void assertWaitsFor(Server silent, Scene scene) {
        var answered = scene.simulation.client.ask(new Request.Status(), Reply.Status.class);
        scene.pass(50);
        assertThat(answered).isNotDone();
        scene.world.boot(silent);
        assertCommits(scene);
    }

    @Test
    void aLoneVoterGoesOnAfterAPowerCutWithoutTheNodeThatItHadOnlyOfferedAReplica() {
        Scene scene = idle(1);
        World world = scene.world;
        Server founder = world.leader();
        world.boot(world.addServer());
        stepUntil(world, () -> founder.partner != null);
        scene.cutPower();

        world.boot(founder);

        assertCommits(scene);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void itDoesNotOnADiskFromThenOnceThePairHasFormed(long seed) {
        var scene = new Scene(Periods.on(2, 2), 1, seed);
        scene.finish();
        World world = scene.world;
        Server founder = world.leader();
        Server partner = world.addServer();
        world.boot(partner);
        stepUntil(world, () -> founder.partner != null);
        ModelDisk backup = founder.disk.copy();
        var paired = new AtomicBoolean();
        world.history.observe(entry -> paired.set(!entry.configuration.isChanging()
                && entry.configuration.replicas().size() == 2));
        stepUntil(world, paired::get);
        scene.cutPower();
        founder.disk = backup;

        world.boot(founder);

        assertWaitsFor(partner, scene);
    }

    @Test
    void fourOfFiveVotersGoOnIfTheirMachinesStayedUp() {
        Scene scene = idle(5);
        List<Server> returning = scene.followers();

        scene.voters().forEach(voter -> scene.world.kill(voter, true));
        returning.forEach(scene.world::boot);

        assertCommits(scene);
    }

    @Test
    void oneOfThreeVotersMayRestartJustAfterAnotherHasFallenSilent() {
        Scene scene = idle(3);
        Server restarted = scene.followers().getLast();
        scene.world.kill(scene.followers().getFirst(), false);
        scene.pass(10);

        scene.world.kill(restarted, true);
        scene.world.boot(restarted);

        assertCommits(scene);
    }

    @Test
    void aVoterRestartsByItsLeaseOnADiskFromBeforeTheLastElection() {
        Scene scene = idle(3);

        restartOnADiskFromBeforeAnElection(scene, _ -> {});

        assertCommits(scene);
    }

    /** That disk has followed the first leader further than this history did. */
    @Test
    void itDoesNotIfThatDiskIsOfAnotherHistory() {
        Scene scene = idle(3);

        restartOnADiskFromBeforeAnElection(
                scene,
                disk -> disk.watermark = new CommitWatermark(
                        disk.watermark.log(),
                        disk.watermark.nonce(),
                        disk.watermark.version() + 1000,
                        disk.watermark.recovered()));

        var committed = scene.simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        scene.pass(30);
        assertThat(committed).isNotDone();
    }

    private static void restartOnADiskFromBeforeAnElection(Scene scene, Consumer<ModelDisk> change) {
        World world = scene.world;
        Server restarted = scene.followers().getFirst();
        ModelDisk backup = restarted.disk.copy();
        long term = scene.term();
        world.pause(world.leader(), seconds(1000));
        scene.await("an election", 30, () -> scene.term() > term);
        scene.pass(5);

        world.kill(restarted, true);
        change.accept(backup);
        restarted.disk = backup;
        world.boot(restarted);
    }

    @Test
    void aNewClusterBearsALostDiskThoughTwoFoundersMissedItsFirstElection() {
        var simulation =
                new ClusterSimulation(Periods.on(2, 2), Conditions.standard(5), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        World world = simulation.world;
        Predicate<Server> stands =
                server -> server.disk.replicas.values().stream().anyMatch(replica -> replica.term() > 0);
        stepUntil(world, () -> world.servers.stream().anyMatch(stands));
        List<Server> late =
                world.servers.stream().filter(stands.negate()).limit(2).toList();
        List<Server> early = world.others(late);
        late.forEach(server -> world.kill(server, false));
        stepUntil(world, () -> early.stream().allMatch(server -> hasLogged(server, _ -> true)));

        early.forEach(server -> world.kill(server, false));
        early.getFirst().disk = world.newDisk();
        world.servers.forEach(world::boot);

        var committed = simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        assertThat(simulation.holdsWithin(seconds(120), committed::isDone))
                .as(COMMITTED)
                .isTrue();
    }

    /** The three that were wiped may have been all that held a run. */
    @Test
    void foundersThatAreFormattedAgainStillCountAsLost() {
        Scene scene = idle(5);
        World world = scene.world;
        List<VoterId> wiped = VoterId.founding(world.config).subList(0, 3);
        scene.cutPower();
        for (VoterId founder : wiped) {
            Server server = world.serverAt(founder.address());
            server.disk = world.newDisk();
            server.disk.replicas.put(founder.id(), ReplicaState.BLANK);
        }
        long term = scene.term();

        world.servers.forEach(world::boot);
        scene.pass(30);

        assertThat(scene.term()).isEqualTo(term);
    }

    @Test
    void soDoReplicasThatAreGoneFromDisksWhichKeptTheirMarks() {
        Scene scene = idle(5);
        scene.cutPower();
        scene.world.servers.subList(0, 3).forEach(server -> server.disk.replicas.clear());
        long term = scene.term();

        scene.world.servers.forEach(scene.world::boot);
        scene.pass(30);

        assertThat(scene.term()).isEqualTo(term);
    }

    @Test
    void oneOfTwoVotersMayMove() {
        Scene scene = idle(2);
        World world = scene.world;
        Server left = scene.followers().getFirst();
        Server taken = world.addServer();
        world.kill(left, false);
        taken.disk = left.disk;
        left.disk = world.newDisk();
        world.boot(taken);

        assertCommits(scene);
    }

    /** The only address in the cluster's folder is the one that it has left. */
    @Test
    void aFounderThatMovesFindsTheLeaderThroughItsReplica() {
        Scene scene = idle(1);
        World world = scene.world;
        Server left = world.leader();
        world.boot(world.addServer());
        scene.await("a pair", 30, () -> scene.voters().size() == 2);
        scene.pass(2);
        world.kill(left, false);
        Server taken = world.addServer();
        taken.disk = left.disk;
        left.disk = world.newDisk();

        world.boot(taken);

        scene.await("its replica", 60, () -> scene.voters().contains(taken));
        assertThat(holdsSoon(
                        scene,
                        () -> world.history.ledger().roster().at(taken.address).isPresent()))
                .as("it joined within two minutes")
                .isTrue();
    }

    @Test
    void oneOfTwoVotersMayMoveWhileTheOtherComesBackWithAnOldDisk() {
        Scene scene = idle(2);
        World world = scene.world;
        Server staying = world.servers.getFirst();
        Server left = world.servers.getLast();
        ModelDisk backup = staying.disk.copy();
        scene.restart(staying);
        scene.cutPower();
        staying.disk = backup;
        Server taken = world.addServer();
        taken.disk = left.disk;
        left.disk = world.newDisk();
        List.of(staying, taken).forEach(world::boot);

        assertCommits(scene);
    }

    @Test
    @OpenBug(name = "copy-keeps-the-seat-of-a-pair", symptom = COMMITTED)
    void oneOfTwoVotersMayTakeItsPlaceBackFromACopy() {
        Scene scene = idle(2);
        World world = scene.world;
        Server original = world.servers.getLast();
        world.kill(original, false);
        Server copy = world.addServer();
        copy.disk = original.disk.copy();
        world.boot(copy);
        scene.await("the copy's replica", 60, () -> scene.voters().contains(copy));

        world.kill(copy, false);
        world.boot(original);

        assertCommits(scene);
    }

    @Test
    @OpenBug(name = "copy-keeps-the-seat-of-a-pair", symptom = COMMITTED)
    void itMayDoSoThoughTheOtherHasRestartedAndTheCopyHadNotJoined() {
        Scene scene = idle(2);
        World world = scene.world;
        Server staying = world.servers.getFirst();
        Server original = world.servers.getLast();
        Server copy = replicaACopyOf(original, scene);

        scene.cutPower();
        world.others(List.of(copy)).forEach(world::boot);

        assertCommits(scene);
        scene.await("its replica", 60, () -> Set.copyOf(scene.voters()).equals(Set.of(staying, original)));
    }

    @Test
    void aCopyIsNotTurnedAwayWhileThePairNeedsItsReplica() {
        Scene scene = idle(2);
        World world = scene.world;
        Server original = world.servers.getLast();
        Server copy = replicaACopyOf(original, scene);

        world.boot(original);
        stepUntil(world, () -> !world.violations.isEmpty());

        assertThat(world.violations).singleElement().asString().contains(copy.address + " was turned away");
        assertThat(scene.voters()).doesNotContain(copy);
        world.violations.clear();
        world.kill(copy, true);
        assertCommits(scene);
    }

    @Test
    void aVoterThatHasJoinedSinceItLostItsReplicaIsNoStaleDisk() {
        Scene scene = idle(5);
        World world = scene.world;
        List<Server> wiped = scene.followers().subList(0, 3);
        Server first = wiped.getFirst();
        world.kill(first, false);
        first.disk = world.newDisk();
        world.boot(first);
        stepUntil(world, () -> !first.disk.watermark.equals(CommitWatermark.NONE));

        scene.cutPower();
        wiped.subList(1, 3).forEach(server -> server.disk = world.newDisk());
        world.servers.forEach(world::boot);

        assertCommits(scene);
    }

    @Test
    void aNodeJoinsThoughOnlyOthersReachTheLeader() {
        Scene scene = idle(5);
        World world = scene.world;
        Server joiner = world.addServer();
        world.cut(List.of(joiner), List.of(world.leader()), seconds(1000));
        world.boot(joiner);

        assertThat(holdsSoon(scene, () -> world.history.ledger().roster().lives() > 5))
                .as("it joined within two minutes")
                .isTrue();
    }

    @Test
    void aNodeForgetsTheGrowthOfAClusterThatHasBeenFoundedAgain() {
        Scene scene = idle(3);
        World world = scene.world;
        Server added = world.addServer();
        added.restartMarker =
                new RestartMarker(new ReconfigurationMarker(List.of(added.address), new LogPosition(99, 999)));
        world.boot(added);
        scene.await("its replica", 30, () -> scene.voters().contains(added));
        scene.pass(2);

        world.servers.forEach(server -> world.kill(server, true));
        world.servers.forEach(world::boot);

        assertCommits(scene);
    }

    /** Stops one of a pair, and returns as soon as the other has logged a replica for a copy of its folder. */
    private static Server replicaACopyOf(Server original, Scene scene) {
        World world = scene.world;
        world.kill(original, false);
        Server copy = world.addServer();
        copy.disk = original.disk.copy();
        world.boot(copy);
        stepUntil(
                world,
                () -> hasLogged(
                        world.servers.getFirst(),
                        configuration -> configuration.replicas().stream()
                                .anyMatch(replica -> replica.address().equals(copy.address))));
        return copy;
    }

    private static boolean hasLogged(Server server, Predicate<VoterConfiguration> configuration) {
        return server.disk.replicas.values().stream()
                .anyMatch(replica -> replica.last() != null && configuration.test(replica.last().configuration));
    }

    private static LogPosition logOf(Server server) {
        return server.disk.replicas.values().stream()
                .map(ReplicaState::log)
                .max(LogPosition::compareTo)
                .orElseThrow();
    }

    private static void assertCommits(Scene scene) {
        var committed = scene.simulation.client.ask(new Request.SkipRuns(0), Reply.Done.class);
        assertThat(holdsSoon(scene, committed::isDone)).as(COMMITTED).isTrue();
    }

    private static boolean holdsSoon(Scene scene, BooleanSupplier condition) {
        boolean held = scene.simulation.holdsWithin(seconds(120), condition);
        assertThat(scene.world.violations).isEmpty();
        return held;
    }

    private static Scene idle(int nodes) {
        var scene = new Scene(Periods.on(2, 2), nodes, 1);
        scene.finish();
        return scene;
    }
}
