package idem.cluster.transport;

import idem.engine.ports.SharedBytes;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A request on its way.
 *
 * @param rest follows the body, and never changes; the receiver gets one array
 * @param needsServer whether only an answer from a node that {@link Principal#mayLead} counts
 * @param onAnswer is run when the answer comes, even if the caller has given up by then
 */
public record Call(
        Service service,
        byte[] body,
        @Nullable SharedBytes rest,
        boolean needsServer,
        CompletableFuture<byte[]> answer,
        Runnable onAnswer) {}
