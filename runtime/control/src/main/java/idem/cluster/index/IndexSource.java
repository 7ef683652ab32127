package idem.cluster.index;

import idem.cluster.ledger.IndexFeed;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.IndexSummary;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import java.util.function.Consumer;

/** One leader's side of each {@link IndexExchange}. It is thread-safe, and its first answer goes through every result. */
public final class IndexSource {
    private final long nonce;
    private final IndexFeed feed = new IndexFeed();

    /** The ledger's tombstones as they last were, and the version at which a request first found them so. */
    private Tombstones tombstones = Tombstones.NONE;

    private long tombstonesChangedAt;

    /** Takes the nonce of the leader's reign. */
    public IndexSource(long nonce) {
        this.nonce = nonce;
    }

    /**
     * Answers from a ledger that has the request's tombstones.
     *
     * @param onReport is told all that the index knows beyond that ledger, if the request shows that
     */
    public Reply.IndexUpdates answer(Request.UpdateIndex request, Ledger ledger, Consumer<IndexSummary> onReport) {
        LeaderHistory.Point last = request.answeredAt();
        boolean followsOwnAnswer = last.nonce() == nonce;
        boolean hasTombstones = last.version() >= lastChangeOfTombstones(ledger) && followsOwnAnswer;
        IndexFeed.Answer answer = feed.answer(request.outline(), ledger, request.unheeded());
        // After this leader's answer, an index lists every run on which it differs. After another's, it may have left
        // out some tombstones.
        boolean leavesNothingOut = followsOwnAnswer
                || (last.equals(LeaderHistory.Point.START)
                        && answer.digestsOfRest().isEmpty());
        IndexSummary report = request.report();
        IndexSummary ahead = report != null && leavesNothingOut ? report.beyond(ledger) : null;
        if (ahead != null) {
            onReport.accept(ahead);
        }
        return new Reply.IndexUpdates(
                new LeaderHistory.Point(nonce, ledger.version()),
                answer,
                hasTombstones ? null : ledger.deletions().tombstones(),
                ahead != null,
                IndexSummary.EMPTY.equals(ahead));
    }

    private synchronized long lastChangeOfTombstones(Ledger ledger) {
        if (!ledger.deletions().tombstones().equals(tombstones)) {
            tombstonesChangedAt = Math.max(tombstonesChangedAt, ledger.version());
        }
        tombstones = ledger.deletions().tombstones();
        return tombstonesChangedAt;
    }
}
