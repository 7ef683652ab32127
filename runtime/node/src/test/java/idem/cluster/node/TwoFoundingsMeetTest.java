package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CommitWatermark;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.Faults;
import idem.engine.run.Phase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only founder begins the cluster again, while the three other voters run on out of its reach. */
class TwoFoundingsMeetTest {
    @TempDir
    Path root;

    private InProcessCluster cluster;
    private Address founder;
    private List<Address> others;

    @BeforeEach
    void grow() throws IOException {
        cluster = new InProcessCluster(root, 1);
        founder = cluster.addresses().getFirst();
        others = List.of(cluster.newAddress(), cluster.newAddress(), cluster.newAddress());
        cluster.start(others);
        cluster.awaitSettled(4);
        cluster.record("first");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void theFirstJoinsTheSecondIfThatHasBeenRecovered() throws Exception {
        foundAgainOutOfReach();
        DeletedRunsTest.recover(cluster);
        recordAtTheFounder("second");

        heal();

        InProcessCluster.await(() -> cluster.ask(new Request.Status()) instanceof Reply.Status(ClusterStatus status)
                && status.live().size() == 4
                && status.forgotten().size() == 1
                && status.settled());
        DeletedRunsTest.recover(cluster);
        assertThat(cluster.recorded()).containsExactlyInAnyOrder("first", "second");
    }

    @Test
    void otherwiseNeitherServesUntilARecoveryHasUnitedThem() throws Exception {
        foundAgainOutOfReach();
        recordAtTheFounder("second");

        heal();

        awaitBothClosed();
        DeletedRunsTest.recover(cluster);
        cluster.awaitSettled(4);
        assertThat(cluster.recorded()).containsExactlyInAnyOrder("first", "second");
    }

    @Test
    void theRecoveryKeepsTheOneThatHasARunRunning() throws Exception {
        foundAgainOutOfReach();
        recordAtTheFounder("second");
        cluster.kill(List.of(founder));
        long run = RunsTest.submit(cluster, RunsTest.Endless.class);
        InProcessCluster.await(() -> !cluster.client.results(run).isEmpty());
        cluster.start(List.of(founder));
        awaitTheFounder();
        heal();
        awaitBothClosed();

        ClusterStatus status = DeletedRunsTest.recover(cluster);

        assertThat(status.generation()).isEqualTo(ClusterGeneration.FIRST);
        assertThat(status.runs()).anyMatch(kept -> kept.id() == run && kept.phase() == Phase.RUNNING);
        assertThat(cluster.recorded()).contains("first", "second");
    }

    @Test
    void aSecondThatTheFirstHasTurnedAwayServesNobodyEither() throws Exception {
        foundAgainOutOfReach();
        // Nobody calls the address of a node that has been removed.
        InProcessCluster.await(() -> askOthers(new Request.Remove(founder)).anyMatch(Reply.Done.class::isInstance));
        heal();

        Request asWhenItStarts = joinFromAnotherFounding(founder);
        InProcessCluster.await(() -> askOthers(asWhenItStarts).anyMatch(Reply.NotYet.FOUNDED_AGAIN::equals));

        awaitBothClosed();
    }

    /** The node's life stands in for the number of its history. */
    private Request joinFromAnotherFounding(Address node) {
        var who = (Reply.Identified) ask(node, new Request.Identify());
        return new Request.Join(who.who(), who.who().life(), CommitWatermark.NONE);
    }

    private void foundAgainOutOfReach() throws IOException {
        others.forEach(node -> cluster.setFaults(node, Faults.NONE.withCuts(Set.of(founder), Set.of(founder))));
        cluster.kill(List.of(founder));
        cluster.wipe(founder);
        try (var notes = Files.newDirectoryStream(root, "partner-*")) {
            for (Path note : notes) {
                Files.delete(note);
            }
        }
        Node.format(cluster.config, founder, cluster.data(founder));
        cluster.start(List.of(founder));
        awaitTheFounder();
        InProcessCluster.await(() -> askOthers(new Request.Status()).anyMatch(Reply.Status.class::isInstance));
    }

    private void heal() {
        others.forEach(node -> cluster.setFaults(node, Faults.NONE));
    }

    private void awaitBothClosed() {
        InProcessCluster.await(() -> statusAt(founder).equals(Reply.NotYet.RESTORED)
                && askOthers(new Request.Status()).anyMatch(Reply.NotYet.RESTORED::equals));
    }

    private void recordAtTheFounder(String name) {
        Request submit = InProcessCluster.stoppedRun(name);
        InProcessCluster.await(() -> cluster.send(founder, submit).join() instanceof Reply.Submitted);
    }

    private void awaitTheFounder() {
        InProcessCluster.await(() -> statusAt(founder) instanceof Reply.Status);
    }

    private Reply statusAt(Address node) {
        return ask(node, new Request.Status());
    }

    private Stream<Reply> askOthers(Request request) {
        return others.stream().map(node -> ask(node, request));
    }

    private Reply ask(Address node, Request request) {
        return cluster.send(node, request)
                .exceptionally(_ -> new Reply.Redirect(null))
                .join();
    }
}
