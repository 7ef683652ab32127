package idem.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import idem.api.Program;
import idem.api.Publisher;
import idem.api.Wiring;
import idem.bugs.OpenBug;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.IdentitySeed;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Origin;
import idem.cluster.membership.Directory;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.LedgerPosition;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.RunStatus;
import idem.cluster.store.BlobAnswer;
import idem.cluster.store.BlobClient;
import idem.cluster.store.BlobRequest;
import idem.cluster.store.RetentionClass;
import idem.cluster.transport.Address;
import idem.cluster.transport.Authority;
import idem.cluster.transport.Build;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.FreePorts;
import idem.cluster.transport.Role;
import idem.cluster.transport.Service;
import idem.cluster.transport.Transport;
import idem.engine.partition.PlacementOrder;
import idem.engine.plan.Submission;
import idem.engine.ports.BlobRef;
import idem.engine.ports.SharedBytes;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.engine.wire.RecordCodec;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.program.CheckedProgram;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Clients with real certificates send a real node what no command would. Each test ends with a sound run. */
@Timeout(120)
class OddRequestsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final CheckedProgram PROGRAM = Verifier.check(ProgramSource.ofClass(Note.class), MemoryInput.EMPTY);

    private final Map<Role, Transport> transports = new EnumMap<>(Role.class);

    private NodeRunner node;
    private NodeRecord record;
    private ClusterClient owner;
    private RunStatus ownersRun;
    private BlobRef ownersResult;

    public static final class Note implements Program {
        public interface Writing {
            void write();
        }

        private record Writer(Publisher results) implements Writing {
            @Override
            public void write() {
                results.publish("note", "a result");
            }
        }

        @Override
        public void wire(Wiring wiring) {
            wiring.create("writer", Writing.class, new Writer(wiring.publisher("note")))
                    .write();
        }
    }

    @BeforeEach
    void startWithOneResult(@TempDir Path root) throws IOException {
        Address address = FreePorts.onLoopback(1).getFirst();
        ClusterConfig config = ClusterConfig.create(root.resolve("owner"), List.of(address), true);
        var settings = new NodeSettings(config, address, "machine", root.resolve("data"), 1, false, false);
        Node.format(settings);
        node = NodeRunner.start(settings);
        for (Role role : Role.values()) {
            Path folder = root.resolve(role.word());
            var _ = Authority.in(root.resolve("owner")).issue(role.word(), role, Duration.ofDays(1), folder);
            transports.put(role, Transport.client(ClusterConfig.load(folder)));
        }
        owner = ClusterClient.connect(config);
        record = owner.awaitMembers(1).live().getFirst();
        ownersRun = runAsOwner();
        ownersResult = owner.results(ownersRun.id()).getFirst().chunks().getFirst();
    }

    @AfterEach
    void requireThatTheClusterStillWorks() throws IOException {
        try (var _ = node;
                var _ = owner) {
            transports.values().forEach(Transport::close);
            assertThat(owner.fetch(ownersResult)).asString().isEqualTo("a result");
            assertThat(runAsOwner().phase()).isEqualTo(Phase.FINISHED);
        }
    }

    @Test
    void theNodeItselfRefusesWhatARoleForbids() {
        assertRefused(Role.READER, submissionOf(soundState()), "needs the role submitter");
        assertThat(List.of(new Request.Cancel(1), new Request.GiveUp(List.of())))
                .allMatch(request -> ask(Role.READER, request) instanceof Reply.Refused);
        assertThat(List.of(
                        new Request.Delete(ownersRun.identity()),
                        new Request.Hold(ownersRun.identity(), "mine"),
                        new Request.Retain(1, false),
                        new Request.Drain(record.address(), true),
                        new Request.Revoke("0".repeat(16))))
                .allMatch(request -> ask(Role.SUBMITTER, request) instanceof Reply.Refused);
        assertThat(List.of(new Request.Inventory(), new Request.EndRecovery(), new Request.Leave(record.who())))
                .allMatch(request -> ask(Role.OPERATOR, request) instanceof Reply.Refused);
        assertThat(askDisk(Role.OPERATOR, new BlobRequest.Survey(""))).isEqualTo(new BlobAnswer.Silence());
    }

    @Test
    @OpenBug(name = "reader-suspends-deletions", symptom = "whether deletions are suspended")
    void aStateThatAReaderMakesUpSuspendsNoDeletions() {
        var madeUp = new LedgerPosition(0, 1, Long.MAX_VALUE);

        assertThat(ask(Role.READER, new Request.Since(List.of(madeUp), new Request.Status())))
                .isEqualTo(new Reply.Behind());

        // This entry comes after any that the reader has caused.
        owner.hold(ownersRun.identity(), "later");
        assertThat(owner.status().deletionsAreSuspended())
                .as("whether deletions are suspended")
                .isFalse();
    }

    @Test
    void aReadOutsideABlobCastsNoDoubtOnIt() {
        for (int offset : new int[] {ownersResult.size() + 1, -1}) {
            var _ = askDisk(Role.READER, new BlobRequest.Read(ownersResult.sha256(), ownersResult.size(), offset));
        }

        assertThat(((BlobAnswer.Stock) askDisk(Role.NODE, new BlobRequest.Survey(""))).doubted())
                .isEmpty();
    }

    @Test
    void anUploadUnderAnothersHashIsNotHeldAgainstTheDisk() {
        var write = new BlobRequest.Write(
                1, new RetentionClass.Durable(), ownersResult.sha256(), 0, 0, 0, null, SharedBytes.of(new byte[0], 0));

        assertThat(askDisk(Role.SUBMITTER, write)).isNotEqualTo(new BlobAnswer.Done());
        assertThat(node.whyNotReady()).isEmpty();
    }

    /** Repair goes by one size for each hash, whichever run has given it, and can't copy a blob with the wrong one. */
    @Test
    void aSubmissionCannotGiveABlobAnotherSize() {
        var resized = new BlobRef(ownersResult.sha256(), ownersResult.size() + 1, ownersResult.holders());

        assertThat(ask(Role.SUBMITTER, submissionOf(soundState().withInput(List.of(resized)))))
                .isEqualTo(new Reply.StoreAgain(List.of(resized)));
    }

    @Test
    void norNameOneThatNoDiskIsAskedFor() {
        var unknown = new BlobRef(Origin.UNKNOWN.jar().sha256(), Integer.MAX_VALUE, ownersResult.holders());

        assertRefused(Role.SUBMITTER, submissionOf(soundState().withInput(List.of(unknown))), "needs the role node");
    }

    @Test
    void givingUpTakesOnlyWhatNoRunNames() {
        BlobRef spare = store(new byte[] {1});

        var _ = ask(Role.SUBMITTER, new Request.GiveUp(List.of(ownersResult.sha256(), spare.sha256())));

        InProcessCluster.await(
                () -> askDisk(Role.READER, new BlobRequest.Verify(spare.sha256())) instanceof BlobAnswer.Missing);
        assertThat(askDisk(Role.READER, new BlobRequest.Verify(ownersResult.sha256())))
                .isEqualTo(new BlobAnswer.Done());
    }

    /** The cluster can't tell a new identity from that of a run which was deleted long ago. */
    @Test
    void noClientChoosesItsRunsIdentity() {
        Request.Submit sound = submissionOf(soundState());
        var chosen = new Request.Submit(
                UUID.randomUUID().toString(), sound.origin(), sound.state(), null, sound.seed(), null);

        assertRefused(Role.SUBMITTER, chosen, "can't choose its run's identity");
        assertRefused(Role.OPERATOR, chosen, "can't choose its run's identity");
    }

    @Test
    void norSubmitsADeletedRunAgain() {
        Request.Submit first = submissionOf(soundState());
        long run = ((Reply.Submitted) ask(Role.NODE, first)).run();
        var _ = owner.await(run, _ -> {}, _ -> {});
        owner.delete(first.identity());

        assertRefused(Role.SUBMITTER, first, "deleted or lost since");
        assertRefused(Role.OPERATOR, first, "deleted or lost since");
    }

    /** A packet has 32 bits for its run's number. */
    @Test
    void noClientUsesTheRunsNumbersUp() {
        assertThat(ask(Role.OPERATOR, new Request.SkipRuns((1L << Integer.SIZE) - 2)))
                .isInstanceOf(Reply.Refused.class);
    }

    @Test
    void noHoldIsTooLateToBeReleased() {
        var _ = ask(Role.OPERATOR, new Request.Hold(ownersRun.identity(), "for ever"));

        assertThat(ask(Role.NODE, new Request.Hold(ownersRun.identity(), ""))).isEqualTo(new Reply.Done());
    }

    @Test
    void aStateThatDoesNotFitItsPlanStopsNoOtherRun() {
        RunState sound = soundState();
        int[] strangers = {-1, 1_000_000};
        for (RunState odd : List.of(
                RunState.submitted(sound.plan(), sound.packs(), 0),
                RunState.submitted(sound.plan(), sound.packs(), 1_000),
                RunState.submitted(
                        sound.plan(), List.of(ownersResult, sound.packs().getLast()), 1),
                sound.along(new PlacementOrder(strangers, new int[0], -1, strangers, strangers)))) {
            assertThat(ask(Role.SUBMITTER, submissionOf(odd))).isInstanceOf(Reply.Refused.class);
            assertThat(ask(Role.NODE, submissionOf(odd))).isInstanceOf(Reply.Submitted.class);

            assertThat(runAsOwner().phase()).isEqualTo(Phase.FINISHED);
        }
    }

    @Test
    void aSubmissionThatNamesMoreChunksThanOneEntryHoldsIsAccepted() {
        RunState state = soundState().withInput(Collections.nCopies(100_000, store(new byte[1])));

        assertThat(ask(Role.NODE, submissionOf(state))).isInstanceOf(Reply.Submitted.class);
    }

    /** No node could wire these submissions, so a refusal for another reason shows nothing. */
    private void assertRefused(Role role, Request.Submit submit, String why) {
        assertThat(ask(role, submit))
                .isInstanceOfSatisfying(
                        Reply.Refused.class,
                        refused -> assertThat(refused.why()).contains(why));
    }

    private RunStatus runAsOwner() {
        return owner.await(owner.submit("note", PROGRAM, new byte[0], Map.of()), _ -> {}, _ -> {});
    }

    private RunState soundState() {
        Submission submission = Submission.inShards(PROGRAM, 1);
        return RunState.submitted(
                store(submission.plan()),
                submission.packsAndOriginals().stream().map(this::store).toList(),
                submission.shards());
    }

    private Request.Submit submissionOf(RunState state) {
        var origin = new Origin("odd", state.plan(), "", state.plan(), "", Build.describe(), 0);
        var seed = new IdentitySeed(UUID.randomUUID().toString(), owner.status().stamp());
        return new Request.Submit(seed.identity().toString(), origin, state, null, seed, null);
    }

    private BlobRef store(byte[] content) {
        var directory = new Directory(_ -> new CompletableFuture<>());
        directory.update(List.of(record), List.of(record.address()), List.of());
        try (var blobs = new BlobClient(transports.get(Role.SUBMITTER), directory)) {
            return blobs.putDurable(content).join();
        }
    }

    private Reply ask(Role role, Request request) {
        Reply reply;
        do {
            reply = new Calls(transports.get(role))
                    .send(record.address(), request, PATIENCE)
                    .join();
        } while (reply instanceof Reply.StillWiring);
        return reply;
    }

    private BlobAnswer askDisk(Role role, BlobRequest request) {
        byte[] body =
                RecordCodec.of(BlobRequest.Addressed.class).encode(new BlobRequest.Addressed(record.disk(), request));
        return transports
                .get(role)
                .request(record.address(), Service.BLOBS, body, PATIENCE)
                .thenApply(RecordCodec.of(BlobAnswer.class)::decode)
                .exceptionally(_ -> new BlobAnswer.Silence())
                .join();
    }
}
