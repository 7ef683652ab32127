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
 */
public record Deletions(
        @Tag(1) Tombstones tombstones,
        @Tag(2) List<String> recent,
        @Tag(3) RetentionRule rule) {
    public static final Deletions NONE = new Deletions(Tombstones.NONE, List.of(), RetentionRule.OFF);

    private static final int MOST_RECENT = 256;

    /** Says why a run can't be deleted, if so. */
    public static Optional<String> objectionTo(RunRecord run, Ledger ledger) {
        Optional<RunRecord> partner = Twins.partnerOf(run, ledger.runs());
        if (run.isTwin() && partner.isPresent()) {
            return Optional.of(
                    "run " + run.id() + " is the twin of run " + partner.get().id() + ", and is deleted with that");
        }
        return objectionTo(run).or(() -> partner.flatMap(Deletions::objectionTo));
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
        var next = new Deletions(
                tombstones.plus(more),
                List.copyOf(all.subList(Math.max(0, all.size() - MOST_RECENT), all.size())),
                rule);
        return next.safeguards().archive().equals(safeguards().archive()) ? next : next.withNothingArchived();
    }

    public Safeguards safeguards() {
        return tombstones.safeguards();
    }

    /** Has every run reported again. A log from before clusters knew their archives is replayed as it was written. */
    Deletions withNothingArchived() {
        return safeguards().archive().isSet() ? under(rule.withArchived(NumberRanges.EMPTY)) : this;
    }

    Deletions under(RetentionRule next) {
        return new Deletions(tombstones, recent, safeguards().hasArchive() ? next.awaitingArchive() : next);
    }
}
