package idem.cluster.logs;

import idem.verifier.logs.LogMessage;
import idem.verifier.stored.Tag;
import java.util.List;

/**
 * Some of what one node has of a run's log.
 *
 * @param dropped how many messages the node has dropped, of those that were written there
 * @param cursor asks for what the node has added since
 * @param losses what other nodes have reported as they left
 */
public record LogPage(
        @Tag(1) List<Dated> messages,
        @Tag(2) long dropped,
        @Tag(3) long cursor,
        @Tag(4) List<Loss> losses) {
    public LogPage(List<Dated> messages, long dropped, long cursor) {
        this(messages, dropped, cursor, List.of());
    }

    /** How many messages a disk has dropped, or has found no room for elsewhere. It counts only while that disk is away. */
    public record Loss(@Tag(1) int disk, @Tag(2) long messages) {}

    /** A message, when it was written by its node's wall clock, and the number of that node's disk. */
    public record Dated(
            @Tag(1) long timeMs,
            @Tag(2) LogMessage message,
            @Tag(3) int disk) {}
}
