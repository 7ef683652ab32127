package idem.cluster.leader.queue;

import idem.cluster.ledger.QueueTicket;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Decides who makes room when a node has stopped a run for lack of memory, and other runs may be to blame. It is a pure function. */
final class Crowding {
    /** Two runs that are taken to need so much of the heaps never start together. Each further stop doubles it. */
    static final int LEAST_HUNGER = 35;

    private Crowding() {}

    /**
     * The run that was stopped goes on from its checkpoint, and the later half of those behind it go back to the queue. If none is
     * behind it, or that has not helped before, it goes back itself, to be tried alone. If its company has left, it just goes on.
     */
    static List<QueueTicket.Change> makeRoom(Claim stopped, List<Claim> runs) {
        List<Claim> running =
                runs.stream().filter(run -> !run.isQueued()).sorted(Claim.ORDER).toList();
        int behind = running.size() - 1 - running.indexOf(stopped);
        boolean goesBack =
                running.size() > 1 && (behind == 0 || stopped.ticket().requeues() > 1);
        List<Claim> evicted =
                goesBack ? List.of(stopped) : running.subList(running.size() - Math.ceilDiv(behind, 2), running.size());
        long hunger = Math.clamp(2 * stopped.ticket().hunger(), LEAST_HUNGER, 100);
        Set<String> programs = new HashSet<>(Set.of(stopped.program()));
        evicted.forEach(run -> programs.add(run.program()));

        List<QueueTicket.Change> changes = new ArrayList<>();
        for (Claim run : runs) {
            QueueTicket next =
                    programs.contains(run.program()) ? run.ticket().withHungerOfAtLeast(hunger) : run.ticket();
            if (run.id() == stopped.id()) {
                next = next.with(run.need()).requeued();
                // What the others held may not be free yet, so the next attempt does not count as one of its own.
                next = goesBack ? next.on(QueueTicket.Terms.PROBATION) : next.admitted(!evicted.isEmpty());
            } else if (evicted.contains(run)) {
                next = next.with(run.need()).requeued().on(QueueTicket.Terms.EVICTED);
            }
            if (!next.equals(run.ticket())) {
                changes.add(run.getting(next));
            }
        }
        return changes;
    }
}
