package idem.cluster.leader.queue;

import idem.cluster.leader.queue.Scheduler.Leave;
import idem.cluster.ledger.QueueTicket;
import idem.engine.run.ExecutionState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongFunction;

/** Takes runs off their nodes just after a commit, so that they lose no work. They go back to the queue, or are placed again at once. */
final class Suspensions {
    /** A run whose memory is wanted goes back to its last commit, if it can't make another in this time. */
    static final long MOST_WAIT_MS = 5000;

    private record Notice(int attempt, int committed, long sinceMs) {}

    private final Map<Long, Notice> notices = new HashMap<>();
    private volatile Set<Long> awaited = Set.of();

    /** Says whether a run should take checkpoints now. Any thread may call it. */
    boolean awaitsCommit(long run) {
        return awaited.contains(run);
    }

    /** Takes all the runs that should leave their nodes, and returns the changes for those that are ready. */
    List<QueueTicket.Change> review(
            List<Claim> runs,
            Map<Long, Leave> leaving,
            Set<Long> misplaced,
            LongFunction<ExecutionState> executionOf,
            long nowMs) {
        List<QueueTicket.Change> changes = new ArrayList<>();
        Set<Long> wanted = new HashSet<>();
        for (Claim run : runs) {
            Leave leave = leaving.get(run.id());
            if (run.isQueued() || (leave == null && !misplaced.contains(run.id()))) {
                continue;
            }
            ExecutionState execution = executionOf.apply(run.id());
            if (execution.ended()) {
                continue;
            }
            wanted.add(run.id());
            int attempt = run.ticket().attempt();
            Notice notice = notices.merge(
                    run.id(),
                    new Notice(attempt, execution.committed(), nowMs),
                    (given, fresh) -> given.attempt() == attempt ? given : fresh);
            boolean isReady = execution.committed() > notice.committed()
                    || (leave == Leave.AT_ONCE && nowMs - notice.sinceMs() >= MOST_WAIT_MS);
            if (isReady) {
                QueueTicket next = run.ticket().with(run.need()).suspended();
                changes.add(run.getting(leave == null ? next.admitted(true) : next));
            }
        }
        notices.keySet().retainAll(wanted);
        awaited = Set.copyOf(wanted);
        return changes;
    }
}
