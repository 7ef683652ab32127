package idem.cli.connection;

import idem.cli.archive.Archive;
import idem.cli.archive.ArchivedRun;
import idem.cli.command.CommandException;
import idem.cluster.client.ClusterClient;
import idem.cluster.ledger.InputSource;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.RunListing;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.cluster.recovery.FoundRun;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** {@code [RUN]}: the number that {@code submit} printed, or the identity that a manifest carries. */
public final class RunOption {
    @Parameters(
            index = "0",
            arity = "0..1",
            paramLabel = "RUN",
            description = "A run's number or identity (default: the latest; for status, all).")
    private @Nullable String name;

    public static RunOption naming(String name) {
        RunOption run = new RunOption();
        run.name = name;
        return run;
    }

    public boolean isGiven() {
        return name != null;
    }

    /** Asks for as little as tells which run this is, or why there is none. */
    ClusterStatus outlineFrom(ClusterClient client) {
        return Optional.ofNullable(name)
                .map(client::outline)
                .filter(outline -> latestMatch(outline).isPresent())
                .orElseGet(client::status);
    }

    /** Refuses a name that may mean a run which only a disk knows. */
    public RunStatus find(ClusterStatus cluster) {
        Optional<RunStatus> found = latestMatch(cluster);
        long number = found.map(RunStatus::id).orElse(RunListing.NO_NUMBER);
        for (ClusterStatus.Forgotten other : cluster.forgottenRuns()) {
            if (matches(other.number(), other.identity()) && other.number() >= number) {
                throw CommandException.runFailed(other.doubt());
            }
        }
        if (found.isEmpty() && isDeletedNumber(cluster)) {
            throw deleted();
        }
        return found.orElseThrow(() -> CommandException.badUsage(
                name == null
                        ? "this cluster has no runs yet; start one with `idem submit`"
                        : "this cluster has no run " + name + "; `idem status` lists those that it has"));
    }

    /** Says whether this names an earlier run, and that has been deleted. */
    public boolean namesDeleted(InputSource run, ClusterStatus cluster) {
        return matches(run.number(), run.identity())
                && latestMatch(cluster).isEmpty()
                && cluster.deleted().contains(run.number());
    }

    private boolean isDeletedNumber(ClusterStatus cluster) {
        return name != null && name.matches("\\d{1,18}") && cluster.deleted().contains(Long.parseLong(name));
    }

    /** Refuses to pass a run's results off as all of them while a disk knows more. */
    public static void requireAllKnown(RunStatus run, ClusterStatus cluster) {
        cluster.doubtAboutResults(run).ifPresent(why -> {
            throw CommandException.runFailed(why);
        });
    }

    public Optional<RunStatus> latestMatch(ClusterStatus cluster) {
        return cluster.runs().stream()
                .filter(run -> matches(run.id(), run.identity()) && mayMean(run.origin()))
                .max(Comparator.comparingLong(RunStatus::id));
    }

    /** Refuses a name that the cluster's folder knows for a run that has since been forgotten or renumbered. */
    public void checkAgainst(SubmissionLog submitted, ClusterStatus cluster) {
        if (name == null) {
            requireTheLatestKnown(submitted, cluster);
            return;
        }
        if (cluster.forgottenRuns().stream().anyMatch(run -> matches(run.number(), run.identity()))) {
            return;
        }
        List<String> ours = submitted.all().stream()
                .filter(run -> matches(run.number(), run.identity()))
                .map(SubmissionLog.Submission::identity)
                .toList();
        List<String> theirs = cluster.runs().stream()
                .filter(run -> matches(run.id(), run.identity()))
                .map(RunStatus::identity)
                .toList();
        Optional<RunStatus> renumbered = cluster.runs().stream()
                .filter(run -> theirs.isEmpty() && ours.contains(run.identity()))
                .findFirst();
        if (renumbered.isPresent()) {
            throw CommandException.badUsage("a recovery has renumbered run " + name + " ("
                    + renumbered.get().identity() + "), which is now run "
                    + renumbered.get().id()
                    + "; name it by that number, or by its identity");
        }
        if (theirs.isEmpty()
                && !ours.isEmpty()
                && submitted.all().stream()
                        .filter(run -> matches(run.number(), run.identity()))
                        .allMatch(run -> run.isDeletedFrom(cluster))) {
            throw deleted();
        }
        if (!theirs.containsAll(ours)) {
            throw CommandException.badUsage(
                    theirs.isEmpty()
                            ? "this cluster has no run " + name + ", though it was submitted from here; unless a disk"
                                    + " that knows it can be brought back, submit it again"
                            : "more than one run has had the number " + name + "; name one by its identity (submitted"
                                    + " from here: " + String.join(", ", ours) + "; the cluster's: "
                                    + theirs.getFirst() + ")");
        }
    }

    private CommandException deleted() {
        return CommandException.badUsage("run " + name + " has been deleted from this cluster");
    }

    private void requireTheLatestKnown(SubmissionLog submitted, ClusterStatus cluster) {
        long latest = latestMatch(cluster).map(RunStatus::id).orElse(RunListing.NO_NUMBER);
        for (SubmissionLog.Submission other : submitted.forgottenBy(cluster).reversed()) {
            if (other.number() >= latest) {
                throw CommandException.runFailed("the latest run may be run " + other.number() + " (" + other.identity()
                        + "), which was submitted from here, and which the cluster has forgotten; name a run, or run"
                        + " `idem cluster recover`");
            }
        }
    }

    /** Says why the name would mislead, if it would. A name that nobody knows does not. */
    public Optional<String> doubt(SubmissionLog submitted, ClusterStatus cluster) {
        try {
            checkAgainst(submitted, cluster);
        } catch (CommandException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
        return cluster.forgottenRuns().stream()
                .filter(other -> matches(other.number(), other.identity()))
                .map(ClusterStatus.Forgotten::doubt)
                .findFirst();
    }

    /** Takes runs in the order of their numbers, which two may share if the cluster was restored from a backup. */
    public FoundRun find(List<FoundRun> runs) {
        List<RunListing> named = runs.stream()
                .map(FoundRun::listing)
                .filter(run -> matches(run.number(), run.identity()) && mayMean(run.origin()))
                .toList();
        if (named.isEmpty()) {
            throw CommandException.badUsage("these data folders know of no run" + (name == null ? "" : " " + name)
                    + "; name more of the cluster's with --data");
        }
        List<String> latest = named.stream()
                .filter(run -> run.number() == named.getLast().number())
                .map(RunListing::identity)
                .toList();
        if (latest.size() > 1) {
            throw CommandException.badUsage(
                    "more than one run has had the number " + named.getLast().number() + "; name one of " + latest);
        }
        return runs.stream()
                .filter(run -> latest.contains(run.listing().identity()))
                .findAny()
                .orElseThrow();
    }

    /** Several clusters may share an archive, and each counts from 1. */
    public ArchivedRun find(Archive archive) throws IOException {
        List<ArchivedRun> named = name == null || name.matches("\\d+")
                ? archive.runs().stream()
                        .filter(run -> matches(run.run(), run.identity()) && (name != null || !run.isTwin()))
                        .toList()
                : archive.find(name).stream().toList();
        if (named.isEmpty()) {
            throw CommandException.badUsage(archive.store() + " has no run" + (name == null ? "" : " " + name)
                    + "; `idem runs --archive` lists those that it has");
        }
        if (name != null && named.size() > 1) {
            throw CommandException.badUsage("more than one run has had the number " + name + "; name one of "
                    + named.stream().map(ArchivedRun::identity).toList());
        }
        return ArchivedRun.latest(named);
    }

    /** A twin is never taken for the latest run. */
    private boolean mayMean(@Nullable Origin origin) {
        return name != null || origin == null || !origin.checks().isTwin();
    }

    private boolean matches(long number, String identity) {
        return name == null || name.equals(Long.toString(number)) || name.equals(identity);
    }
}
