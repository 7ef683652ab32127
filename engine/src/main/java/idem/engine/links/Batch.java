package idem.engine.links;

import idem.engine.futures.FutureName;
import java.util.List;

/**
 * One entry in a sender's log.
 *
 * @param packet room for a {@link Header}, and then the body
 * @param unsettled the futures that it mentions without their values, which must stay pinned while it may be replayed
 */
public record Batch(byte[] packet, List<FutureName> unsettled) {}
