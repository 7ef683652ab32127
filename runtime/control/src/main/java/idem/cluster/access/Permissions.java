package idem.cluster.access;

import idem.cluster.ledger.IdentitySeed;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.store.BlobRequest;
import idem.cluster.store.RetentionClass;
import idem.cluster.transport.Principal;
import idem.cluster.transport.Role;
import idem.cluster.transport.Service;
import idem.engine.run.RunState;
import idem.engine.run.Skipping;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Decides who may send what. The switches have no default, so a new kind of message does not compile until it has a role. When in
 * doubt, give it {@link Role#NODE}. See journal/roles.md.
 */
public final class Permissions {
    private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

    /** This leaves half of the numbers that a {@link idem.cluster.transport.RunTag} can hold. */
    private static final long HIGHEST_NUMBER_SKIPPED = Integer.MAX_VALUE;

    private Permissions() {}

    /** Returns the least role that may use a service at all. Its requests may need more. */
    static Role neededFor(Service service) {
        return switch (service) {
            case PING, MEMBERSHIP, CLIENT, LOOKUPS, BLOBS -> Role.READER;
            case BUCKETS -> Role.SUBMITTER;
            case RAFT, BULK_RAFT, HEALTH, FAULTS, GOSSIP, SPEED, TRAITS, COORDINATOR, HOST, INPUT, REVOCATIONS ->
                Role.NODE;
        };
    }

    static Role neededFor(Request request) {
        return switch (request) {
            case Request.Since since -> neededFor(since.request());
            case Request.WhoLeads asked -> asked.voting() == null ? Role.READER : Role.NODE;
            case Request.WhyNoLeader _,
                    Request.Status _,
                    Request.ListRevoked _,
                    Request.SignHolds _,
                    Request.Watch _,
                    Request.Trace _,
                    Request.Locate _,
                    Request.Unreachable _,
                    Request.Counters _,
                    Request.Inspect _,
                    Request.ReadLog _ -> Role.READER;
            case Request.Submit submit -> isNew(submit) ? Role.SUBMITTER : Role.NODE;
            case Request.SkipRuns skip -> skip.lastRun() <= HIGHEST_NUMBER_SKIPPED ? Role.SUBMITTER : Role.NODE;
            case Request.BeginCheck _,
                    Request.GiveUp _,
                    Request.WiringTwin _,
                    Request.Cancel _,
                    Request.Delete _,
                    Request.Archived _,
                    Request.AwaitArchive _ -> Role.SUBMITTER;
            case Request.Hold _,
                    Request.Retain _,
                    Request.Safeguard _,
                    Request.Drain _,
                    Request.Drained _,
                    Request.Remove _,
                    Request.Revoke _,
                    Request.ReadChanges _ -> Role.OPERATOR;
            // A node would send what these carry in its own name.
            case Request.PassOn _, Request.JoinThrough _, Request.SurveyNode _ -> Role.NODE;
            // A recovery writes results and unchecked programs into the ledger, and deletes runs in spite of holds.
            case Request.Allowance _,
                    Request.Inventory _,
                    Request.ReadBack _,
                    Request.EnterGeneration _,
                    Request.FoundGroup _,
                    Request.AcceptRestore _,
                    Request.WhoIsAwaited _,
                    Request.GoOnWithout _,
                    Request.SuspendDeletions _,
                    Request.Unanswered _,
                    Request.ConfirmGroup _,
                    Request.AdmitOtherFoundings _,
                    Request.AddTombstones _,
                    Request.Restore _,
                    Request.Mend _,
                    Request.Listing _,
                    Request.SmallListings _,
                    Request.Dispute _,
                    Request.EndRecovery _ -> Role.NODE;
            case Request.Raft _,
                    Request.Survey _,
                    Request.TakeReplica _,
                    Request.Announce _,
                    Request.Identify _,
                    Request.Join _,
                    Request.Ready _,
                    Request.HoldsReplica _,
                    Request.Leave _,
                    Request.ReadProgress _,
                    Request.NoteProgress _,
                    Request.SyncIndex _,
                    Request.UpdateIndex _,
                    Request.KeepLog _,
                    Request.MergeLog _,
                    Request.UncopiedLogs _,
                    Request.CheckPlan _,
                    Request.Rewire _,
                    Request.Weigh _,
                    Request.KeepChanges _,
                    Request.SyncRevocation _,
                    Request.NoteIssued _ -> Role.NODE;
        };
    }

    static Role neededFor(BlobRequest request) {
        return switch (request) {
            case BlobRequest.Read _, BlobRequest.Verify _ -> Role.READER;
            // A disk does not check a checkpoint against its hash, and a label makes a blob a result.
            case BlobRequest.Write write ->
                write.retentionClass() instanceof RetentionClass.Durable && write.label() == null
                        ? Role.SUBMITTER
                        : Role.NODE;
            case BlobRequest.Hold _, BlobRequest.Replicate _ -> Role.SUBMITTER;
            case BlobRequest.Relay _,
                    BlobRequest.ReplicateLayer _,
                    BlobRequest.Confirm _,
                    BlobRequest.Survey _,
                    BlobRequest.Collect _,
                    BlobRequest.Trim _ -> Role.NODE;
        };
    }

    /**
     * Says why a node may not send a request, if so. Any request that follows the grid counts as a worker's, whoever sent it, so only those
     * that are listed here may, and servers among themselves may read the log of changes.
     */
    public static Optional<String> objectionToNode(Principal who, Request request) {
        return who.role() != Role.WORKER
                        || isForWorkers(request)
                        || (who.mayLead() && request instanceof Request.ReadChanges)
                ? Optional.empty()
                : objectionTo(who, neededFor(request));
    }

    private static boolean isForWorkers(Request request) {
        return switch (request) {
            case Request.Join join -> join.who().worker();
            case Request.Ready ready -> ready.who().worker();
            case Request.Leave leave -> leave.who().worker();
            case Request.JoinThrough through -> isForWorkers(through.join());
            case Request.PassOn call ->
                call.request() instanceof Request.ListRevoked
                        || (call.request() instanceof Request.Ready ready && isForWorkers(ready));
            // A worker may have been started at a voter's address.
            case Request.HoldsReplica report -> report.held().isEmpty();
            case Request.UpdateIndex _, Request.Inventory _, Request.KeepLog _, Request.MergeLog _, Request.Weigh _ ->
                true;
            default -> false;
        };
    }

    /** Says why a role is not enough, if it is not. */
    public static Optional<String> objectionTo(Principal who, Role needed) {
        return who.role().includes(needed)
                ? Optional.empty()
                : Optional.of(who.name() + " has the role " + who.role().word() + ", and this needs the role "
                        + needed.word() + "; use a cluster folder that has it");
    }

    /** Says why a submitter may not make a request that its role allows, if so. A run that it names must exist already. */
    public static Optional<String> objectionTo(Principal submitter, Request.ForLeader request, Ledger ledger) {
        return switch (request) {
            case Request.Cancel(long run) ->
                unlessOwn(
                        submitter, ledger.run(run), Reply.Refused.noSuchRun(run).why());
            case Request.Delete(String identity)
            when !ledger.deletions().recent().contains(identity) -> unlessOwn(submitter, identity, ledger);
            // The retention rule may then delete them.
            case Request.Archived archived ->
                archived.isWhole().entrySet().stream()
                        .filter(Map.Entry::getValue)
                        .map(Map.Entry::getKey)
                        .flatMap(identity -> unlessOwn(submitter, identity, ledger).stream())
                        .findFirst();
            // A twin that is cancelled, or differs, fails its run.
            case Request.Submit twin
            when twin.origin().checks().isTwin() ->
                unlessOwn(submitter, twin.origin().checks().twinOf(), ledger);
            default -> Optional.empty();
        };
    }

    /** Says why a client may not start a run under the identity that it has sent, if so. */
    public static Optional<String> objectionToIdentity(Request.ForLeader request, Ledger ledger) {
        if (!(request instanceof Request.Submit submit)) {
            return Optional.empty();
        }
        IdentitySeed seed = submit.seed();
        if (seed == null || !seed.identity().toString().equals(submit.identity())) {
            return Optional.of("a client can't choose its run's identity; submit with `idem submit`");
        }
        return seed.isFreshIn(ledger)
                        || ledger.runWithIdentity(submit.identity()).isPresent()
                ? Optional.empty()
                : Optional.of(
                        "run " + submit.identity()
                                + " may be among those that were deleted or lost since its submission began; submit it again if you want it");
    }

    private static Optional<String> unlessOwn(Principal submitter, String identity, Ledger ledger) {
        return unlessOwn(
                submitter,
                ledger.runWithIdentity(identity),
                "there is no run " + identity + "; it may have been deleted");
    }

    private static Optional<String> unlessOwn(Principal submitter, Optional<RunRecord> found, String ifAbsent) {
        return found.isEmpty()
                ? Optional.of(ifAbsent)
                : found.filter(run -> !run.origin().submitter().equals(submitter.name()))
                        .map(run -> "run " + run.id() + " was not submitted by " + submitter.name()
                                + "; ask its submitter, or an operator");
    }

    /** Any other state could name results that no program made, checkpoints that no node wrote, or blobs for which no disk is asked. */
    private static boolean isNew(Request.Submit submit) {
        RunState state = submit.state();
        return UUID.matcher(submit.identity()).matches()
                && state.durableBlobs().stream().allMatch(Origin::isKnown)
                && state.equals(RunState.submitted(
                                state.plan(),
                                state.packs(),
                                state.execution().shards().size())
                        .along(state.line())
                        .withInput(state.input())
                        .withWiringInput(state.wiringInput())
                        .with(Skipping.of(state.skipping().fingerprints())));
    }
}
