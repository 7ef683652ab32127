package idem.cli.connection;

import idem.cli.command.FileTrouble;
import idem.cluster.client.ClusterClient;
import idem.cluster.consensus.ratis.SealedFile;
import idem.cluster.ledger.DiskReconciliation;
import idem.cluster.ledger.NodeState;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.RunSerial;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The runs that were submitted with a cluster's folder, a line each. When every disk has been restored from a backup,
 * this is the only record of the runs that came after it.
 */
public final class SubmissionLog {
    private static final Pattern LINE =
            Pattern.compile("(lost )?(\\d{1,18}) (\\S{36})(?: (\\p{XDigit}{16})/(\\d{1,18})\\.)?");

    /** Version 0.2.0 noted no serial. A full stop shows that the line has all of one. */
    public record Submission(long number, String identity, RunSerial serial) {
        public Submission(long number, String identity) {
            this(number, identity, RunSerial.NONE);
        }

        boolean isDeletedFrom(ClusterStatus cluster) {
            return serial.isKnown()
                    ? cluster.tombstones().cover(identity, serial)
                    : cluster.deleted().contains(number);
        }

        @Override
        public String toString() {
            return number + " " + identity
                    + (serial.isKnown()
                            ? " " + HexFormat.of().toHexDigits(serial.nonce()) + "/" + serial.number() + "."
                            : "");
        }
    }

    private final Path file;
    private final List<Submission> earlier = new ArrayList<>();
    private final Set<Submission> struckOut = new HashSet<>();

    /** Whether a full disk or a power cut has left the last line without its end. */
    private final boolean torn;

    /** Reads the log. That must come before asking the cluster, or a run submitted in between would seem forgotten. */
    public SubmissionLog(Path clusterFolder) throws IOException {
        file = clusterFolder.resolve("submitted");
        String text = Files.isReadable(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
        torn = !text.isEmpty() && !text.endsWith("\n");
        for (String line : text.lines().toList()) {
            Matcher fields = LINE.matcher(line);
            if (fields.matches()) {
                RunSerial serial = fields.group(4) == null
                        ? RunSerial.NONE
                        : new RunSerial(
                                HexFormat.fromHexDigitsToLong(fields.group(4)), Long.parseLong(fields.group(5)));
                Submission run = new Submission(Long.parseLong(fields.group(2)), fields.group(3), serial);
                earlier.add(run);
                if (fields.group(1) != null) {
                    struckOut.add(run);
                }
            }
        }
    }

    /** Includes those that are struck out, whose numbers are still in somebody's records. */
    public List<Submission> all() {
        return List.copyOf(earlier);
    }

    /** Returns 0 if there is none. */
    public long lastNumber() {
        return earlier.stream().mapToLong(Submission::number).max().orElse(0);
    }

    /** Takes the whole status, or an outline that has been {@link #completed}. */
    public List<Submission> forgottenBy(ClusterStatus cluster) {
        Set<String> known = cluster.runs().stream().map(RunStatus::identity).collect(Collectors.toSet());
        return earlier.stream()
                .filter(run -> !cluster.keptRuns().contains(run.serial()))
                .filter(run -> !known.contains(run.identity()) && !struckOut.contains(run))
                .filter(run -> !run.isDeletedFrom(cluster))
                .toList();
    }

    /** An outline names most runs only by their serials. If that leaves any of this log's in doubt, this asks for those by their identities. */
    ClusterStatus completed(ClusterStatus outline, ClusterClient client) {
        List<Submission> doubtful = forgottenBy(outline);
        return doubtful.isEmpty()
                ? outline
                : client.outline(Stream.concat(
                                doubtful.stream().map(Submission::identity),
                                outline.runs().stream().map(RunStatus::identity))
                        .toArray(String[]::new));
    }

    /** Says so if the cluster has forgotten runs that this log, or one of its own disks, knows of. */
    void warnOfForgotten(ClusterStatus cluster, PrintWriter err) {
        warnings(cluster).forEach(warning -> err.println("warning: " + warning));
    }

    public List<String> warnings(ClusterStatus cluster) {
        List<String> warnings = new ArrayList<>();
        List<Submission> logged = forgottenBy(cluster);
        long count = Stream.concat(logged.stream().map(Submission::identity), cluster.forgotten().stream())
                .distinct()
                .count();
        if (count > 0) {
            String such = logged.isEmpty()
                    ? cluster.forgotten().getFirst()
                    : "run " + logged.getFirst().number();
            warnings.add("the cluster has forgotten " + count + " of its runs, such as " + such
                    + "; if disks were restored from a backup, run `idem cluster recover`");
        }
        if (!cluster.behind().isEmpty()) {
            warnings.add("a disk knows of results or an end that the cluster has forgotten, in "
                    + cluster.behind().size() + " of its runs, such as "
                    + cluster.behind().getFirst() + "; run `idem cluster recover`");
        }
        cluster.nodes().stream()
                .filter(node -> node.standing() == NodeState.SUSPECTED && node.account() == DiskReconciliation.AHEAD)
                .forEach(node -> warnings.add(node.address() + " is down, and its disk may have results that"
                        + " the cluster has forgotten; start it, and run `idem cluster recover`"));
        cluster.nodes().stream()
                .filter(node -> node.vanishedAheadSinceRecovery(cluster.leaderHistory()))
                .forEach(node -> warnings.add("the disk that was at " + node.address()
                        + " may know runs that the cluster has forgotten; start a node on that disk, unless it is"
                        + " lost for good, and run `idem cluster recover`"));
        return warnings;
    }

    /** Comes before a submission, which must not be given a number that is in this log. Returns the cluster's outline. */
    public ClusterStatus passOverForgottenNumbers(ClusterClient client, PrintWriter err) {
        ClusterStatus status = client.outline();
        if (lastNumber() > 0) {
            warnOfForgotten(completed(status, client), err);
        }
        if (status.lastRun() >= lastNumber()) {
            return status;
        }
        client.skipRuns(lastNumber());
        return client.outline();
    }

    /** A folder that can't be written is no reason to fail a run. */
    public void add(Submission run, PrintWriter err) {
        if (!earlier.contains(run) && Files.isWritable(Files.exists(file) ? file : file.resolveSibling("."))) {
            try {
                Files.writeString(
                        file, (torn ? "\n" : "") + run + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                SealedFile.sync(file);
                SealedFile.sync(file.resolveSibling("."));
            } catch (IOException e) {
                err.println("warning: can't note the run in " + file + " (" + FileTrouble.reason(e) + ")");
            }
        }
    }

    /** Strikes out runs that a recovery has reported as lost, so that nothing warns of them again. */
    public void strikeOut(List<Submission> lost) throws IOException {
        if (!lost.isEmpty() && Files.isWritable(file)) {
            Set<String> lines = lost.stream().map(Submission::toString).collect(Collectors.toSet());
            // Written in place, the log could be emptied by a full disk or a kill. The copy has its permissions.
            Path draft = Files.copy(
                    file,
                    file.resolveSibling("submitted.draft"),
                    StandardCopyOption.REPLACE_EXISTING,
                    StandardCopyOption.COPY_ATTRIBUTES);
            Files.write(
                    draft,
                    Files.readAllLines(file, StandardCharsets.ISO_8859_1).stream()
                            .map(line -> lines.contains(line) ? "lost " + line : line)
                            .toList(),
                    StandardCharsets.ISO_8859_1,
                    StandardOpenOption.TRUNCATE_EXISTING,
                    StandardOpenOption.SYNC);
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
