package idem.cluster.access;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import idem.cluster.time.Loop;
import idem.cluster.time.Timeouts;
import idem.cluster.transport.Authorizer;
import idem.cluster.transport.Peer;
import idem.cluster.transport.RequestFailedException;
import idem.cluster.transport.RequestHandler;
import idem.cluster.transport.Revocations;
import idem.cluster.transport.Service;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a node that may have missed a revocation from serving clients. A request waits until the leader has listed the revocations, in
 * answer to a question that was put no more than {@link #LENGTH} before the request came. Requests keep their order.
 */
public final class RevocationLease implements Authorizer {
    /** A revocation is confirmed only this long after it has been synced, when every earlier lease has run out. */
    public static final Duration LENGTH = Duration.ofSeconds(1);

    private record Waiting(long cameNs, CompletableFuture<Void> turn) {}

    private final Authorizer roles;
    private final Revocations revocations;
    private final Supplier<CompletableFuture<Reply>> askLeader;
    private final Loop loop;
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private long endsNs;
    private boolean hasRumour;
    private boolean isAsking;

    /** @param askLeader sends {@link Request.ListRevoked} */
    public RevocationLease(
            Authorizer roles, Revocations revocations, Supplier<CompletableFuture<Reply>> askLeader, Loop loop) {
        this.roles = roles;
        this.revocations = revocations;
        this.askLeader = askLeader;
        this.loop = loop;
        endsNs = loop.nanoTime();
    }

    @Override
    public CompletableFuture<byte[]> answer(Peer from, Service service, byte[] body, RequestHandler handler) {
        return roles.answer(
                from,
                service,
                body,
                (_, _) -> needsLease(service, body) ? answerInTurn(from, body, handler) : handler.answer(from, body));
    }

    /** Asks the leader until it answers, since a worker has named a revocation that this node has not heard of. That is done once in a lease at most. */
    public void checkRumour() {
        loop.execute(() -> {
            if (!hasRumour) {
                hasRumour = true;
                askAboutRumour();
            }
        });
    }

    private void askAboutRumour() {
        loop.after(LENGTH, () -> {
            hasRumour = false;
            var _ = askLeader.get().whenComplete((reply, _) -> {
                if (reply instanceof Reply.Revoked(Set<String> serials)) {
                    revocations.add(serials);
                } else {
                    checkRumour();
                }
            });
        });
    }

    /** A client must be able to learn why there is no leader. The leader hears from a majority before it answers. */
    private static boolean needsLease(Service service, byte[] body) {
        if (!Calls.SERVICES.contains(service)) {
            return service != Service.PING;
        }
        return switch (Calls.REQUESTS.decode(body)) {
            case Request.WhoLeads _, Request.WhyNoLeader _, Request.ForLeader _, Request.Since _ -> false;
            default -> true;
        };
    }

    private CompletableFuture<byte[]> answerInTurn(Peer from, byte[] body, RequestHandler handler) {
        var request = new Waiting(loop.nanoTime(), new CompletableFuture<>());
        CompletableFuture<byte[]> answer = request.turn()
                .thenCompose(_ -> revocations.cover(from.principal())
                        ? CompletableFuture.failedFuture(
                                new RequestFailedException(from.principal().certificate() + " has been revoked"))
                        : handler.answer(from, body));
        loop.execute(() -> {
            waiting.add(request);
            advance();
        });
        return answer;
    }

    private void advance() {
        while (!waiting.isEmpty() && waiting.element().cameNs() - endsNs < 0) {
            waiting.remove().turn().complete(null);
        }
        if (!waiting.isEmpty() && !isAsking) {
            renew();
        }
    }

    private void renew() {
        long askedNs = loop.nanoTime();
        var _ = askLeader
                .get()
                .whenCompleteAsync(
                        (reply, _) -> {
                            if (reply instanceof Reply.Revoked(Set<String> serials)) {
                                isAsking = false;
                                revocations.add(serials);
                                endsNs = askedNs + LENGTH.toNanos();
                                advance();
                            } else {
                                loop.after(Timeouts.RETRY, this::tryAgain);
                            }
                        },
                        loop);
        isAsking = true;
    }

    private void tryAgain() {
        isAsking = false;
        while (!waiting.isEmpty() && loop.nanoTime() - waiting.element().cameNs() > Timeouts.SLOW_ANSWER.toNanos()) {
            waiting.remove()
                    .turn()
                    .completeExceptionally(
                            new RequestFailedException(
                                    "this node can't ask the leader which certificates are revoked, and serves no client until it can"));
        }
        advance();
    }
}
