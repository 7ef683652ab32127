package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;
import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.RunStart;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.protocol.VoterId;
import idem.cluster.store.RetentionClass;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.engine.wire.RecordCodec;
import idem.testkit.simulation.Conditions;
import idem.testkit.simulation.Violation.Promise;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever the control group survives, saved results and an accepted run's program and input survive too. */
class DurabilityTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aBareMajorityOfTheVotersHasAllThatWasSavedUpToTheMomentOfTheLoss(long seed) {
        var scene = new Scene(Periods.on(2, 40), 12, seed);
        scene.await("ten results", 60, () -> scene.simulation.client.results.size() >= 10);

        List<Server> lost = new ArrayList<>(scene.spares());
        fullestFirst(scene, scene.voters()).limit(2).forEach(lost::add);
        lost.forEach(server -> destroy(scene.world, server));

        assertThat(blobs(scene)).allMatch(blob -> scene.world.copiesOf(blob.sha256()) > 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void aClusterThatLosesItsFullestMachinesWheneverItHasSettledKeepsEveryResult(long seed) {
        var scene = new Scene(Periods.on(2, 42), 12, seed);
        scene.awaitEnd();

        while (scene.world.servers.size() > 3) {
            int most = scene.world.servers.size() >= 5 ? 2 : 1;
            fullestFirst(scene, scene.world.servers)
                    .limit(most)
                    .toList()
                    .forEach(server -> destroy(scene.world, server));
            // The status is asked for all the time, so the next loss comes as early as it may.
            for (ClusterStatus now = status(scene);
                    !now.settled() && scene.world.servers.size() > 3
                            || now.live().size() > scene.world.servers.size();
                    now = status(scene)) {
                assertThat(scene.world.timeline.nowNs()).isLessThan(seconds(600));
            }
        }

        assertThat(scene.simulation.client.results)
                .hasSize(42)
                .allMatch(result -> scene.world.copiesOf(result.sha256()) > 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void copiesThatWereMadeForAbsentNodesGoAgainAndNoResultIsEverShortOfAny(long seed) {
        var scene = new Scene(Periods.on(2, 20), 9, seed);
        scene.finish();
        World world = scene.world;
        for (int fault = 0; fault < 8; fault++) {
            // Repair waits out the first 15 s.
            world.pause(fault % 3 == 0 ? world.leader() : world.dice.pick(world.servers), seconds(20));
            scene.simulation.holdsWithin(world.dice.upTo(seconds(40)), () -> {
                assertThat(scene.simulation.client.results).allMatch(result -> world.copiesOf(result.sha256()) >= 5);
                return false;
            });
        }

        scene.pass(21);
        scene.await(
                "the trimming",
                120,
                () -> blobs(scene).stream()
                        .allMatch(blob -> world.copiesOf(blob.sha256()) == 5
                                && blob.holders().size() == 5
                                && scene.voters().stream()
                                                .filter(voter -> voter.disk.hasDurable(blob.sha256()))
                                                .count()
                                        == 4));
        assertThat(world.coverage.of("trims")).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
    void aDrainThatIsAskedAgainWaitsForWhatWasSavedWhileAMachineThatStaysWasDown(long seed) {
        var scene = new Scene(Periods.on(2, 2_000), 3, seed);
        World world = scene.world;
        Server leaving = scene.followers().getFirst();
        Server absent = scene.followers().getLast();
        Client client = scene.simulation.client;
        scene.await("the command", 30, client.ask(new Request.Drain(leaving.address, true), Reply.Done.class)::isDone);
        scene.await("the drain", 120, client.ask(new Request.Drained(leaving.address), Reply.Done.class)::isDone);
        world.kill(absent, true);
        BooleanSupplier allAreLive =
                () -> world.history.ledger().roster().disks().stream().allMatch(NodeRecord::isLive);
        Scene.stepUntil(world, () -> !allAreLive.getAsBoolean());
        int before = client.results.size();
        Scene.stepUntil(world, () -> client.results.size() > before);
        world.boot(absent);
        Scene.stepUntil(world, allAreLive);
        List<SavedResult> saved = List.copyOf(client.results);

        Scene.stepUntil(world, client.ask(new Request.Drained(leaving.address), Reply.Done.class)::isDone);

        assertThat(saved.stream().flatMap(result -> result.chunks().stream()))
                .allMatch(blob -> world.others(List.of(leaving)).stream()
                        .allMatch(staying -> staying.disk.hasDurable(blob.sha256())));
    }

    @Test
    void everyResultOutlivesTheFounderOfAGroupThatHasOnlyJustGrown() {
        var scene = new Scene(Periods.on(2, 400), 1, 1);
        scene.finish();
        World world = scene.world;
        Server founder = world.leader();
        Stream.generate(world::addServer).limit(4).forEach(world::boot);
        while (scene.voters().size() < 5) {
            assertThat(world.timeline.nowNs()).isLessThan(seconds(600));
            world.timeline.step();
        }
        long term = scene.term();

        destroy(world, founder);

        scene.await("another leader", 60, () -> scene.term() > term);
        assertThat(blobs(scene))
                .as("the blobs that the group outlived")
                .allMatch(blob -> world.copiesOf(blob.sha256()) > 0);
    }

    /** Each loss comes at the very moment at which the group has made up for the last. */
    @ParameterizedTest
    @CsvSource({"3, false", "5, false", "3, true", "5, true"})
    void everyResultOutlivesVotersThatAreLostAsFastAsTheyAreReplaced(int voters, boolean comeBackEmpty) {
        var scene = new Scene(Periods.on(2, 400), voters, 1);
        scene.finish();
        World world = scene.world;
        requireACopyInEveryMajority(world);
        for (Server lost : scene.followers()) {
            List<VoterId> own = world.history.replicas().stream()
                    .filter(replica -> replica.address().equals(lost.address))
                    .toList();
            if (comeBackEmpty) {
                world.kill(lost, true);
                lost.disk = world.newDisk();
                world.boot(lost);
            } else {
                world.replace(lost);
            }
            Scene.stepUntil(world, () -> {
                List<VoterId> now = world.history.replicas();
                return now.size() >= voters && Collections.disjoint(own, now);
            });
        }
        scene.pass(20);

        assertThat(blobs(scene)).allMatch(blob -> world.copiesOf(blob.sha256()) > 0);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2})
    void votersThatAreAllDrainedInARunPassTheirResultsOnWithTheirReplicas(long seed) {
        var scene = new Scene(Periods.on(2, 400), 5, seed);
        World world = scene.world;
        List<Server> first = scene.voters();
        Stream.generate(world::addServer).limit(5).forEach(world::boot);
        scene.await("many results", 600, () -> scene.simulation.client.results.size() >= 100);
        requireACopyInEveryMajority(world);

        for (Server voter : first) {
            var _ = scene.simulation.client.ask(new Request.Drain(voter.address, true), Reply.Done.class);
        }

        scene.await("the new voters", 120, () -> Collections.disjoint(first, scene.voters()));
        scene.finish();
    }

    @Test
    void aSpareThatCannotKeepItsCopiesDoesNotHoldTheGroupBack() {
        var scene = new Scene(Periods.on(2, 20), 1, 1);
        scene.finish();
        World world = scene.world;
        Server faulty = world.addServer();
        faulty.disk.denying = true;
        world.boot(faulty);
        scene.pass(10);

        List<Server> sound = List.of(world.addServer(), world.addServer());
        sound.forEach(world::boot);

        scene.await("their replicas", 120, () -> scene.voters().containsAll(sound));
    }

    @Test
    void aRunGoesOnSavingThoughAVoterDiesAndBothAnotherAndTheSpareAreFull() {
        var scene = new Scene(Periods.on(2, 100), 6, 1);
        scene.spares().getFirst().disk.full = true;
        scene.followers().getFirst().disk.full = true;

        scene.world.kill(scene.followers().getLast(), false);
        scene.awaitEnd();

        assertThat(scene.simulation.client.results).hasSize(100);
    }

    /** As a fourth voter, the spare would leave too few with room. */
    @Test
    void threeVotersOfWhichOneIsFullGoOnSavingBesideAFullSpare() {
        var scene = new Scene(Periods.on(2, 200), 3, 1);
        scene.followers().getFirst().disk.full = true;
        scene.await("more results", 60, () -> scene.simulation.client.results.size() >= 20);
        Server spare = scene.world.addServer();
        spare.disk.full = true;

        scene.world.boot(spare);
        scene.awaitEnd();

        assertThat(scene.simulation.client.results).hasSize(200);
        assertThat(scene.voters()).doesNotContain(spare);
    }

    /** Either way the group needs both of the others, so the one with room is in every majority. */
    @Test
    void aDeadVoterIsDroppedBesideAFullOne() {
        var scene = new Scene(Periods.on(2, 100), 3, 1);
        scene.followers().getFirst().disk.full = true;
        scene.awaitEnd();
        Server dead = scene.followers().getLast();

        scene.world.kill(dead, false);

        scene.await("a pair, after an hour", 3600 + 120, () -> !scene.voters().contains(dead));
    }

    /** Is checked whenever a change of the voters ends. */
    private static void requireACopyInEveryMajority(World world) {
        world.history.observe(entry -> {
            if (entry.previous == null
                    || !entry.previous.configuration.isChanging()
                    || entry.configuration.isChanging()) {
                return;
            }
            List<VoterId> replicas = entry.configuration.replicas();
            List<ModelDisk> voting = world.servers.stream()
                    .map(server -> server.disk)
                    .filter(disk -> replicas.stream().map(VoterId::id).anyMatch(disk.replicas::containsKey))
                    .toList();
            for (BlobRef blob : entry.ledger.durableBlobs()) {
                if (voting.stream()
                                .filter(disk -> !disk.hasDurable(blob.sha256()))
                                .count()
                        > replicas.size() / 2) {
                    world.breach(Promise.P2).accept("a majority of " + replicas + " lacks " + blob);
                }
            }
        });
    }

    @Test
    void everyResultOutlivesAllTheVoters() {
        var scene = new Scene(Periods.on(2, 20), 12, 1);
        scene.finish();

        scene.voters().forEach(server -> destroy(scene.world, server));

        assertThat(blobs(scene)).allMatch(blob -> scene.world.copiesOf(blob.sha256()) > 0);
    }

    @Test
    void aResultWithNoCopyLeftIsCounted() {
        var scene = new Scene(Periods.on(2, 5), 5, 1);
        scene.finish();
        SavedResult result = scene.simulation.client.results.getFirst();
        assertThat(status(scene).copies().unreachable(1)).isZero();

        erase(scene.world.servers, result.sha256());
        scene.pass(10);

        assertThat(status(scene).copies().unreachable(1)).isOne();
    }

    @Test
    void aRunThatWaitsForItsInitialStateSaysSoAndFailsWhenThatIsGone() {
        var simulation =
                new ClusterSimulation(Periods.on(2, 20), Conditions.standard(6), ClusterConfig.USUAL_DIRECT_UP_TO, 1);
        World world = simulation.world;
        String pack = Sha256.of(world.layout.submission().packsAndOriginals().getFirst());
        List<Server> last = new ArrayList<>();
        world.history.observe(entry -> {
            if (entry.change instanceof Entry.Submit) {
                erase(world.servers, pack);
                last.addAll(world.others(world.history.replicas().stream()
                        .map(replica -> world.serverAt(replica.address()))
                        .toList()));
                world.kill(last.getFirst(), false);
            }
        });
        simulation.start();

        simulation.holdsWithin(seconds(45), () -> false);
        assertThat(run(simulation).blockedReason())
                .contains(
                        "waits for its program or initial state",
                        last.getFirst().address.toString());

        var _ = simulation.client.ask(new Request.Remove(last.getFirst().address), Reply.Done.class);
        simulation.holdsWithin(seconds(30), () -> run(simulation).phase() != Phase.RUNNING);
        assertThat(run(simulation).error()).contains("every copy of the state that the wiring made", "is lost");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void noClientHearsOfAResultBeforeItsHoldersHaveSyncedThatItIsSaved(long seed) {
        var simulation = new ClusterSimulation(
                Periods.on(2, 20), Conditions.standard(7), ClusterConfig.USUAL_DIRECT_UP_TO, seed);
        simulation.start();

        for (int checked = 0; checked < 20; simulation.world.timeline.step()) {
            assertThat(simulation.world.timeline.nowNs()).isLessThan(seconds(600));
            int counted = simulation.client.cluster().stream()
                    .flatMap(status -> status.runs().stream())
                    .mapToInt(RunStatus::results)
                    .sum();
            for (; checked < Math.max(counted, simulation.client.results.size()); checked++) {
                SavedResult result =
                        simulation.world.history.run().orElseThrow().results().get(checked);
                assertThat(simulation.world.servers)
                        .filteredOn(server -> server.disk.hasDurable(result.sha256()))
                        .hasSize(5)
                        .allMatch(server -> isConfirmedOn(server.disk, result));
            }
        }
    }

    @Test
    void aRestoredRunComputesAgainTheResultsOfWhichOnlyTheHashesAreLeft() {
        var earlier = new Scene(Periods.on(2, 20), 3, 1);
        earlier.finish();
        RunListing found = earlier.world
                .history
                .ledger()
                .runs()
                .getFirst()
                .listing()
                .withBlobs(blob -> new BlobRef(blob.sha256(), blob.size(), List.of()));
        var scene = new Scene(Periods.on(2, 20), 3, 1);

        var restored = scene.simulation.client.ask(new Request.Restore(found), Reply.Done.class);
        scene.await("the recovery", 10, restored::isDone);
        assertThat(status(scene).copies().unreachable(1)).isGreaterThan(10);
        scene.finish();

        assertThat(status(scene).copies().unreachable(1)).isZero();
        assertThat(scene.world.history.run().orElseThrow().results())
                .hasSize(20)
                .noneMatch(result -> result.isMissing());
    }

    @Test
    void aRunThatTheLedgerHasAsFinishedComputesAgainWhatARestoreTook() {
        var scene = new Scene(Periods.on(2, 5), 5, 1);
        RunStart inTheBackup = RunStart.of(scene.world.history.ledger().runs().getFirst());
        scene.finish();
        String gone = scene.simulation.client.results.getFirst().sha256();
        erase(scene.world.servers, gone);
        RunListing found = scene.world
                .history
                .ledger()
                .runs()
                .getFirst()
                .listing()
                .withBlobs(blob -> blob.sha256().equals(gone) ? new BlobRef(gone, blob.size(), List.of()) : blob);

        var restored = scene.simulation.client.ask(new Request.Restore(found, inTheBackup, false), Reply.Done.class);
        scene.await("the recovery", 10, restored::isDone);
        scene.pass(60);

        assertThat(status(scene).copies().unreachable(1))
                .as("the results without a copy")
                .isZero();
    }

    @Test
    void aRestoredRunFillsTheGapsBetweenTheResultsThatARecoveryFound() {
        var earlier = new Scene(Periods.on(2, 20), 3, 1);
        earlier.finish();
        RunListing all = earlier.world.history.ledger().runs().getFirst().listing();
        RunListing last =
                all.slice(15, 5).withoutStop().withBlobs(blob -> new BlobRef(blob.sha256(), blob.size(), List.of()));
        var scene = new Scene(Periods.on(2, 20), 3, 1);

        scene.await(
                "the recovery", 10, scene.simulation.client.ask(new Request.Restore(last), Reply.Done.class)::isDone);
        scene.cutPower();
        scene.world.servers.forEach(scene.world::boot);
        scene.awaitEnd();

        assertThat(status(scene).runs().getFirst())
                .extracting(RunStatus::error, RunStatus::phase, RunStatus::results)
                .containsExactly("", Phase.FINISHED, 20);
    }

    private static boolean isConfirmedOn(ModelDisk disk, SavedResult result) {
        return disk.index.readAll().records().stream()
                .map(RecordCodec.of(IndexUpdate.class)::decode)
                .flatMap(update -> update.listing().confirmed().stream())
                .anyMatch(confirmed -> confirmed.name().equals(result.name()));
    }

    private static RunStatus run(ClusterSimulation simulation) {
        return simulation.client.cluster().orElseThrow().runs().getFirst();
    }

    private static ClusterStatus status(Scene scene) {
        var status = scene.simulation.client.ask(new Request.Status(), Reply.Status.class);
        scene.await("the status", 60, status::isDone);
        return status.join().status();
    }

    private static List<BlobRef> blobs(Scene scene) {
        return scene.world.history.ledger().durableBlobs();
    }

    private static Stream<Server> fullestFirst(Scene scene, List<Server> servers) {
        List<BlobRef> blobs = blobs(scene);
        return servers.stream()
                .sorted(Comparator.comparingLong(server -> -blobs.stream()
                        .filter(blob -> server.disk.hasDurable(blob.sha256()))
                        .count()));
    }

    private static void erase(List<Server> servers, String sha256) {
        servers.forEach(server -> server.disk.blobs.remove(new ModelDisk.Copy(sha256, new RetentionClass.Durable())));
    }

    private static void destroy(World world, Server server) {
        world.kill(server, false);
        world.servers.remove(server);
    }
}
