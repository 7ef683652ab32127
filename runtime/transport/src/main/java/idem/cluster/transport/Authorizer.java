package idem.cluster.transport;

import java.util.concurrent.CompletableFuture;

/** Stands between a node's handlers and every request from a process that lacks a node's certificate. It must not block. */
@FunctionalInterface
public interface Authorizer {
    /** Is in force until a node names another. */
    Authorizer REFUSING = (_, _, _, _) ->
            CompletableFuture.failedFuture(new RequestFailedException("this node does not serve clients yet"));

    /** Returns a refusal, or what the {@code handler} answers. */
    CompletableFuture<byte[]> answer(Peer from, Service service, byte[] body, RequestHandler handler);
}
