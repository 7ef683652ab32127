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
import idem.cluster.ledger.RunSerials;
import idem.cluster.ledger.Tombstones;
import idem.cluster.membership.Directory;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.CopyStatus;
import idem.cluster.protocol.Leader;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.protocol.Scheduling;
import idem.cluster.store.BlobFolder;
import idem.cluster.store.BlobStore;
import idem.cluster.store.Volume;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.Progress;
import idem.engine.run.SkipReport;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A leader asks for a program again. */
class StoringAgainTest {
    @TempDir
    Path folder;

    private final List<RunStatus> runs = new CopyOnWriteArrayList<>();
    private final List<Integer> denying = new CopyOnWriteArrayList<>();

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

    @Test
    void disksThatDenyHavingItArePassedOver() throws Exception {
        CheckedProgram program = Verifier.check(ProgramSource.ofClass(Nothing.class), MemoryInput.EMPTY);
        var config = ClusterConfig.onLoopback(FreePorts.onLoopback(5));
        List<NodeRecord> nodes = IntStream.range(0, 5)
                .mapToObj(disk -> node(disk, config.founders().get(disk)))
                .toList();
        var directory = new Directory(_ -> new CompletableFuture<>());
        directory.update(nodes);
        List<AutoCloseable> opened = new ArrayList<>();
        try (var client = ClusterClient.connect(config)) {
            for (NodeRecord node : nodes) {
                Path data = Files.createDirectory(folder.resolve("disk" + node.disk()));
                var transport = Transport.listen(config, node.address(), 1, false);
                opened.add(transport);
                opened.add(new BlobStore(
                        volumeOf(node, data),
                        new ResultIndex(data.resolve("index")),
                        node.disk(),
                        transport,
                        directory,
                        transport.loop()));
                new Calls(transport).serve(request -> CompletableFuture.completedFuture(answerAmong(nodes, request)));
            }

            assertThat(client.submit("nothing", program, new byte[] {1}, Map.of()))
                    .isOne();
        } finally {
            for (AutoCloseable each : opened.reversed()) {
                each.close();
            }
        }
    }

    private Volume volumeOf(NodeRecord node, Path data) throws IOException {
        var sound = new BlobFolder(data, System::nanoTime);
        return (Volume) Proxy.newProxyInstance(
                Volume.class.getClassLoader(),
                new Class<?>[] {Volume.class},
                (_, method, arguments) -> method.getName().equals("hold") && denying.contains(node.disk())
                        ? Boolean.FALSE
                        : method.invoke(sound, arguments));
    }

    /** Two of the plan's first holders turn out to deny it, and it needs three others. */
    private Reply answerAmong(List<NodeRecord> nodes, Request request) {
        if (request instanceof Request.Submit submit) {
            BlobRef plan = submit.state().plan();
            if (denying.isEmpty()) {
                denying.addAll(plan.holders().subList(0, 2));
            }
            return plan.holders().stream()
                                    .filter(disk -> !denying.contains(disk))
                                    .count()
                            < 3
                    ? new Reply.StoreAgain(List.of(plan))
                    : new Reply.Submitted(1, RunSerial.NONE);
        }
        return request instanceof Request.Status
                ? status(nodes)
                : new Reply.Redirect(new Leader(1, nodes.getFirst().address()));
    }

    private static NodeRecord node(int disk, Address address) {
        var who = new NodeIdentity(1, "", address, "machine" + disk, 1);
        return new NodeRecord(disk, disk, disk, who, NodeState.LIVE, false, 0, DiskReconciliation.OPEN, 1);
    }

    private Reply status(List<NodeRecord> nodes) {
        return new Reply.Status(new ClusterStatus(
                ClusterGeneration.FIRST,
                new Leader(1, nodes.getFirst().address()),
                nodes,
                nodes.stream().map(NodeRecord::address).toList(),
                List.of(),
                true,
                CopyStatus.SOUND,
                List.copyOf(runs),
                RunSerials.NONE,
                runs.size(),
                List.of(),
                List.of(),
                Tombstones.NONE,
                0,
                false,
                0,
                0,
                LeaderHistory.EMPTY,
                0,
                List.of(),
                Set.of()));
    }

    /** The only disk takes no writes by the time that the leader asks again. */
    private Throwable failureOfSubmission(boolean recorded) throws IOException {
        CheckedProgram program = Verifier.check(ProgramSource.ofClass(Nothing.class), MemoryInput.EMPTY);
        var config = ClusterConfig.onLoopback(FreePorts.onLoopback(1));
        Address address = config.founders().getFirst();
        NodeRecord node = node(0, address);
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
            case Request.Status _ -> status(List.of(node));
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
                            Scheduling.NONE,
                            "",
                            SkipReport.NONE));
                }
                assertThat(folder.resolve("uploads").toFile().delete()).isTrue();
                yield new Reply.StoreAgain(List.of(submit.state().plan()));
            }
            default -> new Reply.Redirect(leader);
        };
    }
}
