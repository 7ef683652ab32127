package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Loop;
import idem.cluster.transport.Address;
import idem.cluster.transport.Faults;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Real nodes, whose leader is behind with its work, or can't reach the other voters just now. */
@Execution(ExecutionMode.CONCURRENT)
class BusyLeaderTest {
    @TempDir
    Path root;

    @Test
    void aLeaderWithEightSecondsOfWorkKeepsItsConnections() throws Exception {
        try (var cluster = new InProcessCluster(root, 1)) {
            Address leader = cluster.addresses().getFirst();
            Loop control = controlLoopOf(cluster, leader);
            for (int task = 0; task < 80; task++) {
                control.execute(() -> LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(100)));
            }
            var done = new CountDownLatch(1);
            control.execute(done::countDown);

            while (!done.await(100, TimeUnit.MILLISECONDS)) {
                assertThat(cluster.send(leader, new Request.Identify()).join()).isInstanceOf(Reply.Identified.class);
            }
        }
    }

    @Test
    void aLeaderWhoseControlThreadIsStuckStillKeepsOut() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            Address leader = cluster.client.status().leader().address();
            var released = new CompletableFuture<Void>();
            controlLoopOf(cluster, leader).execute(released::join);
            try {
                cluster.awaitStatus(status -> !status.leader().address().equals(leader));
            } finally {
                released.complete(null);
            }
            cluster.awaitSettled(3);
        }
    }

    @Test
    void aClientThatALeaderLeavesWaitingIsNotAdvisedToRecover() throws Exception {
        try (var cluster = new InProcessCluster(root, 3);
                var hasty = ClusterClient.connect(cluster.config, Duration.ofMillis(200))) {
            Loop control =
                    controlLoopOf(cluster, cluster.client.status().leader().address());
            var hasGivenUp = new AtomicBoolean();
            for (int task = 0; task < 1_000; task++) {
                control.execute(() -> LockSupport.parkNanos(hasGivenUp.get() ? 0 : TimeUnit.MILLISECONDS.toNanos(100)));
            }

            Throwable failure = catchThrowable(hasty::status);
            hasGivenUp.set(true);

            assertThat(failure).hasMessageContaining("has a leader").hasMessageNotContaining("recover");
        }
    }

    @Test
    void repeatsOfAJoinAreOneEntry() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            Address leader = cluster.client.status().leader().address();
            var join = new Request.Join(
                    new NodeIdentity(1, "folder", cluster.newAddress(), "another", 1, true, ""),
                    0,
                    CommitWatermark.NONE);
            long before = logIndexOf(cluster, leader);
            var released = new CompletableFuture<Void>();
            controlLoopOf(cluster, leader).execute(released::join);
            List<CompletableFuture<Reply>> replies = IntStream.range(0, 200)
                    .mapToObj(_ -> cluster.send(leader, join))
                    .toList();
            // It comes by the same connection.
            cluster.send(leader, new Request.Identify()).join();
            released.complete(null);

            assertThat(replies).allSatisfy(reply -> assertThat(reply.join()).isInstanceOf(Reply.Joined.class));
            assertThat(logIndexOf(cluster, leader) - before).isLessThan(20);
        }
    }

    @Test
    void resultsThatHaveBeenConfirmedNeedNoFurtherRoundAmongTheVoters() throws Exception {
        try (var cluster = new InProcessCluster(root, 3)) {
            long run = RunsTest.submit(cluster, LostGroupTest.SquaresAndThenNoEnd.class);
            var watch = new Request.Watch(run, 0, 60_000);
            InProcessCluster.await(() -> cluster.ask(watch) instanceof Reply.Watched news
                    && news.results().size() == LostGroupTest.SQUARES.size());
            Address leader = cluster.client.status().leader().address();
            Set<Address> all = Set.copyOf(cluster.addresses());
            cluster.setFaults(leader, Faults.NONE.withCuts(all, all));

            assertThat(cluster.send(leader, watch).join())
                    .isInstanceOfSatisfying(
                            Reply.Watched.class,
                            news -> assertThat(news.results()).hasSize(LostGroupTest.SQUARES.size()));
            assertThat(cluster.send(leader, new Request.Watch(run, 0, 0))
                            .handle((reply, _) -> reply instanceof Reply.Watched))
                    .as("whether it says that there are no more")
                    .succeedsWithin(Duration.ofMinutes(1))
                    .isEqualTo(false);
        }
    }

    private static long logIndexOf(InProcessCluster cluster, Address node) {
        var answer = (Reply.NodeSurveyed)
                cluster.send(node, new Request.SurveyNode(node, node)).join();
        return answer.report().replicas().getFirst().report().log().index();
    }

    private static Loop controlLoopOf(InProcessCluster cluster, Address node) {
        return FieldSupport.EXTRACTION.fieldValue("node.member.control.loop", Loop.class, cluster.node(node));
    }
}
