package idem.engine.scheduling;

import idem.engine.futures.FutureName;
import idem.engine.tasks.NextTask;
import org.jspecify.annotations.Nullable;

/**
 * What a shard wants a worker for, besides its mail.
 *
 * @param objects whether any of its objects can run
 * @param phase the earliest future that their next requests carry, if that is known
 * @param task the one that it would run first, if it has any
 */
public record Demand(
        boolean objects,
        @Nullable FutureName phase,
        @Nullable NextTask task) {
    public static final Demand ONLY_MAIL = new Demand(false, null, null);
}
