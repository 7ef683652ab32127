package idem.cluster.ledger;

import idem.verifier.stored.Tag;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * How long runs are kept once they have stopped. It has a clock of its own, which leaders move on by the time that they have
 * measured while the rule was on. So a machine whose date is wrong deletes nothing early.
 *
 * @param keepMs is 0 if runs are kept for good
 * @param stoppedAtMs when each run, by its number, was first seen to have stopped
 * @param awaitsArchive whether it spares the runs that are not {@code archived}
 * @param archived the runs that a client has found whole in the cluster's present archive
 * @param reportsAreChecked whether those are from clients that wait for the archive to confirm each byte, as none did before format 11
 */
public record RetentionRule(
        @Tag(1) long keepMs,
        @Tag(2) long clockMs,
        @Tag(3) Map<Long, Long> stoppedAtMs,
        @Tag(4) boolean awaitsArchive,
        @Tag(5) NumberRanges archived,
        @Tag(6) boolean reportsAreChecked) {
    /**
     * A rule keeps the disks from filling. It is off by default, since it destroys saved results. Turn it on where those are
     * archived, or are not needed for long. See journal/deleting-runs.md.
     */
    static final RetentionRule OFF = new RetentionRule(0, 0, Map.of(), false, NumberRanges.EMPTY, false);

    public RetentionRule {
        archived = Objects.requireNonNullElse(archived, NumberRanges.EMPTY);
    }

    public boolean isOn() {
        return keepMs > 0;
    }

    RetentionRule keeping(long millis, boolean untilArchived) {
        return new RetentionRule(
                millis, clockMs, millis > 0 ? stoppedAtMs : Map.of(), untilArchived, archived, reportsAreChecked);
    }

    RetentionRule awaitingArchive() {
        return keeping(keepMs, true);
    }

    RetentionRule after(Entry.Archived report) {
        NumberRanges before = report.isChecked() && !reportsAreChecked ? NumberRanges.EMPTY : archived;
        return new RetentionRule(
                keepMs,
                clockMs,
                stoppedAtMs,
                awaitsArchive,
                before.plus(report.runs()).minus(report.lacking()),
                report.isChecked());
    }

    /** Says whether the runs that count as archived may lack a result there. The next report replaces them. */
    boolean hasUncheckedReports() {
        return !reportsAreChecked && archived.count() > 0;
    }

    RetentionRule withArchived(NumberRanges runs) {
        return new RetentionRule(keepMs, clockMs, stoppedAtMs, awaitsArchive, runs, reportsAreChecked);
    }

    RetentionRule at(long nowMs, List<RunRecord> runs) {
        Map<Long, Long> stamps = new TreeMap<>();
        runs.stream()
                .filter(run -> !run.isRunning())
                .forEach(run -> stamps.put(run.id(), stoppedAtMs.getOrDefault(run.id(), nowMs)));
        return new RetentionRule(keepMs, nowMs, stamps, awaitsArchive, archived, reportsAreChecked);
    }

    /** Forgets when some runs stopped, so that their time begins at its next look. */
    RetentionRule renewing(List<RunRecord> runs) {
        Map<Long, Long> stamps = new TreeMap<>(stoppedAtMs);
        runs.forEach(run -> stamps.remove(run.id()));
        return new RetentionRule(keepMs, clockMs, stamps, awaitsArchive, archived, reportsAreChecked);
    }

    boolean hasExpired(RunRecord run) {
        boolean isSpared = awaitsArchive && !run.isTwin() && !archived.contains(run.id());
        return isOn() && !isSpared && clockMs - stoppedAtMs.getOrDefault(run.id(), clockMs) >= keepMs;
    }
}
