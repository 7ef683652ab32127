package idem.cluster.ledger;

import idem.verifier.stored.Tag;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ledger's part in deleting runs.
 *
 * @param recent the identities of the latest to have gone, by which a request that is sent again is known
 * @param suspension a random number that names the latest recovery or sign of a restore, until an operator has confirmed the holds and the rule, and otherwise
 *     {@link #NOT_SUSPENDED}. No run is deleted meanwhile, since that recovery may have lost a hold or a change of the rule.
 * @param doubtedUpTo if it is not 0, the suspension is only for a start from cold, which can't be told from a restore. It then only keeps the
 *     rule from the runs up to this number, since no hold on a later one can have been forgotten.
 * @param archiveIsNewerThanDoubt whether the archive was set after that start, so that it may not know a forgotten hold either
 */
public record Deletions(
        @Tag(1) Tombstones tombstones,
        @Tag(2) List<String> recent,
        @Tag(3) RetentionRule rule,
        @Tag(4) long suspension,
        @Tag(5) long doubtedUpTo,
        @Tag(6) boolean archiveIsNewerThanDoubt) {
    public static final long NOT_SUSPENDED = 0;

    public static final Deletions NONE =
            new Deletions(Tombstones.NONE, List.of(), RetentionRule.OFF, NOT_SUSPENDED, 0, false);

    /** Says what a suspension means, and how to end it. */
    public static final String WHILE_SUSPENDED =
            "no run is deleted until an operator has confirmed the holds and the retention rule,"
                    + " since a restore or a recovery may have lost changes to them; `idem retention` shows both, and how to confirm them";

    private static final int MOST_RECENT = 256;

    /** Says why a run can't be deleted, if so. */
    public static Optional<String> objectionTo(RunRecord run, Ledger ledger) {
        Optional<RunRecord> partner = Twins.partnerOf(run, ledger.runs());
        if (run.isTwin() && partner.isPresent()) {
            return Optional.of(
                    "run " + run.id() + " is the twin of run " + partner.get().id() + ", and is deleted with that");
        }
        return objectionTo(run)
                .or(() -> partner.flatMap(Deletions::objectionTo))
                .or(() -> Optional.of(WHILE_SUSPENDED)
                        .filter(_ -> ledger.deletions().areSuspended()));
    }

    private static Optional<String> objectionTo(RunRecord run) {
        if (run.lifecycle().isHeld()) {
            return Optional.of("run " + run.id() + " is held ("
                    + run.lifecycle().hold() + "); first lift that with `idem hold --release`");
        }
        return run.isRunning()
                ? Optional.of("run " + run.id() + " is not over; wait for it, or use `idem cancel`")
                : Optional.empty();
    }

    /** Lists those of some runs that may go, with their twins. */
    static List<RunRecord> deletable(Stream<RunRecord> runs, Ledger ledger) {
        return runs.filter(run -> objectionTo(run, ledger).isEmpty())
                .flatMap(run -> Stream.concat(Stream.of(run), Twins.partnerOf(run, ledger.runs()).stream()))
                .toList();
    }

    /** Says whether an earlier try at a submission may have made a run that has gone since. */
    boolean mayInclude(Entry.Submit submit) {
        return mayInclude(submit.identity(), submit.stamp());
    }

    boolean mayInclude(String identity, @Nullable SubmitStamp stamp) {
        NumberRanges numbers = tombstones.numbers();
        return recent.contains(identity)
                || (stamp != null
                        && numbers.highest() > stamp.lastRun()
                        && numbers.count() - stamp.deletedRuns() > recent.size());
    }

    Deletions adding(Tombstones more, List<RunRecord> gone) {
        List<String> all = Stream.concat(recent.stream(), gone.stream().map(RunRecord::identity))
                .toList();
        Tombstones sum = tombstones.plus(more);
        boolean changesArchive = !sum.safeguards().archive().equals(safeguards().archive());
        var next = new Deletions(
                sum,
                List.copyOf(all.subList(Math.max(0, all.size() - MOST_RECENT), all.size())),
                rule,
                suspension,
                doubtedUpTo,
                archiveIsNewerThanDoubt || (changesArchive && doubtedUpTo > 0));
        return changesArchive ? next.withNothingArchived() : next;
    }

    public Safeguards safeguards() {
        return tombstones.safeguards();
    }

    /** Has every run reported again. A log from before clusters knew their archives is replayed as it was written. */
    Deletions withNothingArchived() {
        return safeguards().archive().isSet() ? under(rule.withArchived(NumberRanges.EMPTY)) : this;
    }

    Deletions under(RetentionRule next) {
        return new Deletions(
                tombstones,
                recent,
                safeguards().hasArchive() ? next.awaitingArchive() : next,
                suspension,
                doubtedUpTo,
                archiveIsNewerThanDoubt);
    }

    /** Says whether the leader may move the rule's clock. What was reported before the cluster knew its archive may be in any other. */
    public boolean ruleRuns() {
        boolean awaitsReports = rule.awaitsArchive() && (!safeguards().archive().isSet() || rule.hasUncheckedReports());
        return rule.isOn() && !awaitsReports && !areSuspended();
    }

    public boolean areSuspended() {
        return suspension != NOT_SUSPENDED && doubtedUpTo == 0;
    }

    Deletions suspendedAs(long next) {
        return new Deletions(tombstones, recent, rule, next, 0, false);
    }

    Deletions afterColdStart(long next, long lastRun) {
        return new Deletions(tombstones, recent, rule, next, areSuspended() ? 0 : lastRun, archiveIsNewerThanDoubt);
    }

    /** Whoever reports has compared the ledger with the archive, which knows every hold that a client was told of. */
    Deletions after(Entry.Archived report) {
        Deletions next = under(rule.after(report));
        return doubtedUpTo > 0 && safeguards().hasArchive() && !archiveIsNewerThanDoubt
                ? next.suspendedAs(NOT_SUSPENDED)
                : next;
    }

    Deletions after(Entry.Retain change) {
        Deletions next = under(rule.keeping(change.keepMs(), change.awaitsArchive()));
        return change.confirms() == suspension ? next.suspendedAs(NOT_SUSPENDED) : next;
    }
}
