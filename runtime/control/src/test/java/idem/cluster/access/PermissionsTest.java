package idem.cluster.access;

import static org.assertj.core.api.Assertions.assertThat;

import idem.cluster.ledger.Checks;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunOptions;
import idem.cluster.protocol.Calls;
import idem.cluster.protocol.LogPosition;
import idem.cluster.protocol.Request;
import idem.cluster.store.BlobRequest;
import idem.cluster.store.ResultLabel;
import idem.cluster.store.RetentionClass;
import idem.cluster.transport.Address;
import idem.cluster.transport.Peer;
import idem.cluster.transport.Principal;
import idem.cluster.transport.Role;
import idem.cluster.transport.RunSerial;
import idem.cluster.transport.Service;
import idem.engine.ports.BlobRef;
import idem.engine.ports.SharedBytes;
import idem.engine.run.RunCommand;
import idem.engine.run.RunState;
import idem.engine.run.SavedResult;
import idem.engine.wire.RecordCodec;
import idem.verifier.heap.RawFields;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A new service or kind of request fails here until it is listed under the least role that may send it. */
class PermissionsTest {
    private static final BlobRef BLOB = new BlobRef("a".repeat(64), 1, List.of(1));
    private static final RunState NEW = RunState.submitted(BLOB, List.of(BLOB), 2);
    private static final String ANNS = UUID.randomUUID().toString();
    private static final String BOBS = UUID.randomUUID().toString();
    private static final Request.Submit SUBMIT = new Request.Submit(ANNS, Origin.UNKNOWN, NEW);
    private static final BlobRequest.Write WRITE = write(new RetentionClass.Durable(), null);

    @Test
    void everyServiceHasChosenItsRole() {
        Map<String, Role> found = new TreeMap<>();
        Stream.of(Service.values()).forEach(service -> found.put(service.name(), Permissions.neededFor(service)));

        assertThat(found).containsExactlyInAnyOrderEntriesOf(table("""
                READER PING MEMBERSHIP CLIENT LOOKUPS BLOBS
                SUBMITTER BUCKETS
                NODE RAFT BULK_RAFT HEALTH FAULTS GOSSIP SPEED TRAITS COORDINATOR HOST INPUT REVOCATIONS
                """));
    }

    @Test
    void everyKindOfRequestHasChosenItsRole() {
        // That one has the role of the request inside it.
        var since = new Request.Since(List.of(), new Request.Revoke(""));
        assertThat(rolesOfKinds(
                        Request.class,
                        SUBMIT,
                        request -> Permissions.neededFor(request instanceof Request.Since ? since : request)))
                .containsExactlyInAnyOrderEntriesOf(table("""
                READER WhoLeads WhyNoLeader Status ListRevoked SignHolds Watch Trace Locate Unreachable Counters Inspect ReadLog
                SUBMITTER Submit BeginCheck GiveUp WiringTwin SkipRuns Cancel Delete Archived AwaitArchive
                OPERATOR Hold Retain Safeguard Drain Drained Remove Revoke ReadChanges Since
                NODE PassOn JoinThrough SurveyNode ConfirmGroup AdmitOtherFoundings
                NODE Allowance Inventory ReadBack EnterGeneration AcceptRestore ReadProgress NoteProgress FoundGroup Unanswered AddTombstones Restore Mend Listing SmallListings Dispute
                NODE EndRecovery Raft Survey TakeReplica Announce Identify Join Ready HoldsReplica Leave SyncIndex UpdateIndex
                NODE MergeLog UncopiedLogs SuspendDeletions WhoIsAwaited GoOnWithout
                NODE KeepLog CheckPlan Rewire Weigh KeepChanges SyncRevocation NoteIssued
                """));
    }

    @Test
    void everyKindOfRequestToADiskHasChosenItsRole() {
        assertThat(rolesOfKinds(BlobRequest.class, WRITE, Permissions::neededFor))
                .containsExactlyInAnyOrderEntriesOf(table("""
                READER Read Verify
                SUBMITTER Write Hold Replicate
                NODE Relay ReplicateLayer Confirm Survey Collect Trim
                """));
    }

    @Test
    void aRequestGetsNoFurtherOnAnotherServiceOrInsideAnother() {
        Request retain = new Request.Retain(1, false);
        assertThat(reaches(Role.OPERATOR, Service.CLIENT, retain)).isTrue();
        for (Service service : Calls.SERVICES) {
            assertThat(reaches(Role.SUBMITTER, service, retain)).isFalse();
            assertThat(reaches(Role.OPERATOR, service, new Request.PassOn(Address.loopback(1), new Request.Status())))
                    .isFalse();
            assertThat(reaches(Role.OPERATOR, service, new Request.WhoLeads(Address.loopback(1), LogPosition.EMPTY)))
                    .isFalse();
        }
    }

    @Test
    void aClientUploadsNoCheckpointAndNoResult() {
        assertThat(reaches(Role.SUBMITTER, WRITE)).isTrue();
        assertThat(reaches(Role.READER, WRITE)).isFalse();
        assertThat(reaches(Role.OPERATOR, write(new RetentionClass.Checkpoint(1, 1), null)))
                .isFalse();
        assertThat(reaches(
                        Role.OPERATOR,
                        write(WRITE.retentionClass(), new ResultLabel(1, ANNS, RunSerial.NONE, "losses"))))
                .isFalse();
    }

    @Test
    void aClientSubmitsOnlyARunThatHasYetToBegin() {
        assertThat(reaches(Role.SUBMITTER, Service.CLIENT, SUBMIT)).isTrue();
        assertThat(List.of(
                        new Request.Submit("", Origin.UNKNOWN, NEW),
                        new Request.Submit(
                                ANNS, Origin.UNKNOWN, NEW.withResults(List.of(new SavedResult("losses", BLOB)))),
                        new Request.Submit(ANNS, Origin.UNKNOWN, NEW.apply(new RunCommand.Finish(BLOB)))))
                .noneMatch(forged -> reaches(Role.OPERATOR, Service.CLIENT, forged));
    }

    @Test
    void aSubmitterChangesOnlyItsOwnRuns() {
        Ledger ledger = Ledger.EMPTY
                .apply(new Entry.Submit(ANNS, Origin.UNKNOWN.submittedBy("ann"), NEW))
                .apply(new Entry.Submit(BOBS, Origin.UNKNOWN.submittedBy("bob"), NEW));
        Function<Request.ForLeader, Optional<String>> objection =
                request -> Permissions.objectionTo(ann(Role.SUBMITTER), request, ledger);

        assertThat(Stream.of(
                                new Request.Cancel(1),
                                new Request.Delete(ANNS),
                                new Request.Archived(1, Map.of(ANNS, true)),
                                new Request.Archived(1, Map.of(BOBS, false)),
                                twinOf(ANNS),
                                new Request.SkipRuns(1_000))
                        .map(objection))
                .allMatch(Optional::isEmpty);
        assertThat(Stream.of(
                                new Request.Cancel(2),
                                new Request.Cancel(3),
                                new Request.Delete(BOBS),
                                new Request.Archived(1, Map.of(ANNS, true, BOBS, true)),
                                new Request.Delete("to come"),
                                twinOf(BOBS))
                        .map(objection))
                .allMatch(Optional::isPresent);
    }

    @Test
    void aSubmitterSkipsNumbersButNotAllOfThem() {
        assertThat(reaches(Role.SUBMITTER, Service.CLIENT, new Request.SkipRuns(1_000)))
                .isTrue();
        assertThat(reaches(Role.SUBMITTER, Service.CLIENT, new Request.SkipRuns(Long.MAX_VALUE)))
                .isFalse();
    }

    private static Request.Submit twinOf(String identity) {
        var origin = new Origin("twin", BLOB, "", BLOB, "", "", 0, RunOptions.NONE.with(Checks.NONE.ofTwin(identity)));
        return new Request.Submit(UUID.randomUUID().toString(), origin, NEW);
    }

    /** Every kind but that of the {@code example} is tried with fields that are all zero or null. */
    private static <T> Map<String, Role> rolesOfKinds(Class<T> sealed, T example, Function<T, Role> rule) {
        Map<String, Role> roles = new TreeMap<>();
        for (Class<?> kind : RecordCodec.kindsOf(sealed)) {
            roles.put(
                    kind.getSimpleName(),
                    rule.apply(kind.isInstance(example) ? example : sealed.cast(RawFields.allocate(kind))));
        }
        return roles;
    }

    private static Map<String, Role> table(String lines) {
        Map<String, Role> roles = new TreeMap<>();
        lines.lines()
                .map(line -> List.of(line.split(" ")))
                .forEach(words ->
                        words.stream().skip(1).forEach(kind -> roles.put(kind, Role.valueOf(words.getFirst()))));
        return roles;
    }

    private static BlobRequest.Write write(RetentionClass retentionClass, ResultLabel label) {
        return new BlobRequest.Write(1, retentionClass, BLOB.sha256(), 1, 0, 0, label, SharedBytes.of(new byte[1], 0));
    }

    private static boolean reaches(Role role, BlobRequest request) {
        return reaches(
                role,
                Service.BLOBS,
                RecordCodec.of(BlobRequest.Addressed.class).encode(new BlobRequest.Addressed(1, request)));
    }

    private static boolean reaches(Role role, Service service, Request request) {
        return reaches(role, service, Calls.REQUESTS.encode(request));
    }

    private static boolean reaches(Role role, Service service, byte[] body) {
        var reached = new AtomicBoolean();
        new RoleAuthorizer().answer(new Peer(null, 1, ann(role)), service, body, (_, _) -> {
            reached.set(true);
            return CompletableFuture.completedFuture(body);
        });
        return reached.get();
    }

    private static Principal ann(Role role) {
        return new Principal("ann", role, "0123456789abcdef", Instant.MAX, List.of());
    }
}
