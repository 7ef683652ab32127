package idem.cluster.protocol;

import idem.cluster.time.Timeouts;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterGeneration;
import idem.cluster.transport.NoServerException;
import idem.cluster.transport.Peer;
import idem.cluster.transport.RaftRelays;
import idem.cluster.transport.Service;
import idem.cluster.transport.Signatures;
import idem.cluster.transport.Transport;
import idem.engine.wire.RecordCodec;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Sends and serves {@link Request}s over a transport. */
public final class Calls {
    public static final RecordCodec<Request> REQUESTS = RecordCodec.of(Request.class);
    public static final RecordCodec<Reply> REPLIES = RecordCodec.of(Reply.class);

    /** Any request is served on any of these. */
    public static final List<Service> SERVICES =
            List.of(Service.RAFT, Service.BULK_RAFT, Service.MEMBERSHIP, Service.LOOKUPS, Service.CLIENT);

    private final Transport transport;

    public Calls(Transport transport) {
        this.transport = transport;
    }

    /** Sends a request once. The future may complete on a network thread. */
    public CompletableFuture<Reply> send(Address to, Request request, Duration timeout) {
        // A replica must be made only once, so an offer of one is not left with a node that could hold it up for long.
        boolean betweenReplicas = request instanceof Request.Raft
                || request instanceof Request.Survey
                || request instanceof Request.SurveyNode
                || request instanceof Request.ReadProgress
                || request instanceof Request.NoteProgress
                || request instanceof Request.KeepChanges
                || request instanceof Request.SyncRevocation;
        Optional<Address> goBetween = betweenReplicas ? raftRelays().to(to) : Optional.empty();
        return goBetween.isPresent()
                ? sendDirectly(goBetween.get(), new Request.PassOn(to, request), timeout)
                : sendDirectly(to, request, timeout);
    }

    /** Yields whether a node has a certificate that may lead, and fails if it is silent. */
    public CompletableFuture<Boolean> isServer(Address node, Duration timeout) {
        var question = new Request.WhoLeads();
        return transport
                .requestOfServer(node, serviceOf(question), question.getClass(), REQUESTS.encode(question), timeout)
                .thenApply(_ -> true)
                .exceptionallyCompose(failure -> NoServerException.caused(failure)
                        ? CompletableFuture.completedFuture(false)
                        : CompletableFuture.failedFuture(failure));
    }

    /** Makes another node's call, by no further detour. */
    public CompletableFuture<Reply> passOn(Request.PassOn call) {
        boolean isVote = call.request() instanceof Request.Raft raft
                && (raft.kind() == Request.Raft.Kind.VOTE || raft.kind() == Request.Raft.Kind.VOTE_FOR_ESTABLISHED);
        Duration usual = call.request() instanceof Request.NoteProgress ? Timeouts.NOTE : Timeouts.ANSWER;
        return sendDirectly(call.node(), call.request(), isVote ? Timeouts.VOTE : usual);
    }

    public RaftRelays raftRelays() {
        return transport.raftRelays();
    }

    private CompletableFuture<Reply> sendDirectly(Address to, Request request, Duration timeout) {
        Class<?> kind = unwrap(request).getClass();
        byte[] body = REQUESTS.encode(request);
        CompletableFuture<byte[]> answer = needsServer(to, request)
                ? transport.requestOfServer(to, serviceOf(request), kind, body, timeout)
                : transport.request(to, serviceOf(request), kind, body, timeout);
        return answer.thenApply(REPLIES::decode);
    }

    /** Says whether the answer speaks for the leader, for a voter, or for a further node that may be either. */
    private static boolean needsServer(Address to, Request request) {
        return switch (request) {
            case Request.SurveyNode survey -> !survey.node().equals(to);
            case Request.ForLeader _,
                    Request.Since _,
                    Request.Raft _,
                    Request.TakeReplica _,
                    Request.FoundGroup _,
                    Request.ReadProgress _,
                    Request.NoteProgress _,
                    Request.SyncRevocation _,
                    Request.ReadChanges _,
                    Request.PassOn _,
                    Request.JoinThrough _ -> true;
            default -> false;
        };
    }

    /** Holds a call's failure back for as long as should pass before the call is made again. */
    public CompletableFuture<Reply> failingSlowly(CompletableFuture<Reply> call) {
        return call.exceptionallyCompose(_ -> transport
                .loop()
                .limit(new CompletableFuture<Reply>(), Timeouts.RETRY)
                .exceptionallyCompose(_ -> call));
    }

    /** See {@link idem.cluster.transport.RoundTrips#allowance()}. */
    public Duration allowance() {
        return transport.roundTrips().allowance();
    }

    /** See {@link idem.cluster.transport.RoundTrips#allowance(Address)}. */
    public Duration allowance(Address node) {
        return transport.roundTrips().allowance(node);
    }

    /** Returns the time that is added to the timeout of such a request. */
    public Duration allowance(Address node, Request request) {
        return transport.roundTrips().allowance(node, unwrap(request).getClass());
    }

    /** See {@link idem.cluster.transport.RoundTrips#lastingAllowance}. */
    public Duration lastingAllowance() {
        return transport.roundTrips().lastingAllowance();
    }

    /** Starts to time a vote. What it returns is to be told who has voted. See {@link idem.cluster.transport.RoundTrips#voted}. */
    public Consumer<Address> timeVote() {
        long begunNs = transport.loop().nanoTime();
        return voter -> transport.roundTrips().voted(voter, begunNs);
    }

    /** See {@link idem.cluster.transport.RoundTrips#voteTime}. */
    public Duration voteTime() {
        return transport.roundTrips().voteTime();
    }

    /** See {@link idem.cluster.transport.RoundTrips#woke}. */
    public void woke(Duration late) {
        transport.roundTrips().woke(late);
    }

    /** See {@link idem.cluster.transport.LastHeard}. */
    public Set<Address> heardLately() {
        return transport.lastHeard().lately();
    }

    /** See {@link idem.cluster.transport.Links#rejection}. */
    public Optional<String> rejection() {
        return transport.rejection();
    }

    /** See {@link idem.cluster.transport.Revocations#own}. */
    public Set<String> revokedHere() {
        return transport.revocations().own();
    }

    /** Returns the serials that this process knows to be revoked. */
    public Set<String> revoked() {
        return transport.revocations().serials();
    }

    /** See {@link idem.cluster.transport.Revocations#add}. */
    public void takeAsRevoked(Collection<String> serials) {
        transport.revocations().add(serials);
    }

    /** See {@link idem.cluster.transport.Links#signatures}. */
    public Optional<Signatures> signatures() {
        return transport.signatures();
    }

    public ClusterGeneration generation() {
        return transport.generation();
    }

    /** Answers all requests with {@code handler}, which runs on a network thread and must not block. */
    public void serve(Function<Request, CompletableFuture<Reply>> handler) {
        serveCallers((_, request) -> handler.apply(request));
    }

    /** Does the same for a handler that needs to know who asks. */
    public void serveCallers(BiFunction<Peer, Request, CompletableFuture<Reply>> handler) {
        for (Service service : SERVICES) {
            transport.onRequest(service, (from, body) -> {
                Request request = REQUESTS.decode(body);
                if (request instanceof Request.WhoLeads && from.principal().mayLead()) {
                    Optional.ofNullable(from.address()).ifPresent(raftRelays()::heardFrom);
                }
                return handler.apply(from, request).thenApply(REPLIES::encode);
            });
        }
    }

    /**
     * Asks several nodes who leads. It completes at the first to name a leader, since the others may be silent, and
     * with nothing if none does. The leader named may have fallen since.
     */
    public CompletableFuture<Optional<Leader>> findLeader(Collection<Address> nodes, Duration timeout) {
        return findLeader(nodes, new Request.WhoLeads(), timeout);
    }

    public CompletableFuture<Optional<Leader>> findLeader(
            Collection<Address> nodes, Request.WhoLeads question, Duration timeout) {
        CompletableFuture<Optional<Leader>> found = new CompletableFuture<>();
        CompletableFuture<?>[] answers = nodes.stream()
                .map(node -> send(node, question, timeout).thenAccept(reply -> {
                    if (reply instanceof Reply.Redirect(Leader leader) && leader != null) {
                        found.complete(Optional.of(leader));
                    }
                }))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(answers).whenComplete((_, _) -> found.complete(Optional.empty()));
        return found;
    }

    /** Asks some nodes whether their group has been restored, and awaits a recovery, and returns the words of one that says so. It blocks. */
    public Optional<String> findRestore(Collection<Address> nodes) {
        List<CompletableFuture<Reply>> replies = nodes.stream()
                .map(node ->
                        send(node, new Request.WhyNoLeader(), Timeouts.ANSWER).exceptionally(_ -> new Reply.Done()))
                .toList();
        return replies.stream()
                .flatMap(reply -> reply.join() instanceof Reply.Refused(String why) ? Stream.of(why) : Stream.empty())
                .findFirst();
    }

    /** Returns what is asked, without what the client has seen. */
    public static Request unwrap(Request request) {
        return request instanceof Request.Since since ? since.request() : request;
    }

    private static Service serviceOf(Request request) {
        return switch (request) {
            case Request.Since since -> serviceOf(since.request());
            case Request.Raft raft -> raft.kind().isSnapshot() ? Service.BULK_RAFT : Service.RAFT;
            // Its answer waits for a further node, and so must not count as the network's delay.
            case Request.JoinThrough _ -> Service.CLIENT;
            case Request.PassOn call ->
                serviceOf(call.request()) == Service.BULK_RAFT ? Service.BULK_RAFT : Service.CLIENT;
            case Request.Survey _, Request.SurveyNode _, Request.TakeReplica _ -> Service.RAFT;
            case Request.HoldsReplica _,
                    Request.Announce _,
                    Request.WhoLeads _,
                    Request.WhyNoLeader _,
                    Request.Allowance _,
                    Request.ReadProgress _,
                    Request.Identify _ -> Service.MEMBERSHIP;
            case Request.Locate _, Request.UpdateIndex _, Request.ReadChanges _, Request.Weigh _ -> Service.LOOKUPS;
            case Request.ForLeader _,
                    Request.ForMachine _,
                    Request.ForBuild _,
                    Request.FoundGroup _,
                    Request.AcceptRestore _,
                    Request.WhoIsAwaited _,
                    Request.GoOnWithout _,
                    Request.NoteProgress _,
                    Request.SyncIndex _,
                    Request.KeepChanges _,
                    Request.SyncRevocation _ -> Service.CLIENT;
        };
    }
}
