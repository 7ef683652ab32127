package idem.engine.skipping;

import java.util.List;
import java.util.Map;

/**
 * What one wired object did in a whole run.
 *
 * @param costNs the time of its turns, roughly
 * @param served how many requests, by {@code Interface.method}
 * @param callers the ids of the other objects that it replied to
 * @param sawIds whether its code looked at anything that follows from an id, such as a reference's hash
 * @param metFutures whether it was sent the future of a request or a task, or replied with one. Those have ids in their words.
 * @param historyWords the length of that {@link Tape}, or {@link Tape#DROPPED}; the next two are the same for the others
 * @param requests how many each of its senders sent, in wiring order; empty without a tape of its history or of digests
 * @param ends of all its senders, if it has such a tape and is merged
 */
public record Profile(
        int id,
        long costNs,
        Map<String, Long> served,
        int[] callers,
        boolean calledItself,
        boolean sawIds,
        boolean metFutures,
        long historyWords,
        long resultWords,
        long digestWords,
        long[] requests,
        List<Skips.ChannelEnd> ends) {
    long wordsOf(Tape tape) {
        return switch (tape) {
            case HISTORY -> historyWords;
            case RESULTS -> resultWords;
            case DIGESTS -> digestWords;
        };
    }

    boolean hasTape() {
        return historyWords != Tape.DROPPED;
    }
}
