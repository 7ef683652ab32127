package idem.cluster.logs;

import idem.verifier.logs.LogMessage;
import idem.verifier.stored.Tag;
import java.util.List;

/**
 * Some of what one node has of a run's log.
 *
 * @param dropped how many messages the node has dropped, of those that were written there
 * @param cursor asks for what the node has added since
 */
public record LogPage(
        @Tag(1) List<Dated> messages,
        @Tag(2) long dropped,
        @Tag(3) long cursor) {
    /** A message, when it was written by its node's wall clock, and the number of that node's disk. */
    public record Dated(
            @Tag(1) long timeMs,
            @Tag(2) LogMessage message,
            @Tag(3) int disk) {}
}
