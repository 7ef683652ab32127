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
        Runnable onAnswer) {
    /** Returns a first try that ends as this call does, and ends this call too, unless a worker has had a hand in its answer. */
    Call orIfNoServerAnswers(Runnable secondTry) {
        var first = new CompletableFuture<byte[]>();
        var _ = first.whenComplete((reply, failure) -> {
            if (failure == null) {
                answer.complete(reply);
            } else if (NoServerException.caused(failure)) {
                secondTry.run();
            } else {
                answer.completeExceptionally(failure);
            }
        });
        var _ = answer.whenComplete((_, failure) -> {
            if (failure != null) {
                first.completeExceptionally(failure);
            }
        });
        return new Call(service, body, rest, needsServer, first, onAnswer);
    }
}
