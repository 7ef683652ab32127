package idem.cluster.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import idem.api.Program;
import idem.api.Wiring;
import idem.cluster.index.ResultIndex;
import idem.cluster.ledger.DiskReconciliation;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.NodeIdentity;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NodeState;
import idem.cluster.ledger.Tombstones;
import idem.cluster.membership.Directory;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CopyStatus;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.store.BlobFolder;
import idem.cluster.store.BlobStore;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Transport;
import idem.engine.run.Phase;
import idem.engine.run.Progress;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader asks for a program again, and by then its only disk takes no writes. */
class StoringAgainTest {
    @TempDir
    Path folder;

    private final List<RunStatus> runs = new CopyOnWriteArrayList<>();

    public static final class Nothing implements Program {
        @Override
        public void wire(Wiring wiring) {}
    }

    @Test
    void aRunThatWasRecordedIsNamed() throws IOException {
        assertThat(failureOfSubmission(true))
                .isInstanceOf(UnconfirmedSubmissionException.class)
                .hasMessageContaining("may yet run, as " + runs.getFirst().identity());
    }

    @Test
    void oneThatWasNotIsRefused() throws IOException {
        assertThat(failureOfSubmission(false))
                .isExactlyInstanceOf(ClusterException.class)
                .hasMessageStartingWith("could not store the program");
    }

    private Throwable failureOfSubmission(boolean recorded) throws IOException {
        CheckedProgram program = Verifier.check(ProgramSource.ofClass(Nothing.class), MemoryInput.EMPTY);
        var config = ClusterConfig.onLoopback(FreePorts.onLoopback(1));
        Address address = config.founders().getFirst();
        var node = new NodeRecord(
                0,
                0,
                0,
                new NodeIdentity(1, "", address, "only", 1),
                NodeState.LIVE,
                false,
                0,
                DiskReconciliation.OPEN,
                1);
        var directory = new Directory(_ -> new CompletableFuture<>());
        directory.update(List.of(node));
        try (var transport = Transport.listen(config, address, 1, false);
                var _ = new BlobStore(
                        new BlobFolder(folder, System::nanoTime),
                        new ResultIndex(folder.resolve("index")),
                        node.disk(),
                        transport,
                        directory,
                        transport.loop());
                var client = ClusterClient.connect(config)) {
            new Calls(transport).serve(request -> CompletableFuture.completedFuture(answer(request, node, recorded)));
            return catchThrowable(() -> client.submit("nothing", program, new byte[] {1}, Map.of()));
        }
    }

    private Reply answer(Request request, NodeRecord node, boolean recorded) {
        var leader = new Leader(1, node.address());
        return switch (request) {
            case Request.Status _ ->
                new Reply.Status(new ClusterStatus(
                        ClusterGeneration.FIRST,
                        leader,
                        List.of(node),
                        List.of(node.address()),
                        List.of(),
                        true,
                        CopyStatus.SOUND,
                        List.copyOf(runs),
                        runs.size(),
                        List.of(),
                        List.of(),
                        Tombstones.NONE,
                        0,
                        false,
                        LeaderHistory.EMPTY,
                        0));
            case Request.Submit submit -> {
                if (recorded) {
                    runs.add(new RunStatus(
                            1,
                            submit.identity(),
                            submit.origin(),
                            submit.state().plan(),
                            Phase.RUNNING,
                            0,
                            Set.of(),
                            0,
                            0,
                            0,
                            Progress.NONE,
                            "",
                            null,
                            "",
                            List.of(),
                            0,
                            0,
                            ""));
                }
                assertThat(folder.resolve("uploads").toFile().delete()).isTrue();
                yield new Reply.StoreAgain(List.of(submit.state().plan()));
            }
            default -> new Reply.Redirect(leader);
        };
    }
}
