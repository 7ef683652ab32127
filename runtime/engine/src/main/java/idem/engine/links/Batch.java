package idem.engine.links;

import idem.engine.futures.FutureName;
import java.util.List;

/**
 * A copy of one entry in a sender's log, as a checkpoint holds it.
 *
 * @param body what follows the {@link Header}
 * @param unresolved the futures that it mentions without their values, which must stay pinned while it may be replayed
 */
public record Batch(byte[] body, List<FutureName> unresolved) {}
