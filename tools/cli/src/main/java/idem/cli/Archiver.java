package idem.cli;

import idem.cli.archive.Archive;
import idem.cli.archive.ArchivedRun;
import idem.cli.manifest.Manifest;
import idem.cli.report.ProgressLine;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.client.ResultsInput;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.StoredBlobs;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.RunStatus;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.verifier.MemoryInput;
import idem.verifier.input.UnreadableInputError;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Copies runs from a cluster to an archive.
 *
 * @param isOfCluster whether the cluster's folder named it
 */
record Archiver(Archive archive, boolean isOfCluster) {
    /** Only the submitter has all of an input, so this comes before the submission. */
    void addInput(ProgramOptions program) throws IOException {
        try (var _ = new ProgressLine(program.stderr(), () -> "archiving the input in " + archive.store())) {
            archive.addInput(program.inputHashes().byName(), program.inputAsSeen());
        } catch (UnreadableInputError e) {
            throw e.asRefusal();
        }
    }

    /** Archives a run that is over, and says whether the archive had lacked any of it. */
    boolean add(ClusterClient client, RunStatus stopped, PrintWriter err) throws IOException {
        if (archive.find(stopped.identity())
                .filter(known -> !ArchivedRun.of(stopped).exceeds(known))
                .isPresent()) {
            return false;
        }
        Reply.Watched listing = client.listing(stopped.id());
        RunStatus run = listing.status();
        if (!run.identity().equals(stopped.identity()) || run.phase() == Phase.RUNNING) {
            throw CommandException.runFailed("the cluster has just gone back on run " + run.id() + "; try again");
        }
        try (var _ = new ProgressLine(err, () -> "archiving run " + run.id() + " in " + archive.store())) {
            Origin origin = run.origin();
            InputHashes inputs = fetchOrWarn(client, origin.inputs(), "the input's hashes of run " + run.id(), err)
                    .map(StoredBlobs::inputHashes)
                    .orElse(InputHashes.NONE);
            List<String> lacking = archive.lackingInput(inputs.byName());
            if (!lacking.isEmpty()) {
                Errors.warn(
                        err,
                        "run " + run.id() + " was submitted without this archive, which lacks " + lacking.size()
                                + " of its input files, such as " + lacking.getFirst() + "; see docs/archive.md");
            }
            archive.add(
                    ArchivedRun.of(run),
                    new Archive.Contents(listing.results(), run.unconfirmed()),
                    new ResultsInput(client, listing.results(), MemoryInput.EMPTY),
                    Manifest.of(
                            run.identity(),
                            origin,
                            inputs,
                            listing.results(),
                            Manifest.checksOf(
                                    origin, run.error(), run.unconfirmed().isEmpty()),
                            Optional.ofNullable(run.outcome())
                                    .flatMap(blob -> fetchOrWarn(client, blob, "the receipt of run " + run.id(), err))
                                    .map(StoredBlobs::outcome)
                                    .orElse(null)),
                    fetchOrWarn(client, origin.jar(), "the program of run " + run.id(), err)
                            .orElse(new byte[0]));
            return true;
        } catch (UnreadableInputError e) {
            throw CommandException.runFailed(String.valueOf(e.getMessage()), e);
        }
    }

    /** Does the same at the end of a command whose run is safe in the cluster, whatever becomes of this. */
    void addFollowed(ClusterClient client, RunStatus stopped, PrintWriter err) {
        try {
            if (!stopped.origin().checks().isTwin()) {
                add(client, stopped, err);
                report(client, Set.of(stopped.identity()), err);
            }
        } catch (IOException e) {
            throw CommandException.runFailed(
                    "run " + stopped.id() + " is over, but still needs `idem archive`: " + Errors.describe(e), e);
        }
    }

    /** Lets a retention rule that awaits this archive delete some runs. If that is refused, they only stay longer. */
    void report(ClusterClient client, Set<String> archived, PrintWriter err) {
        try {
            if (isOfCluster && client.status().retentionAwaitsArchive()) {
                client.noteArchived(archived);
            }
        } catch (ClusterException e) {
            Errors.warn(
                    err, "the retention rule was not told what is archived, and keeps it for now: " + e.getMessage());
        }
    }

    /** What was lost with its disks must not keep the results out of the archive. */
    private static Optional<byte[]> fetchOrWarn(ClusterClient client, BlobRef blob, String what, PrintWriter err) {
        Optional<byte[]> bytes = client.fetchUnlessGone(blob);
        if (bytes.isEmpty()) {
            Errors.warn(err, "no disk has " + what + ", so neither will the archive");
        }
        return bytes;
    }
}
