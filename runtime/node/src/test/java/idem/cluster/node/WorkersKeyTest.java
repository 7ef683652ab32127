package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.bugs.OpenBug;
import idem.cluster.access.ChangeIds;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.Holds;
import idem.cluster.ledger.IndexOutline;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.Lifecycle;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.NumberRanges;
import idem.cluster.ledger.RunListing;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.DiskContents;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.FoundRun;
import idem.cluster.recovery.Recovery;
import idem.cluster.store.BlobAnswer;
import idem.cluster.store.BlobRequest;
import idem.cluster.store.ResultLabel;
import idem.cluster.store.RetentionClass;
import idem.cluster.transport.Address;
import idem.cluster.transport.Authority;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Role;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import idem.engine.ports.BlobRef;
import idem.engine.ports.SharedBytes;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import idem.engine.wire.RecordCodec;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A process with a worker's certificate tries to take a saved run from a real server. */
@Timeout(150)
class WorkersKeyTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private ClusterConfig config;
    private NodeRunner node;
    private NodeRecord server;
    private ClusterClient owner;
    private Address workersAddress;
    private Transport worker;
    private RunStatus run;
    private SavedResult saved;
    private SavedResult other;

    @BeforeEach
    void saveOneResult(@TempDir Path root) throws IOException {
        List<Address> addresses = FreePorts.onLoopback(2);
        workersAddress = addresses.getLast();
        config = ClusterConfig.create(root.resolve("owner"), addresses.subList(0, 1), true);
        var settings = new NodeSettings(config, addresses.getFirst(), "machine", root.resolve("data"), 1, false, false);
        Node.format(settings);
        node = NodeRunner.start(settings);
        var _ = Authority.in(root.resolve("owner")).issue("w", Role.WORKER, Duration.ofDays(1), root.resolve("w"));
        worker = Transport.listen(ClusterConfig.load(root.resolve("w")), workersAddress, 1, false);
        owner = ClusterClient.connect(config);
        server = owner.awaitMembers(1).live().getFirst();
        var program = Verifier.check(ProgramSource.ofClass(OddRequestsTest.Note.class), MemoryInput.EMPTY);
        run = owner.await(owner.submit("note", program, new byte[0], Map.of()), _ -> {}, _ -> {});
        saved = owner.results(run.id()).getFirst();
        other = new SavedResult(saved.name(), new BlobRef("0".repeat(64), 1, List.of()));
    }

    @AfterEach
    void stop() throws IOException {
        worker.close();
        owner.close();
        node.close();
    }

    @Test
    void aServersDiskDeletesNothingOnItsWord() {
        var stock = (BlobAnswer.Stock) askDisk(new BlobRequest.Survey(""));

        var _ = askDisk(new BlobRequest.Trim(stock.durable()));
        BlobAnswer toCollecting = askDisk(new BlobRequest.Collect(List.of(), stock.durable(), false));

        BlobRef chunk = saved.chunks().getFirst();
        assertThat(askDisk(new BlobRequest.Read(chunk.sha256(), chunk.size(), 0)))
                .isInstanceOf(BlobAnswer.Piece.class);
        assertThat(toCollecting).isEqualTo(new BlobAnswer.Silence());
    }

    @Test
    void norDoesItNoteAResultAsSaved() throws Exception {
        var _ = askDisk(
                new BlobRequest.Confirm(run.id(), run.identity(), RunSerial.NONE, List.of(other.named("forged"))));

        assertThatARecoveryFindsTheRunAsItWas(List.of());
    }

    @Test
    void theLeaderTakesNoDeletionReleaseOrSettingFromItsIndex() {
        owner.hold(run.identity(), "audit");
        Tombstones before = owner.status().tombstones();
        Holds.Hold hold = before.holds().placedOn(run.identity()).getFirst();
        var forged = new Tombstones(
                new TreeMap<>(),
                Set.of(run.identity()),
                NumberRanges.EMPTY,
                new Safeguards(Safeguards.Setting.of("/elsewhere", 1), Safeguards.Setting.UNSET),
                new Holds(
                        new TreeMap<>(), new TreeMap<>(Map.of(hold.nonce(), NumberRanges.of(List.of(hold.number()))))));

        Reply reply = ask(new Request.UpdateIndex(
                99, LeaderHistory.Point.START, new IndexOutline(Map.of(), Set.of(), 0, 0), null, forged));

        assertThat(reply).isInstanceOf(Reply.IndexUpdates.class);
        assertThat(owner.status().runs()).hasSize(1);
        assertThat(owner.status().tombstones()).isEqualTo(before);
    }

    @Test
    void aRecoveryTakesNoDeletionFromItsDisk() throws Exception {
        showAsOwnDisk(new DiskContents(List.of(), Set.of(), List.of())
                .with(new Tombstones(
                        new TreeMap<>(), Set.of(run.identity()), NumberRanges.EMPTY, Safeguards.NONE, Holds.NONE)));

        assertThatARecoveryFindsTheRunAsItWas(List.of(workersAddress));
    }

    @Test
    void norOtherBytesOrAnotherEndOfARun() throws Exception {
        var cancel = new RunListing.Stop(Phase.CANCELLED, null, "", 2);
        showAsOwnDisk(new DiskContents(
                List.of(new RunListing(run.id(), run.identity(), null, cancel, List.of(other), List.of())),
                Set.of(),
                List.of()));

        assertThatARecoveryFindsTheRunAsItWas(List.of(workersAddress));
    }

    @Test
    void butARunThatOnlyItsDiskKnowsIsStillFound() throws Exception {
        showAsOwnDisk(new DiskContents(
                List.of(new RunListing(9, "later", null, null, List.of(), List.of())), Set.of(), List.of()));

        assertThat(foundWith(List.of(workersAddress)))
                .extracting(found -> found.listing().identity())
                .containsExactly(run.identity(), "later");
    }

    @Test
    void aRunThatItMakesUpCannotTakeTheSerialOfAnother() throws Exception {
        Lifecycle real = foundWith(List.of()).getFirst().listing().lifecycle();
        showAsOwnDisk(new DiskContents(
                List.of(new RunListing(9, "listed", null, null, List.of(), List.of(), real)), Set.of(), List.of()));
        storeAsResultOf("labelled", real.serial());

        assertThatARecoveryFindsTheRunAsItWas(List.of(workersAddress));
    }

    @Test
    @OpenBug(name = "worker-key-forges-results", symptom = "the runs that a recovery finds")
    void itCannotStoreAResultThatNoProgramPublished() throws Exception {
        storeAsResultOf("labelled", new RunSerial(1, 1));

        assertThat(foundWith(List.of())).as("the runs that a recovery finds").hasSize(1);
    }

    @Test
    void itCannotReadTheLogOfChanges() {
        assertThat(ask(new Request.ReadChanges(ChangeIds.NONE))).isInstanceOf(Reply.Refused.class);
    }

    private void assertThatARecoveryFindsTheRunAsItWas(List<Address> others) throws Exception {
        assertThat(foundWith(others)).singleElement().satisfies(found -> {
            assertThat(found.listing().confirmed()).containsExactly(saved);
            assertThat(found.listing().isCancelled()).isFalse();
        });
    }

    private List<FoundRun> foundWith(List<Address> others) throws Exception {
        try (Recovery recovery = Recovery.inspect(config, others)) {
            assertThat(recovery.survivors().silent()).isEmpty();
            return recovery.survivors().runs();
        }
    }

    private void storeAsResultOf(String identity, RunSerial serial) {
        byte[] bytes = "a result".getBytes(StandardCharsets.UTF_8);
        var label = new ResultLabel(10, identity, serial, "any");
        var _ = askDisk(new BlobRequest.Write(
                1, new RetentionClass.Durable(), saved.sha256(), bytes.length, 0, 0, label, SharedBytes.of(bytes, 0)));
    }

    private void showAsOwnDisk(DiskContents contents) {
        var inventory = new Reply.Inventory(new Reply.Whereabouts(ClusterGeneration.FIRST, 7), contents, 1);
        new Calls(worker)
                .serve(request -> CompletableFuture.completedFuture(
                        switch (request) {
                            case Request.Inventory _ -> inventory;
                            case Request.ReadBack _ -> new Reply.Intact(List.of());
                            default -> new Reply.Redirect(null);
                        }));
    }

    private Reply ask(Request request) {
        return new Calls(worker).send(server.address(), request, PATIENCE).join();
    }

    private BlobAnswer askDisk(BlobRequest request) {
        byte[] body =
                RecordCodec.of(BlobRequest.Addressed.class).encode(new BlobRequest.Addressed(server.disk(), request));
        return worker.request(server.address(), Service.BLOBS, body, PATIENCE)
                .thenApply(RecordCodec.of(BlobAnswer.class)::decode)
                .exceptionally(_ -> new BlobAnswer.Silence())
                .join();
    }
}
