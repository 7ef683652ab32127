package idem.cluster.access;

import idem.cluster.protocol.Calls;
import idem.cluster.protocol.Reply;
import idem.cluster.store.BlobRequest;
import idem.cluster.transport.Authorizer;
import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.Peer;
import idem.cluster.transport.Principal;
import idem.cluster.transport.RequestFailedException;
import idem.cluster.transport.RequestHandler;
import idem.cluster.transport.Role;
import idem.cluster.transport.Service;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Holds a client's requests to the {@link Permissions}, before any handler sees them. One that it can't decode fails. */
public final class RoleAuthorizer implements Authorizer {
    private final DistinctLog log = new DistinctLog();

    @Override
    public CompletableFuture<byte[]> answer(Peer from, Service service, byte[] body, RequestHandler handler) {
        return objectionTo(from.principal(), Permissions.neededFor(service), service.name())
                .or(() -> objectionToBody(from.principal(), service, body))
                .map(why -> refusal(service, why))
                .orElseGet(() -> handler.answer(from, body));
    }

    private Optional<String> objectionToBody(Principal who, Service service, byte[] body) {
        if (Calls.SERVICES.contains(service)) {
            var request = Calls.REQUESTS.decode(body);
            return objectionTo(
                    who,
                    Permissions.neededFor(request),
                    Calls.unwrap(request).getClass().getSimpleName());
        }
        if (service == Service.BLOBS) {
            BlobRequest request = BlobRequest.decode(body);
            return objectionTo(
                    who, Permissions.neededFor(request), request.getClass().getSimpleName());
        }
        return service == Service.PING || service == Service.BUCKETS
                ? Optional.empty()
                : objectionTo(who, Role.NODE, service.name());
    }

    private Optional<String> objectionTo(Principal who, Role needed, String kind) {
        Optional<String> objection = Permissions.objectionTo(who, needed);
        objection.ifPresent(
                _ -> log.report("refused a request (" + kind + ") that " + who.certificate() + " does not allow"));
        return objection;
    }

    /** A client would send a request again after a failure, and does not after a refusal. */
    private static CompletableFuture<byte[]> refusal(Service service, String why) {
        return Calls.SERVICES.contains(service)
                ? CompletableFuture.completedFuture(Calls.REPLIES.encode(new Reply.Refused(why)))
                : CompletableFuture.failedFuture(new RequestFailedException(why));
    }
}
