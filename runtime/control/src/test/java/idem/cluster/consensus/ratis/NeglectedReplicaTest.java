package idem.cluster.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.consensus.LocalVoters;
import idem.cluster.consensus.Replica;
import idem.cluster.ledger.Entry;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.VoterId;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ratis's sender to a replica dies of any unexpected exception. Here that is a reply of the wrong kind. */
class NeglectedReplicaTest {
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final int MOST_OFFERS = 5;

    private record Leading(Replica voter, long term) {
        boolean isOver() {
            return voter.leadingTerm() != term;
        }
    }

    @TempDir
    Path root;

    private final List<LocalVoters> nodes = new ArrayList<>();
    private final List<Transport> transports = new ArrayList<>();

    /** Holds a replica's id until its sender has been killed. */
    private final Set<String> killItsSender = ConcurrentHashMap.newKeySet();

    @AfterEach
    void stop() {
        nodes.forEach(LocalVoters::close);
        transports.forEach(Transport::close);
    }

    @Test
    void anIdleLeaderDoesNotKeepAVoterThatItSendsNothing() throws IOException, InterruptedException {
        VoterId replica = offerAReplicaWhoseSenderDies();

        assertThat(holdsSoon(() -> loggedAt(replica) >= 0)).isTrue();
    }

    @Test
    void aBusyLeaderCallsTheChangeOff() throws IOException, InterruptedException {
        long term = VoterId.termOf(offerAReplicaWhoseSenderDies().id());

        assertThat(holdsSoon(() -> {
                    leader().ifPresent(voter -> voter.propose(term, new Entry.Suspect(List.of(0))));
                    return leader().filter(voter -> voter.leadingTerm() > term).isPresent();
                }))
                .isTrue();
    }

    private VoterId offerAReplicaWhoseSenderDies() throws IOException, InterruptedException {
        List<Address> addresses = FreePorts.onLoopback(4);
        ClusterConfig config = ClusterConfig.onLoopback(addresses.subList(0, 3));
        for (Address address : addresses) {
            start(config, address);
        }
        for (int offers = 1; ; offers++) {
            Leading leading = awaitLeader();
            VoterId replica = VoterId.create(leading.term(), addresses.getLast(), new Random());
            nodes.getLast().take(new Request.TakeReplica(replica, 0)).join();
            List<VoterId> replicas =
                    new ArrayList<>(leading.voter().configuration().replicas());
            replicas.add(replica);
            killItsSender.add(replica.id());
            var _ = leading.voter().reconfigure(leading.term(), replicas);
            assertThat(holdsSoon(() -> killItsSender.isEmpty() || leading.isOver()))
                    .isTrue();
            if (!killItsSender.remove(replica.id())) {
                return replica;
            }
            assertThat(offers)
                    .as("terms that ended before their sender had sent anything")
                    .isLessThan(MOST_OFFERS);
        }
    }

    private Leading awaitLeader() throws InterruptedException {
        List<Leading> found = new ArrayList<>();
        assertThat(holdsSoon(() -> {
                    leader().map(voter -> new Leading(voter, voter.leadingTerm()))
                            .filter(leading -> leading.term() >= 0)
                            .ifPresent(found::add);
                    return !found.isEmpty();
                }))
                .isTrue();
        return found.getFirst();
    }

    private void start(ClusterConfig config, Address address) throws IOException {
        Path folder = root.resolve("node-" + nodes.size());
        Transport transport = Transport.listen(config, address, 1, false);
        transports.add(transport);
        VoterFolders.format(folder, config, address);
        var calls = new Calls(transport);
        var replicas = new LocalVoters(
                new VoterFolders(
                        folder,
                        folder.resolve("mark"),
                        config,
                        calls,
                        new PartnerFile(root, address, ClusterGeneration.FIRST),
                        new ReconfigurationMarkerFile(root, address, ClusterGeneration.FIRST),
                        new RestartMarkerFile(null, config, address, ClusterGeneration.FIRST)),
                config,
                address,
                calls,
                transport.loop(),
                () -> {});
        nodes.add(replicas);
        calls.serve(request -> switch (request) {
            case Request.Survey survey -> replicas.survey(survey);
            case Request.SurveyNode survey -> replicas.survey(survey);
            case Request.Raft call
            when !(call.kind() == Request.Raft.Kind.APPEND && killItsSender.remove(call.replica())) ->
                replicas.deliver(call);
            default -> CompletableFuture.completedFuture(new Reply.Done());
        });
        replicas.start();
    }

    private Optional<Replica> leader() {
        return nodes.stream().flatMap(node -> node.leading().stream()).findAny();
    }

    /** A replica answers no survey while it starts again with longer timeouts, as it does on a starved machine. */
    private long loggedAt(VoterId replica) {
        return nodes.getLast()
                                        .survey(new Request.Survey(replica.id(), null))
                                        .exceptionally(_ -> new Reply.Done())
                                        .join()
                                instanceof Reply.Surveyed(var report, var _)
                        && report != null
                ? report.log().index()
                : -1;
    }

    private static boolean holdsSoon(BooleanSupplier condition) throws InterruptedException {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()) {
            if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
                return false;
            }
            Thread.sleep(20);
        }
        return true;
    }
}
