package idem.cluster.transport;

import java.util.concurrent.CompletableFuture;

/**
 * A request on its way.
 *
 * @param onAnswer is run when the answer comes, even if the caller has given up by then
 */
public record Call(Service service, byte[] body, CompletableFuture<byte[]> answer, Runnable onAnswer) {}
