package idem.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.overlay.Grid;
import idem.cluster.transport.Ends.End;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The places are those drawn in {@link Grid}. */
@Execution(ExecutionMode.CONCURRENT)
class RoutingTest {
    private static final byte[] PING = {1, 2, 3};

    @Test
    void framesCrossTheGridWholeAndInOrderAndOnlyNeighboursConnect() throws Exception {
        try (Mesh mesh = new Mesh(16, true)) {
            Random random = new Random(1);
            List<byte[]> bodies = new ArrayList<>();
            for (int i = 0; i < 2_000; i++) {
                bodies.add(new byte[i % 500 == 499 ? 1 << 20 : random.nextInt(1 << random.nextInt(12))]);
                random.nextBytes(bodies.getLast());
                mesh.node(3).send(mesh.node(6), i, bodies.getLast());
            }
            for (int i = 0; i < bodies.size(); i++) {
                Ends.Heard heard = mesh.node(6).next();
                Peer sender = mesh.node(3).transport().self();
                assertThat(heard.from())
                        .isEqualTo(new Peer(sender.address(), sender.life(), Principal.ROUTED_BY_SERVERS));
                assertThat(heard.label().fromNode()).isEqualTo(i);
                assertThat(heard.body()).isEqualTo(bodies.get(i));
            }
            assertThat(mesh.total("net.framesForwarded")).isGreaterThanOrEqualTo(bodies.size());
            assertThat(mesh.total("net.writes")).isLessThan(bodies.size());

            mesh.exchange(mesh.all());
            // Two nodes that dial each other at once have two connections.
            mesh.all()
                    .forEach(place -> assertThat(
                                    mesh.node(place).transport().counters().get("net.connections"))
                            .isBetween(6L, 12L));
        }
    }

    @Test
    void whenACornerFallsSilentOnlyThePairsThatUsedItAreResetAndAtBothEnds() throws Exception {
        try (Mesh mesh = new Mesh(16, true)) {
            mesh.cutOff(mesh.cornerOf(3, 6));
            mesh.node(3).send(mesh.node(6), 1, PING);
            mesh.node(3).send(mesh.node(10), 1, PING);
            assertThat(Ends.await(mesh.node(3).resets())).isEqualTo(mesh.node(6).address());
            assertThat(Ends.await(mesh.node(6).resets())).isEqualTo(mesh.node(3).address());
            mesh.node(3).send(mesh.node(6), 2, PING);
            assertThat(mesh.node(6).next().label().fromNode()).isEqualTo(2);
            assertThat(mesh.node(10).resets()).isEmpty();
        }
    }

    @Test
    void aWarningFromOneNeighbourMovesTheWholeLinesPathsOffASilentCorner() throws Exception {
        try (Mesh mesh = new Mesh(9, true)) {
            int corner = mesh.cornerOf(3, 6);
            Address silent = mesh.node(corner).address();
            mesh.cutOff(corner);
            // Nothing is sent, so no silence of its own could make the sender search.
            mesh.node(corner == 2 ? 5 : 1).transport().warnOf(silent);
            Mesh.await(() ->
                    !mesh.node(3).transport().firstHop(mesh.node(6).address()).equals(silent));

            mesh.node(3).send(mesh.node(6), 1, PING);
            assertThat(mesh.node(6).next().label().fromNode()).isEqualTo(1);
        }
    }

    /** TCP acknowledges nothing more once a paused corner's window is full. No judge warns, and no path changes. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void framesThatAreStuckInAConnectionGoRoundItOnceAndInOrder() throws Exception {
        try (Mesh mesh = new Mesh(25, true)) {
            int corner = mesh.cornerOf(3, 6);
            mesh.exchange(List.of(2, 3, 6, 7));
            CountDownLatch resume = pause(mesh, corner);
            mesh.node(3).send(mesh.node(corner), 0, new byte[400 << 10]);
            for (int number = 1; number <= 20; number++) {
                mesh.node(3).send(mesh.node(6), number, PING);
            }
            for (int number = 1; number <= 20; number++) {
                assertThat(mesh.node(6).next().label().fromNode()).isEqualTo(number);
            }

            resume.countDown();
            assertThat(mesh.node(corner).next().body()).hasSize(400 << 10);
            mesh.node(3).send(mesh.node(6), 21, PING);
            mesh.node(3).send(mesh.node(corner), 1, PING);
            assertThat(mesh.node(6).next().label().fromNode()).isEqualTo(21);
            assertThat(mesh.node(corner).next().body()).isEqualTo(PING);
            assertThat(mesh.node(6).resets()).isEmpty();
        }
    }

    @Test
    void aNodeThatLosesItsPlaceIsForgottenAndLossesAreFoundAgainIfItReturns() throws Exception {
        try (Mesh mesh = new Mesh(4, false)) {
            End stays = mesh.node(0);
            End leaves = mesh.node(3);
            for (int number = 0; number < 1_000; number++) {
                stays.send(leaves, number, PING);
                leaves.next();
            }
            List<Address> rest = mesh.config.founders().subList(0, 3);
            stays.transport().follow(new Grid(rest, rest, List.of(), false));
            stays.transport().follow(mesh.grid);
            stays.send(leaves, 1, PING);
            assertThat(Ends.await(leaves.resets()))
                    .as("a new session has begun")
                    .isEqualTo(stays.address());

            Mesh.await(() -> ask(mesh, 0, 3).join());
            leaves.resets().clear();
            mesh.cut(0, List.of(3));
            stays.send(leaves, 2, PING);
            assertThat(Ends.await(leaves.resets())).isEqualTo(stays.address());
        }
    }

    @Test
    void pathsLeaveADedicatedCornerUntilNoRunNeedsIt() throws Exception {
        try (Mesh mesh = new Mesh(9, true)) {
            Transport sender = mesh.node(3).transport();
            Address corner = mesh.node(mesh.cornerOf(3, 6)).address();
            mesh.node(3).send(mesh.node(6), 0, PING);
            sender.dedicate(1, Set.of(corner));
            sender.dedicate(2, Set.of(corner));
            sender.dedicate(1, Set.of());

            assertThat(sender.firstHop(mesh.node(6).address())).isNotEqualTo(corner);
            mesh.exchange(List.of(3, 6));

            sender.dedicate(2, Set.of());
            assertThat(sender.grid().isDedicated(corner)).isFalse();
        }
    }

    /** No receipt comes back, so the pair is as busy as one can be. */
    @Test
    void aBusyPairLeavesACornerThatIsSparedAfterItsUsualPathHasChanged() throws Exception {
        try (Mesh mesh = new Mesh(9, true)) {
            Transport sender = mesh.node(3).transport();
            Address corner = mesh.node(mesh.cornerOf(3, 6)).address();
            mesh.cut(6, mesh.all());
            mesh.node(3).send(mesh.node(6), 0, PING);
            sender.follow(new Grid(mesh.config.founders(), mesh.config.founders(), List.of(corner), true));
            assertThat(sender.firstHop(mesh.node(6).address())).isEqualTo(corner);

            sender.dedicate(1, Set.of(corner));

            assertThat(sender.firstHop(mesh.node(6).address())).isNotEqualTo(corner);
        }
    }

    @Test
    void aPairWhoseCornerFailsDoesNotSettleOnOneThatIsSpared() throws Exception {
        try (Mesh mesh = new Mesh(25, true)) {
            Transport sender = mesh.node(3).transport();
            int corner = mesh.cornerOf(3, 6);
            Address failed = mesh.node(corner).address();
            Address spared = mesh.node(corner == 2 ? 7 : 2).address();
            sender.dedicate(1, Set.of(spared));
            mesh.cutOff(corner);
            mesh.node(3).send(mesh.node(6), 0, PING);
            Ends.await(mesh.node(3).resets());

            List<Address> live = new ArrayList<>(mesh.config.founders());
            live.remove(failed);
            sender.follow(new Grid(mesh.config.founders(), live, List.of(), true));

            assertThat(sender.firstHop(mesh.node(6).address())).isNotIn(failed, spared);
        }
    }

    @Test
    void twoDedicatedNodesConnectDirectlyUnlessTheirLinkIsCut() throws Exception {
        try (Mesh mesh = new Mesh(9, true)) {
            Address far = mesh.node(6).address();
            mesh.all()
                    .forEach(place -> mesh.node(place)
                            .transport()
                            .dedicate(1, Set.of(mesh.node(3).address(), far)));
            assertThat(mesh.node(3).transport().firstHop(far)).isEqualTo(far);
            mesh.exchange(List.of(3, 6));

            mesh.cut(3, List.of(6));
            mesh.cut(6, List.of(3));
            mesh.exchange(List.of(3, 6));
            assertThat(mesh.node(3).transport().firstHop(far)).isNotEqualTo(far);
        }
    }

    @Test
    void aCornerThatIsMerelyVerySlowIsLeftToo() throws Exception {
        try (Mesh mesh = new Mesh(9, true)) {
            mesh.setFaults(mesh.cornerOf(3, 6), Faults.NONE.withDelay(Duration.ofMinutes(1), Duration.ZERO));
            mesh.node(3).send(mesh.node(6), 1, PING);
            assertThat(Ends.await(mesh.node(3).resets())).isEqualTo(mesh.node(6).address());
            assertThat(ask(mesh, 3, 6).join() || ask(mesh, 3, 6).join()).isTrue();
        }
    }

    @Test
    void aLastFrameThatIsLostOnTheWayIsReportedThoughThePathHasHealed() throws Exception {
        try (Mesh mesh = new Mesh(9, true)) {
            int corner = mesh.cornerOf(3, 6);
            mesh.cut(corner, List.of(6));
            mesh.node(3).send(mesh.node(6), 1, PING);
            Mesh.await(() -> mesh.total("net.framesForwarded") > 0);
            mesh.setFaults(corner, Faults.NONE);
            Mesh.await(() -> mesh.node(3).resets().contains(mesh.node(6).address()));
            Mesh.await(() -> mesh.node(6).resets().contains(mesh.node(3).address()));
        }
    }

    @Test
    void allPairsCarryOnThroughDeathsRestartsAndCutOffNodes() throws Exception {
        try (Mesh mesh = new Mesh(14, true)) {
            mesh.exchange(mesh.all());
            mesh.node(2).transport().close();
            mesh.cutOff(7);
            mesh.restart(4);
            mesh.exchange(mesh.all().stream()
                    .filter(place -> place != 2 && place != 7)
                    .toList());
            mesh.node(7).send(mesh.node(3), -1, PING);
            mesh.node(3).send(mesh.node(7), -1, PING);
            Thread.sleep(2_000);
            assertThat(mesh.node(7).heard()).isEmpty();
            assertThat(mesh.node(3).heard()).noneMatch(heard -> heard.label().fromNode() == -1);
        }
    }

    @Test
    void allPairsCarryOnWhenSomeNodesLoseAThirdOfTheirLinksOneWay() throws Exception {
        try (Mesh mesh = new Mesh(25, true)) {
            Random random = new Random(2);
            for (int victim : List.of(0, 3, 8, 13, 21)) {
                List<Integer> others = new ArrayList<>(mesh.all());
                Collections.shuffle(others, random);
                mesh.cut(victim, others.subList(0, 8));
            }
            mesh.exchange(mesh.all());
            assertThat(mesh.total("net.reroutes")).isPositive();
        }
    }

    @Test
    void oneDetourHasOtherBrokenPathsFoundBeforeAnythingIsSentOnThem() throws Exception {
        try (Mesh mesh = new Mesh(16, true)) {
            mesh.cut(3, List.of(5, 10));
            mesh.cut(10, List.of(9));
            mesh.node(3).send(mesh.node(5), 1, PING);
            Mesh.await(() -> mesh.node(3).resets().contains(mesh.node(10).address()));
            Mesh.await(() -> mesh.node(10).resets().contains(mesh.node(9).address()));
            // That reset may tell of only the peer's change of path. The sender's own is then still being sought.
            long changes = -1;
            for (int waits = 0; waits < 3 && changes != mesh.total("net.reroutes"); waits++) {
                changes = mesh.total("net.reroutes");
                Thread.sleep(4000);
            }
            mesh.node(10).send(mesh.node(9), 2, PING);
            assertThat(mesh.node(9).next().label().fromNode()).isEqualTo(2);
        }
    }

    @Test
    void inASmallClusterAThirdNodeBridgesACutUntilItHeals() throws Exception {
        try (Mesh mesh = new Mesh(3, false)) {
            mesh.cut(0, List.of(1));
            mesh.exchange(mesh.all());
            mesh.setFaults(0, Faults.NONE);
            Mesh.await(() -> {
                long before = mesh.total("net.framesForwarded");
                ask(mesh, 0, 1).join();
                return ask(mesh, 1, 0).join() && mesh.total("net.framesForwarded") == before;
            });
        }
    }

    @Test
    void aRequestLeavesTheGridIfNothingElseReachesItsPeer() throws Exception {
        try (Mesh mesh = new Mesh(9, true)) {
            mesh.cut(6, List.of(0, 2, 7, 8));
            Mesh.await(() -> ask(mesh, 3, 6).join());
        }
    }

    @Test
    void aPausedReceiverCausesNoChangeOfPathAndNoReset() throws Exception {
        try (Mesh mesh = new Mesh(9, true)) {
            CountDownLatch resume = pause(mesh, 6);
            mesh.node(3).send(mesh.node(6), 1, PING);
            Mesh.await(() -> mesh.total("net.scouts") > 10);
            resume.countDown();
            assertThat(mesh.node(6).next().label().fromNode()).isEqualTo(1);
            Thread.sleep(1_000);
            assertThat(mesh.total("net.reroutes")).isZero();
            assertThat(mesh.node(3).resets()).isEmpty();
        }
    }

    /**
     * What has been sent is what the corner holds only if the sender is not far ahead of it, and the corner's connection
     * has not yet timed out, which empties its queue. A twelfth of a large heap takes too long to fill.
     */
    @Test
    void aCornerHoldsOnlySoMuchForAPausedReceiverAndBothEndsHearOfTheRest() throws Exception {
        long heapBytes = 768 << 20;
        try (Mesh mesh = new Mesh(4, true, heapBytes)) {
            mesh.exchange(mesh.all());
            End corner = mesh.node(mesh.cornerOf(0, 3));
            CountDownLatch resume = pause(mesh, 3);
            mesh.node(3).transport().onMessage(Service.HOST, (_, _, _) -> {});
            byte[] body = new byte[1 << 20];
            for (long sent = 0; count(corner, "net.framesDropped") == 0; sent += body.length) {
                assertThat(sent).isLessThan(heapBytes / 8);
                long dueBytes = sent - heapBytes / 48;
                Mesh.await(() -> count(corner, "net.bytesReceived") > dueBytes);
                mesh.node(0).send(mesh.node(3), 1, body);
                Thread.sleep(1);
            }
            assertThat(count(mesh.node(0), "net.framesDropped")).isZero();
            resume.countDown();
            Mesh.await(() -> mesh.node(0).resets().contains(mesh.node(3).address()));
            Mesh.await(() -> mesh.node(3).resets().contains(mesh.node(0).address()));
        }
    }

    private static long count(End node, String counter) {
        return node.transport().counters().get(counter);
    }

    private static CompletableFuture<Boolean> ask(Mesh mesh, int from, int to) {
        return mesh.node(from)
                .transport()
                .request(mesh.node(to).address(), Service.BLOBS, PING, Duration.ofSeconds(30))
                .handle((_, failure) -> failure == null);
    }

    /** Holds a node's one network thread. */
    private static CountDownLatch pause(Mesh mesh, int place) {
        CompletableFuture<Void> paused = new CompletableFuture<>();
        CountDownLatch resume = new CountDownLatch(1);
        End node = mesh.node(place);
        node.transport().onMessage(Service.COORDINATOR, (_, _, _) -> {
            paused.complete(null);
            try {
                resume.await();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
        node.transport().send(node.address(), Service.COORDINATOR, Label.NONE, PING);
        paused.join();
        return resume;
    }
}
