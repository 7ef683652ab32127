package idem.cli.report;

import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.recovery.FoundRun;
import idem.cluster.recovery.Survivors;
import idem.cluster.transport.Address;
import idem.engine.run.Phase;
import idem.engine.run.SavedResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * What a recovery found, and what may be missing.
 *
 * @param traceless the number and identity of each run that is known to have been submitted, and that no disk knows
 */
public record RecoveryReport(Survivors found, List<String> traceless) {
    private static final int MOST_NAMED = 10;

    public List<String> lines() {
        List<String> lines = new ArrayList<>();
        lines.add("nodes that answered: " + firstFew(withoutAttachedWorkers(found.nodes())));
        if (!found.silent().isEmpty()) {
            lines.add("nodes that did not: " + firstFew(withoutAttachedWorkers(found.silent())));
        }
        found.unreadable()
                .forEach(what ->
                        lines.add("! could not read all of " + what + ", so it may know of more; keep that disk"));
        for (FoundRun run : found.runs()) {
            lines.add(line(run));
            if (!run.missing().isEmpty()) {
                lines.add("  ! saved, but on none of these disks: " + firstFew(names(run.missing())));
            }
            if (run.lacksReceipt()) {
                lines.add("  ! its receipt is on none of these disks");
            }
            if (run.canMakeGoodALoss()) {
                lines.add("  it computes again what is missing");
            }
            if (!run.disputed().isEmpty()) {
                lines.add("  ! left out, since the disks give two hashes: " + firstFew(names(run.disputed())));
            }
            if (run.isQueued()) {
                lines.add("  it was waiting in the queue, and keeps its place");
            } else if (run.listing().wholeStop().isEmpty() && !run.goesOn() && !run.isUnfinished()) {
                lines.add("  ! no disk has a whole record of it, so it may have saved more");
            }
        }
        traceless.forEach(
                run -> lines.add("! run " + run + " was submitted from here, and none of these disks knows it"));
        lines.add(
                found.silent().isEmpty()
                        ? "what was saved only on disks that have since been emptied or restored can't be known"
                        : "later runs and results may be on the disks that did not answer; if one returns, start its node and"
                                + " recover again");
        return lines.stream().map(Table::printable).toList();
    }

    public Json json() {
        return new Json()
                .put("nodes", found.nodes())
                .put("silent", found.silent())
                .put("silent_servers", found.silentServers())
                .put("unreadable", found.unreadable())
                .put("runs", found.runs().stream().map(RecoveryReport::json).toList())
                .put("traceless", traceless);
    }

    public static String line(FoundRun run) {
        RunListing listing = run.listing();
        int found = listing.results().size() - run.missing().size();
        return Table.printable(
                (listing.number() == RunListing.NO_NUMBER ? "a run without a number" : "run " + listing.number()) + ", "
                        + name(listing) + ": " + phase(run)
                        + " (results found: " + found
                        + (listing.unconfirmed().isEmpty()
                                ? ""
                                : ", of which unconfirmed: "
                                        + listing.unconfirmed().size())
                        + ", identity: " + listing.identity() + ")");
    }

    public static String phase(RunListing run) {
        return run.wholeStop()
                .map(stop -> StatusReport.word(stop.phase().given(stop.why())))
                .orElse(ResultsReport.END_UNKNOWN);
    }

    private static String phase(FoundRun run) {
        if (run.isCancelled()) {
            return StatusReport.word(Phase.CANCELLED);
        }
        boolean isOpen = run.listing().wholeStop().isEmpty() && (run.isQueued() || run.isUnfinished() || run.goesOn());
        return isOpen ? StatusReport.word(run.isQueued() ? Phase.QUEUED : Phase.RUNNING) : phase(run.listing());
    }

    private static Json json(FoundRun run) {
        RunListing listing = run.listing();
        return new Json()
                .put("run", listing.number())
                .put("identity", listing.identity())
                .put("name", name(listing))
                .put("phase", phase(run))
                .put("queued", run.isQueued())
                .put("whole", run.isWhole())
                .put("results", listing.results().size() - run.missing().size())
                .put("unconfirmed", names(listing.unconfirmed()))
                .put("missing", names(run.missing()))
                .put("receipt_missing", run.lacksReceipt())
                .put("disputed", names(run.disputed()));
    }

    private static String name(RunListing run) {
        return Objects.requireNonNullElse(run.origin(), Origin.UNKNOWN).name();
    }

    private static List<String> names(List<SavedResult> results) {
        return results.stream().map(SavedResult::name).distinct().toList();
    }

    private static String firstFew(List<?> items) {
        return items.stream().limit(MOST_NAMED).map(String::valueOf).collect(Collectors.joining(", "))
                + (items.size() > MOST_NAMED ? " and " + (items.size() - MOST_NAMED) + " more" : "");
    }

    /** A server's second process is named only if it fared otherwise than the server. */
    private static List<Address> withoutAttachedWorkers(List<Address> nodes) {
        return nodes.stream()
                .filter(node -> !node.isAttached() || !nodes.contains(node.node()))
                .toList();
    }
}
