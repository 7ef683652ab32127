package idem.testkit.cluster;

import static idem.testkit.cluster.Scene.seconds;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.testkit.simulation.Campaign;
import idem.testkit.simulation.Subject;
import idem.testkit.simulation.Verdict;
import idem.testkit.simulation.Workload;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The schedules that show old bugs. Each returns what went wrong, or nothing, and may run in a patched copy of Idem. */
public final class OldBugs {
    private static final int MOST_SEEDS = 400;
    private static final int SEEDS_AT_ONCE = 4;

    private OldBugs() {}

    /** Tries random schedules until one breaks a promise. */
    public static Optional<String> search() {
        Subject subject = Workload.example("tally").subject();
        for (long seed = 0; seed < MOST_SEEDS; seed += SEEDS_AT_ONCE) {
            Campaign campaign =
                    Campaign.run(each -> ClusterSimulation.run(subject, 0, each), seed, SEEDS_AT_ONCE, SEEDS_AT_ONCE);
            if (!campaign.failures().isEmpty()) {
                Verdict first = campaign.failures().getFirst();
                return Optional.of("seed " + first.seed() + ": " + first.violations());
            }
        }
        return Optional.empty();
    }

    /** The client still reaches each of them, and asks for the status once a second. */
    public static Optional<String> leadersThatAreCutOffFromTheOtherNodes() {
        return play(new Scene(Periods.on(5, 3000), 5, 1), scene -> {
            for (int turn = 0; turn < 20; turn++) {
                scene.world.partition(List.of(scene.world.leader()), Scene.seconds(3));
                scene.pass(6.05);
            }
        });
    }

    public static Optional<String> drainAfterAHolderLostItsCopies() {
        return play(new Scene(Periods.on(3, 300), 3, 1), scene -> {
            scene.finish();
            World world = scene.world;
            Server drained = scene.followers().getFirst();
            List<String> blobs = scene.simulation.client.results.stream()
                    .map(result -> result.sha256())
                    .filter(drained.disk::hasDurable)
                    .toList();
            Server robbed = scene.followers().getLast();
            robbed.delayNs = seconds(0.1);
            robbed.disk.blobs.clear();
            drain(scene, drained, 60);
            if (blobs.stream().anyMatch(blob -> world.copiesOf(blob) < 3)) {
                throw new AssertionError("the drain ended with one copy on the nodes that stay");
            }
        });
    }

    public static Optional<String> drainWithASlowLog() {
        return play(new Scene(Periods.on(4, 600), 5, 1), scene -> {
            scene.finish();
            Server fullest =
                    Collections.max(scene.world.servers, Comparator.comparing(server -> server.disk.blobs.size()));
            scene.world.servers.forEach(server -> server.logDelayNs = seconds(0.6));
            scene.simulation.client.ask(new Request.Drain(fullest.address, true), Reply.Done.class);
            scene.await(
                    "the copies",
                    10,
                    () -> scene.simulation.client.results.stream()
                            .map(result -> result.sha256())
                            .allMatch(blob -> !fullest.disk.hasDurable(blob) || scene.world.copiesOf(blob) == 5));
        });
    }

    public static Optional<String> repairFromSlowHolders() {
        return play(new Scene(Periods.on(3, 32, 60_000), 3, 1), scene -> {
            scene.finish();
            Server emptied = scene.followers().getFirst();
            scene.world.others(List.of(emptied)).forEach(holder -> holder.delayNs = seconds(0.3));
            emptied.disk.blobs.clear();
            scene.await("the first copies", 30, () -> emptied.disk.blobs.size() >= 8);
        });
    }

    /** One node calls all others in turn, and has lost the links to half of its neighbours. */
    public static Optional<String> callsAcrossBrokenLinks() {
        return callsAcrossBrokenLinks(36, 10);
    }

    static Optional<String> callsAcrossBrokenLinks(int nodes, double mostSeconds) {
        return play(new Scene(Periods.on(2, 2), nodes, 0, 1), scene -> {
            scene.finish();
            World world = scene.world;
            Server caller = scene.spares().getFirst();
            List<Address> neighbours = caller.node.transport.grid().neighboursOf(caller.address);
            world.cut(
                    List.of(caller),
                    neighbours.subList(0, neighbours.size() / 2).stream()
                            .map(world::serverAt)
                            .toList(),
                    seconds(600));
            CompletableFuture<?> chain = CompletableFuture.completedFuture(null);
            for (Server callee : world.others(List.of(caller))) {
                chain = chain.thenCompose(_ -> callUntilAnswered(caller, callee));
            }
            scene.await("the last answer", mostSeconds, chain::isDone);
        });
    }

    public static Optional<String> soleSpareThatKeepsDying() {
        return play(new Scene(Periods.on(2, 2), 6, 1), scene -> {
            Server spare = scene.spares().getFirst();
            long term = scene.term();
            scene.world.kill(scene.followers().getFirst(), true);
            spare.logDelayNs = seconds(0.3);
            for (long endNs = scene.world.timeline.nowNs() + seconds(150); scene.world.timeline.nowNs() < endNs; ) {
                Set<String> known = Set.copyOf(spare.disk.replicas.keySet());
                if (scene.simulation.holdsWithin(seconds(1), () -> !known.containsAll(spare.disk.replicas.keySet()))) {
                    scene.pass(0.1);
                    scene.world.kill(spare, true);
                    scene.world.boot(spare);
                }
            }
            if (scene.term() - term > 4) {
                throw new AssertionError("the spare cost " + (scene.term() - term) + " leaders their terms");
            }
        });
    }

    static CompletableFuture<Reply> callUntilAnswered(Server caller, Server callee) {
        return new Calls(caller.node.transport)
                .send(callee.address, new Request.Locate(""), Duration.ofSeconds(30))
                .exceptionallyCompose(_ -> caller.node
                        .core
                        .pause(Duration.ofMillis(50))
                        .thenCompose(_ -> callUntilAnswered(caller, callee)));
    }

    private static void drain(Scene scene, Server server, double mostSeconds) {
        Client client = scene.simulation.client;
        CompletableFuture<?> drained = client.ask(new Request.Drain(server.address, true), Reply.Done.class)
                .thenCompose(_ -> client.ask(new Request.Drained(server.address), Reply.Done.class));
        scene.await("the end of the drain", mostSeconds, drained::isDone);
    }

    private static Optional<String> play(Scene scene, Consumer<Scene> script) {
        try {
            script.accept(scene);
            return Optional.empty();
        } catch (AssertionError broken) {
            return Optional.of(broken.getMessage());
        }
    }
}
