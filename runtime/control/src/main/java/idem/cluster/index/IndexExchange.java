package idem.cluster.index;

import idem.cluster.ledger.IndexFeed;
import idem.cluster.ledger.IndexOutline;
import idem.cluster.ledger.IndexUpdate;
import idem.cluster.ledger.LeaderHistory;
import idem.cluster.ledger.Tombstones;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.Request;
import java.io.IOException;
import java.util.Objects;
import java.util.Set;

/**
 * An index's side of its exchange with one leader. A request lists the runs that are not {@link Positions quiet}, and a digest of the
 * others. If that differs from the ledger's, the answer has a digest for each group of runs, and the next request lists the groups
 * that differ. From then on it lists only those of their runs that still do. So an old disk, or a ledger that is behind, is found out
 * in two rounds, while neither routine nor a new leader costs a list of all runs. Only one thread may call it at a time.
 */
final class IndexExchange {
    /** How far the index may still be behind after an answer. */
    enum Lag {
        /** The leader sent nothing, and nothing is left to read or to tell. */
        NONE,
        SMALL,
        /** The index has yet to list the runs that it differs on, which it does without the least gap. */
        UNKNOWN,
        /**
         * The leader sent so much that it may well have more. That is asked for without the least gap, and without a report, which
         * lists by name each result that was confirmed ahead of the index's position.
         */
        LARGE
    }

    private final ResultIndex index;
    private LeaderHistory.Point answeredAt = LeaderHistory.Point.START;
    private Tombstones leadersTombstones = Tombstones.NONE;
    private Set<String> differingRuns = Set.of();
    private Set<Integer> differingGroups = Set.of();
    private Lag lag = Lag.SMALL;

    IndexExchange(ResultIndex index) {
        this.index = index;
    }

    /** Asks for what the index lacks, after another try at any part of it that gave an error. */
    Request.UpdateIndex request(int node) {
        boolean reports = lag != Lag.LARGE;
        lag = Lag.SMALL;
        if (reports) {
            index.retryUnreadable();
        }
        IndexOutline outline = index.positions().outline(differingRuns, differingGroups);
        Tombstones own = index.tombstonesWithOldHolds();
        return new Request.UpdateIndex(
                node,
                answeredAt,
                outline,
                reports ? index.summaryOf(outline.listed().keySet()) : null,
                leadersTombstones.include(own) ? Tombstones.NONE : own);
    }

    /** Adds whatever the leader has sent in answer to a request. */
    Lag take(Request.UpdateIndex request, Reply.IndexUpdates reply) throws IOException {
        Tombstones deleted = Objects.requireNonNullElse(reply.tombstones(), Tombstones.NONE);
        try {
            if (!index.hasWritten(deleted)) {
                index.keepTombstones(deleted);
            }
        } finally {
            // A full disk must still get to the round in which its report is taken.
            noteDifferences(request, reply);
        }
        IndexFeed.Answer answer = reply.answer();
        index.add(answer.updates());

        boolean isCompared = answer.updates().isEmpty() && differingGroups.isEmpty() && reply.isReportTaken();
        if (isCompared) {
            index.reconcile(reply.knowsAll());
        }
        int results = answer.updates().stream()
                .mapToInt(update -> update.to().results() - update.from().results())
                .sum();
        if (results >= IndexUpdate.MOST_RESULTS && reply.isReportTaken() == (request.report() != null)) {
            lag = Lag.LARGE;
        } else if (!differingGroups.isEmpty() || (request.report() != null && !reply.isReportTaken())) {
            lag = Lag.UNKNOWN;
        } else if (isCompared && !index.isUnreadable() && leadersTombstones.include(index.tombstones())) {
            lag = Lag.NONE;
        }
        return lag;
    }

    /** The digests are of a ledger without the deleted runs, and leave out those that are being sent. */
    private void noteDifferences(Request.UpdateIndex request, Reply.IndexUpdates reply) {
        leadersTombstones = Objects.requireNonNullElse(reply.tombstones(), leadersTombstones);
        differingGroups = index.positions().groupsDifferingFrom(reply.answer().digestsOfRest(), request.outline());
        differingRuns = reply.answer().differing();
        answeredAt = reply.at();
    }
}
