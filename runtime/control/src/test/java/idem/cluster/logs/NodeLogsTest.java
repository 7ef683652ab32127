package idem.cluster.logs;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.DiskReconciliation;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.View;
import idem.cluster.time.Loop;
import idem.cluster.time.Tasks;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import idem.engine.ports.ClusterScale;
import idem.verifier.logs.LogMessage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One node's logs, in a cluster with a hundred workers to each server. One listener stands for all the other nodes. */
class NodeLogsTest {
    private static final int SERVERS = 3;
    private static final int WORKERS = 300;

    @TempDir
    Path root;

    private final SteppedLoop loop = new SteppedLoop();
    private final List<Address> addresses = FreePorts.onLoopback(2);
    private final ClusterConfig config = ClusterConfig.onLoopback(addresses);
    private final Transport own = Transport.client(config);
    private final Transport others = Transport.listen(config, addresses.getLast(), 1, false);

    NodeLogsTest() throws IOException {}

    @AfterEach
    void close() {
        own.close();
        others.close();
    }

    @Test
    void aServerHasRoomForTheCopiesOfManyWorkers() {
        NodeLogs server = logsOf(0);

        for (int worker = SERVERS; worker < SERVERS + WORKERS; worker++) {
            var copy = new LogPage.Dated(0, line(worker, 1, "x".repeat(2_000)), worker);
            server.keep(new Request.KeepLog("run", List.of(copy)));
        }

        assertThat(server.read(new Request.ReadLog("run", "", 0)).messages().size())
                .isEqualTo(WORKERS);
    }

    @Test
    void aWorkerAmongManyGathersTheLinesOfHalfASecond() {
        var lastSend = new CompletableFuture<List<Long>>();
        new Calls(others).serve(request -> {
            List<Long> numbers = ((Request.KeepLog) request)
                    .messages().stream().map(dated -> dated.message().number()).toList();
            if (numbers.contains(5L)) {
                lastSend.complete(numbers);
            }
            return CompletableFuture.completedFuture(new Reply.Done());
        });
        NodeLogs worker = logsOf(SERVERS);

        for (int number = 1; number <= 5; number++) {
            worker.sinkOf(1).accept(line(1, number, "text"));
            loop.pass(Duration.ofMillis(100));
        }
        loop.pass(Duration.ofSeconds(1));

        assertThat(lastSend).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(List.of(2L, 3L, 4L, 5L));
    }

    private NodeLogs logsOf(int ownDisk) {
        List<NodeRecord> nodes = IntStream.range(0, SERVERS + WORKERS)
                .mapToObj(disk -> {
                    Address address = disk == ownDisk ? addresses.getFirst() : addresses.getLast();
                    var who = new NodeIdentity(disk, "f" + disk, address, "m" + disk, 1, disk >= SERVERS, "");
                    return new NodeRecord(disk, disk, disk, who, NodeState.LIVE, false, 0, DiskReconciliation.OPEN, 0);
                })
                .toList();
        var logs = new NodeLogs(
                root.resolve("logs"), addresses.getFirst(), () -> nodes, Set.of("run"), new Calls(own), loop, () -> 1);
        logs.viewed(
                new View(
                        null,
                        0,
                        nodes,
                        0,
                        List.of(),
                        List.of(),
                        ClusterScale.SMALL,
                        Map.of(),
                        Map.of(1L, "run"),
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        Map.of(),
                        1,
                        LogPosition.EMPTY,
                        LeaderHistory.EMPTY),
                ownDisk);
        return logs;
    }

    private static LogMessage line(long object, long number, String text) {
        return new LogMessage(LogMessage.Author.ofObject(object, "book"), number, 1, "", text);
    }

    private static final class SteppedLoop implements Loop {
        private record Due(long atNs, Runnable task) {}

        private final Queue<Due> tasks = new PriorityQueue<>(Comparator.comparingLong(Due::atNs));
        private long nowNs;

        void pass(Duration time) {
            long endNs = nowNs + time.toNanos();
            while (!tasks.isEmpty() && tasks.element().atNs <= endNs) {
                nowNs = tasks.element().atNs;
                tasks.remove().task.run();
            }
            nowNs = endNs;
        }

        @Override
        public long nanoTime() {
            return nowNs;
        }

        @Override
        public RandomGenerator random() {
            return new SplittableRandom(nowNs);
        }

        @Override
        public void execute(Runnable task) {
            after(Duration.ZERO, task);
        }

        @Override
        public Timer after(Duration delay, Runnable task) {
            var due = new Due(nowNs + delay.toNanos(), task);
            tasks.add(due);
            return () -> tasks.remove(due);
        }

        @Override
        public <T> CompletableFuture<T> offload(Callable<T> work) {
            return Tasks.call(work, this);
        }

        @Override
        public void close() {
            tasks.clear();
        }
    }
}
