package idem.cluster.access;

import idem.cluster.ledger.Deletions;
import idem.cluster.ledger.Safeguards;
import idem.cluster.protocol.Request;
import idem.cluster.transport.Principal;
import idem.verifier.stored.Tag;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;

/**
 * A record of the {@link ChangeLog}. A change has one from before it is made, with an even number, and then one with its outcome and the
 * next number.
 *
 * @param nonce that of the leader which numbered it; see {@link idem.cluster.ledger.LeaderHistory}
 * @param atMs by that leader's wall clock
 * @param name of whoever asked for it, as {@code role} and {@code serial} are
 * @param outcome is empty in the first record
 */
public record Change(
        @Tag(1) long nonce,
        @Tag(2) long number,
        @Tag(3) long atMs,
        @Tag(4) String name,
        @Tag(5) String role,
        @Tag(6) String serial,
        @Tag(7) String action,
        @Tag(8) String outcome) {
    /** A client chooses some of the text, and every server keeps it for good. */
    private static final int MOST_CHARS = 400;

    public static Change asked(long nonce, long ordinal, long atMs, Principal who, String action) {
        return new Change(nonce, 2 * ordinal, atMs, who.name(), who.role().word(), who.serial(), action, "");
    }

    /** Puts a request into words, if a person makes it to change something. */
    public static Optional<String> actionOf(Request.ForLeader request) {
        String action = switch (request) {
            case Request.Submit submit ->
                "submit run " + submit.identity() + " (" + submit.origin().title() + ")";
            case Request.Cancel cancel -> "cancel run " + cancel.run();
            case Request.Delete delete -> "delete run " + delete.identity();
            case Request.Hold hold when hold.reason().isEmpty() -> "release run " + hold.identity();
            case Request.Hold hold -> "hold run " + hold.identity() + " (" + hold.reason() + ")";
            case Request.Retain rule ->
                "set retention to "
                        + (rule.keepMs() == 0 ? "off" : TimeUnit.MILLISECONDS.toSeconds(rule.keepMs()) + "s")
                        + (rule.awaitsArchive() ? ", sparing what is not archived" : "")
                        + (rule.confirms() == Deletions.NOT_SUSPENDED ? "" : ", confirming it and the holds");
            case Request.SuspendDeletions _ -> "suspend deletions for a recovery";
            case Request.Archived archived ->
                "report runs as archived: "
                        + Collections.frequency(archived.isWhole().values(), true);
            case Request.Safeguard change -> actionOf(change.asked());
            case Request.AwaitArchive _ -> "have retention spare what is not archived";
            case Request.Drain drain -> (drain.draining() ? "drain " : "undo the drain of ") + drain.node();
            case Request.Remove remove -> "remove " + remove.node();
            case Request.SkipRuns skip -> "skip the runs' numbers up to " + skip.lastRun();
            case Request.AddTombstones _ -> "repeat the deletions that a recovery found";
            case Request.EndRecovery _ -> "end a recovery";
            case Request.NoteIssued issued ->
                "issue certificate " + issued.serial() + " to " + issued.name() + " ("
                        + issued.role().word() + ")";
            case Request.Revoke revoke -> "revoke certificate " + revoke.serial();
            case Request.Join _,
                    Request.Ready _,
                    Request.HoldsReplica _,
                    Request.Leave _,
                    Request.UpdateIndex _,
                    Request.Restore _,
                    Request.Mend _,
                    Request.Unanswered _,
                    Request.ConfirmGroup _,
                    Request.AdmitOtherFoundings _,
                    Request.Listing _,
                    Request.SmallListings _,
                    Request.GiveUp _,
                    Request.WiringTwin _,
                    Request.Status _,
                    Request.ListRevoked _,
                    Request.SignHolds _,
                    Request.Watch _,
                    Request.Trace _,
                    Request.Locate _,
                    Request.Unreachable _,
                    Request.Drained _ -> null;
        };
        return Optional.ofNullable(action).map(Change::shortened);
    }

    private static String actionOf(Safeguards asked) {
        var action = new StringJoiner(" and ", "set ", "");
        if (asked.archive().isSet()) {
            action.add("the archive to " + (asked.hasArchive() ? asked.archive().value() : "off"));
        }
        if (asked.confirm().isSet()) {
            action.add("confirm to " + asked.confirms());
        }
        return action.toString();
    }

    /** Keeps the later record of each change, in the order of their times. */
    public static List<Change> latestOfEach(Collection<Change> records) {
        ChangeIds all = ChangeIds.NONE.plus(records);
        return records.stream()
                .filter(one -> !one.outcome.isEmpty() || !all.contains(one.nonce, one.number + 1))
                .distinct()
                .sorted(Comparator.comparingLong(Change::atMs).thenComparingLong(Change::number))
                .toList();
    }

    /** Keeps the time at which it was asked for, so that its line stays where it was in the listing. */
    public Change ended(String how) {
        return new Change(nonce, number + 1, atMs, name, role, serial, action, shortened(how));
    }

    private static String shortened(String text) {
        return text.codePointCount(0, text.length()) <= MOST_CHARS
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MOST_CHARS)) + "...";
    }
}
