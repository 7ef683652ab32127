package idem.cluster.leader.queue;

import idem.cluster.leader.AwakeClock;
import idem.cluster.leader.Term;
import idem.cluster.leader.queue.AdmissionPolicy.Decision;
import idem.cluster.leader.queue.AdmissionPolicy.Overflow;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.QueueTicket;
import idem.cluster.ledger.RunRecord;
import idem.cluster.ledger.Twins;
import idem.cluster.protocol.Calls;
import idem.engine.run.ExecutionState;
import idem.engine.run.RunCommand;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the {@link AdmissionPolicy} its facts, and commits what it decides. The queue itself is in the ledger. A new leader
 * only starts the clocks again. A twin goes wherever the run that it confirms does, so the policy is not told of it. Only the control thread may call it.
 */
public final class RunQueue {
    private static final long DECIDE_EVERY_MS = 50;

    /** A run that can't be recovered, as when it waits for a disk, holds up the queue no longer than this. */
    private static final long MOST_RECOVERY_MS = 30_000;

    private static final Logger LOG = LoggerFactory.getLogger(RunQueue.class);

    /** What this leader has seen of a run. */
    private static final class Seen {
        RunRecord run;
        long sinceMs;

        /** The tags of all that were on the nodes during its last attempt, or null if that began under another leader. */
        @Nullable
        Set<Long> company;

        /** Why a node stopped its last attempt, or empty. */
        String lackOfMemory = "";

        /** The epoch that its latest recovery opened, and since when it has been recovering without a commit. */
        int recoveredIn;

        long recoveringSinceMs;

        boolean isRecovering() {
            return run.isAdmitted() && run.state().committedEpoch() < recoveredIn;
        }

        void recovers(int epoch, long nowMs) {
            recoveringSinceMs = isRecovering() ? recoveringSinceMs : nowMs;
            recoveredIn = epoch;
        }

        Seen(RunRecord run, long sinceMs) {
            this.run = run;
            this.sinceMs = sinceMs;
        }
    }

    private final Term term;
    private final AwakeClock clock;
    private final LoadSurvey survey;
    private final Map<Long, Seen> byRun = new HashMap<>();
    private final Map<Long, Integer> places = new HashMap<>();
    private long placesVersion = -1;
    private boolean isAnyQueued;
    private Set<Long> admittedTags = Set.of();
    private long seenVersion = -1;
    private long dueMs;
    private boolean committing;

    public RunQueue(Term term, AwakeClock clock, Calls calls) {
        this.term = term;
        this.clock = clock;
        survey = new LoadSurvey(calls, term.loop());
    }

    public void tick(Ledger ledger) {
        follow(ledger);
        if (!isAnyQueued) {
            survey.forget();
        } else if (!admittedTags.isEmpty()) {
            survey.askIfDue(ledger.roster(), () -> AdmissionPolicy.heapPercentOfInterest(facts()), clock.millis());
        }
        if (!byRun.isEmpty() && !committing && clock.millis() >= dueMs) {
            dueMs = clock.millis() + DECIDE_EVERY_MS;
            carryOut(AdmissionPolicy.decide(facts(), !isAnyQueued || awaitsRecovery(ledger) ? null : survey.load()));
        }
    }

    /** Hears that an attempt at a run, or at its twin, can't go on for lack of memory. */
    public void outOfMemory(RunRecord stopped, String why) {
        follow(term.ledger());
        RunRecord run = stopped.isTwin()
                ? Twins.partnerOf(stopped, term.ledger().runs()).orElse(stopped)
                : stopped;
        Seen seen = byRun.get(run.id());
        if (seen != null && seen.run.ticket().attempt() == stopped.ticket().attempt()) {
            seen.lackOfMemory = why;
            dueMs = clock.millis();
        }
    }

    /** Returns a run's place in the queue of a ledger, which need not be the latest: from 1, or 0 if it is not there. */
    public int placeOf(RunRecord run, Ledger ledger) {
        if (run.isQueued() && ledger.version() != placesVersion) {
            placesVersion = ledger.version();
            places.clear();
            ledger.running().stream()
                    .filter(other -> other.isQueued() && !other.isTwin())
                    .map(other -> factsOf(new Seen(other, 0)))
                    .sorted(AdmissionPolicy.QUEUE_ORDER)
                    .forEachOrdered(other -> places.put(other.id(), places.size() + 1));
        }
        return run.isQueued() ? places.getOrDefault(run.id(), 1) : 0;
    }

    /** Until lost shards are back at work, the nodes seem to have room that they don't. */
    private boolean awaitsRecovery(Ledger ledger) {
        Set<Integer> live = ledger.roster().disks().stream()
                .filter(NodeRecord::isLive)
                .map(NodeRecord::node)
                .collect(Collectors.toSet());
        for (Seen seen : byRun.values()) {
            ExecutionState execution = seen.run.state().execution();
            if (seen.run.isAdmitted()
                    && execution.hasBegun()
                    && !Arrays.stream(execution.nodes()).allMatch(live::contains)) {
                seen.recovers(execution.epoch() + 1, clock.millis());
            }
        }
        return byRun.values().stream()
                .anyMatch(seen -> seen.isRecovering() && clock.millis() - seen.recoveringSinceMs < MOST_RECOVERY_MS);
    }

    private void follow(Ledger ledger) {
        if (ledger.version() <= seenVersion) {
            return;
        }
        seenVersion = ledger.version();
        List<RunRecord> runs =
                ledger.running().stream().filter(run -> !run.isTwin()).toList();
        Set<Long> admittedBefore = admittedTags;
        admittedTags =
                runs.stream().filter(RunRecord::isAdmitted).map(RunRecord::tag).collect(Collectors.toSet());
        if (!admittedBefore.containsAll(admittedTags)) {
            survey.forget();
        }
        if (!admittedBefore.equals(admittedTags)) {
            dueMs = clock.millis();
        }
        byRun.keySet().retainAll(runs.stream().map(RunRecord::id).collect(Collectors.toSet()));
        runs.forEach(this::see);
        isAnyQueued = runs.stream().anyMatch(RunRecord::isQueued);
    }

    private void see(RunRecord run) {
        Seen seen = byRun.computeIfAbsent(run.id(), _ -> new Seen(run, clock.millis()));
        QueueTicket before = seen.run.ticket();
        QueueTicket now = run.ticket();
        if (run.state().recoveries() > seen.run.state().recoveries()) {
            seen.recovers(run.state().execution().epoch(), clock.millis());
        }
        seen.run = run;
        if (now.queued()) {
            seen.sinceMs = now.equals(before) ? seen.sinceMs : clock.millis();
            return;
        }
        if (before.queued() || before.attempt() != now.attempt()) {
            seen.sinceMs = clock.millis();
            seen.company = new HashSet<>();
            seen.lackOfMemory = "";
        }
        if (seen.company != null) {
            seen.company.addAll(admittedTags);
            seen.company.remove(run.tag());
            // One that has left is as good as any number of them.
            if (!admittedTags.containsAll(seen.company)) {
                seen.company = null;
            }
        }
    }

    private List<AdmissionPolicy.Run> facts() {
        return byRun.values().stream().map(this::factsOf).toList();
    }

    private AdmissionPolicy.Run factsOf(Seen seen) {
        return new AdmissionPolicy.Run(
                seen.run.id(),
                seen.run.origin().booking().priority(),
                seen.run.origin().codeSha256(),
                seen.run.ticket(),
                clock.millis() - seen.sinceMs,
                overflowOf(seen));
    }

    private Overflow overflowOf(Seen seen) {
        if (seen.lackOfMemory.isEmpty()) {
            return Overflow.NONE;
        }
        if (seen.run.isAdmitted()) {
            return Overflow.REPORTED;
        }
        return seen.company != null && admittedTags.containsAll(seen.company) ? Overflow.WITNESSED : Overflow.NONE;
    }

    private void carryOut(Decision decision) {
        switch (decision) {
            case Decision.Fail(long run) ->
                commit(new Entry.Advance(
                        run, new RunCommand.Fail(Objects.requireNonNull(byRun.get(run)).lackOfMemory)));
            case Decision.Reissue(List<QueueTicket.Change> changes) -> {
                changes.stream()
                        .filter(change -> change.to().attempt() > change.from().attempt())
                        .forEach(change -> LOG.warn(
                                "runs have filled a heap between them, so run {} goes back to {}",
                                change.run(),
                                change.to().queued() ? "the queue" : "its checkpoint"));
                if (!changes.isEmpty()) {
                    commit(new Entry.Reissue(changes));
                }
            }
        }
    }

    /** One that fails is decided again. */
    private void commit(Entry entry) {
        committing = true;
        var _ = term.commitLarge(entry).whenCompleteAsync((_, _) -> committing = false, term.loop());
    }
}
