package idem.cluster.transport;

import java.util.concurrent.CompletableFuture;

/**
 * Answers a service's requests. It runs on a network thread and must not block. If it throws, or its future fails, the
 * caller gets a {@link RequestFailedException} with the same message.
 */
@FunctionalInterface
public interface RequestHandler {
    CompletableFuture<byte[]> answer(Peer from, byte[] body);
}
