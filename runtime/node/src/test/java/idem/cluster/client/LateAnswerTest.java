package idem.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateAnswerTest {
    /** This leader answers only the first attempt, and only once the client has given that up and asked again. */
    @Test
    void theAnswerToAnEarlierAttemptCounts() throws IOException {
        Address address = FreePorts.onLoopback(1).getFirst();
        ClusterConfig config = ClusterConfig.onLoopback(List.of(address));
        var first = new CompletableFuture<Reply>();
        var attempts = new AtomicInteger();
        try (Transport leader = Transport.listen(config, address, 1, false);
                Transport client = Transport.client(config)) {
            new Calls(leader).serve(request -> {
                if (request instanceof Request.WhoLeads) {
                    return CompletableFuture.completedFuture(new Reply.Redirect(new Leader(1, address)));
                } else if (attempts.incrementAndGet() == 1) {
                    return first;
                }
                first.complete(new Reply.Done());
                return new CompletableFuture<>();
            });
            var line = new LeaderClient(config, new Calls(client), client.loop(), Duration.ofSeconds(30));

            assertThat(line.ask(new Request.SkipRuns(0), Reply.Done.class)).isNotNull();
        }
    }

    /** This leader answers only when it is sought again, a second after the client's patience has run out. */
    @Test
    void aLeaderThatIsStillNamedMayAnswerAfterThePatienceHasRunOut() throws IOException {
        Address address = FreePorts.onLoopback(1).getFirst();
        ClusterConfig config = ClusterConfig.onLoopback(List.of(address));
        var answer = new CompletableFuture<Reply>();
        Duration patience = Duration.ofSeconds(5);
        var due = new CompletableFuture<Boolean>();
        try (Transport leader = Transport.listen(config, address, 1, false);
                Transport client = Transport.client(config)) {
            new Calls(leader).serve(request -> {
                if (!(request instanceof Request.WhoLeads)) {
                    var _ = due.completeOnTimeout(true, patience.toSeconds() + 1, TimeUnit.SECONDS);
                    return answer;
                } else if (due.isDone()) {
                    answer.complete(new Reply.Done());
                }
                return CompletableFuture.completedFuture(new Reply.Redirect(new Leader(1, address)));
            });
            var line = new LeaderClient(config, new Calls(client), client.loop(), patience);

            assertThat(line.ask(new Request.SkipRuns(0), Reply.Done.class)).isNotNull();
        }
    }

    /** The first leader takes the change and falls silent. The client's next attempt meets a group that a recovery has left behind. */
    @Test
    void aChangeThatIsRefusedOnlyWhenRepeatedMayHaveBeenMade(@TempDir Path home) throws IOException {
        Address address = FreePorts.onLoopback(1).getFirst();
        ClusterConfig config = ClusterConfig.onLoopback(List.of(address));
        var attempts = new AtomicInteger();
        try (Transport leader = Transport.listen(config, address, 1, false);
                Transport client = Transport.client(config)) {
            new Calls(leader).serve(request -> {
                if (request instanceof Request.WhoLeads) {
                    return CompletableFuture.completedFuture(new Reply.Redirect(new Leader(1, address)));
                }
                return attempts.incrementAndGet() == 1
                        ? new CompletableFuture<>()
                        : CompletableFuture.completedFuture(new Reply.Behind());
            });
            var line = new LeaderClient(config, new Calls(client), client.loop(), Duration.ofSeconds(30));
            line.rememberIn(new ClientMemory(home, _ -> {}));
            var change = new Request.Hold("a run", "audit");

            assertThat(catchThrowable(() -> line.ask(change, Reply.Done.class)))
                    .hasMessageContainingAll("may have been made", "is behind");
            assertThat(catchThrowable(() -> line.ask(change, Reply.Done.class)))
                    .hasMessageStartingWith("the cluster is behind");
        }
    }

    @Test
    void aNodeThatAnswersIsNotSaidToNeedStarting() throws IOException {
        Address address = FreePorts.onLoopback(1).getFirst();
        ClusterConfig config = ClusterConfig.onLoopback(List.of(address));
        try (Transport node = Transport.listen(config, address, 1, false);
                Transport client = Transport.client(config)) {
            new Calls(node)
                    .serve(request -> CompletableFuture.completedFuture(
                            request instanceof Request.WhyNoLeader
                                    ? new Reply.NotYet("start the nodes at [127.0.0.1:1, " + address + "]")
                                    : new Reply.Redirect(null)));
            var line = new LeaderClient(config, new Calls(client), client.loop(), Duration.ofSeconds(1));

            assertThat(catchThrowable(line::status))
                    .hasMessageContaining(address + " is up but still starting or cut off")
                    .hasMessageNotContaining("start the nodes");
        }
    }

    /** That is how a cluster's start is awaited. Each answer takes longer than the patience and two timeouts. */
    @Test
    void anImpatientClientThatKeepsAskingLearnsHowLongAnswersTake() throws IOException {
        Address address = FreePorts.onLoopback(1).getFirst();
        ClusterConfig config = ClusterConfig.onLoopback(List.of(address));
        try (Transport leader = Transport.listen(config, address, 1, false);
                Transport client = Transport.client(config)) {
            new Calls(leader)
                    .serve(request -> !(request instanceof Request.SkipRuns)
                            ? CompletableFuture.completedFuture(new Reply.Redirect(new Leader(1, address)))
                            : new CompletableFuture<Reply>().completeOnTimeout(new Reply.Done(), 6, TimeUnit.SECONDS));
            var line = new LeaderClient(config, new Calls(client), client.loop(), Duration.ofSeconds(1));

            assertThat(IntStream.range(0, 10)
                            .anyMatch(_ ->
                                    catchThrowable(() -> line.ask(new Request.SkipRuns(0), Reply.Done.class)) == null))
                    .isTrue();
        }
    }
}
