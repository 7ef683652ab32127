package idem.cluster.overlay;

import idem.cluster.transport.Linger;
import java.util.HashSet;
import java.util.Set;

/**
 * Gathers the urgent frames that a corner passes on to one hub into about one write a round. It is thread-safe.
 *
 * <p>A hub hears from hundreds of nodes in each round of its program, and their packets cost it more than their bytes. It can't end
 * the round without the last of them, so the others lose nothing by waiting for that. A corner expects the senders of one round in
 * the next. Where that is wrong, a frame is late by {@link #HOLD} at most.
 */
final class FanIn {
    static final Linger HOLD = Linger.upTo(34_000_000);

    /** Fewer save less than the holding costs. */
    private static final int LEAST_SENDERS = System.getProperty("idem.trial", "").contains("fanin") ? 6 : 9999;

    /** A hub whose rounds take longer has time for every packet. */
    private static final long LONGEST_ROUND_NS = 400_000_000;

    private Set<Long> heard = new HashSet<>();
    private Set<Long> awaited = new HashSet<>();
    private long roundStartNs;

    FanIn(long nowNs) {
        roundStartNs = nowNs;
    }

    /** Hears of an urgent frame from the node with this key, and returns how long it may wait. */
    synchronized Linger admit(long sender, long nowNs) {
        if (nowNs - roundStartNs > LONGEST_ROUND_NS) {
            heard.clear();
            beginRound(nowNs);
        }
        // While no senders are known, the first that comes again shows that another round has begun.
        if (awaited.isEmpty() && heard.size() >= LEAST_SENDERS && heard.contains(sender)) {
            beginRound(nowNs);
        }
        heard.add(sender);
        if (awaited.remove(sender) && awaited.isEmpty()) {
            beginRound(nowNs);
            return Linger.NONE;
        }
        return awaited.isEmpty() ? Linger.NONE : HOLD;
    }

    private void beginRound(long nowNs) {
        awaited = heard;
        heard = new HashSet<>();
        roundStartNs = nowNs;
    }
}
