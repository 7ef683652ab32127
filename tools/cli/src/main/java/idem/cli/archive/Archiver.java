package idem.cli.archive;

import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.manifest.Manifest;
import idem.cli.program.ProgramOptions;
import idem.cli.report.ProgressLine;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.ClusterException;
import idem.cluster.client.ResultsInput;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.Origin;
import idem.cluster.ledger.Safeguards;
import idem.cluster.ledger.StoredBlobs;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Reply;
import idem.cluster.protocol.RunStatus;
import idem.engine.ports.BlobRef;
import idem.engine.run.Phase;
import idem.engine.run.RunState;
import idem.verifier.MemoryInput;
import idem.verifier.input.UnreadableInputError;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Copies runs from a cluster to an archive.
 *
 * @param cluster see {@link ArchivedRun#cluster}
 * @param setting by which the cluster knows this archive as its own, or null if it is another
 * @param isSurelyOwn false for a place that a command names, which may be a copy with the same label, and so can only take reports back
 */
public record Archiver(
        Archive archive, @Nullable String cluster, Safeguards.@Nullable Setting setting, boolean isSurelyOwn) {
    /** What came of archiving a run: whether anything of it was added, and whether the archive has all of it, with its input. */
    record Archived(RunStatus run, boolean wasAdded, boolean isWhole) {}

    /** Only the submitter has all of an input, so this comes before the submission. */
    public void addInput(ProgramOptions program) throws IOException {
        program.requireOutsideInput("--archive", Path.of(archive.store().toString()));
        try (var _ = new ProgressLine(program.stderr(), () -> "archiving the input in " + archive.store())) {
            archive.addInput(program.inputHashes().byName(), program.inputAsSeen());
        } catch (UnreadableInputError e) {
            throw e.asRefusal();
        }
    }

    /** Adds whatever the archive lacks of a run that is over, apart from its input. */
    Archived add(ClusterClient client, RunStatus stopped, PrintWriter err) throws IOException {
        archive.noteDisputeOf(ArchivedRun.of(stopped, cluster));
        Optional<Manifest> kept = manifestIfKept(client, stopped);
        if (kept.isPresent()) {
            return new Archived(stopped, false, hasInput(stopped, kept.get(), err));
        }
        Reply.Watched listing = unlessDeleted(client, stopped, () -> client.listingAfter(stopped))
                .orElseThrow(() -> CommandException.runFailed("it has been deleted meanwhile"));
        RunStatus run = listing.status();
        if (!run.identity().equals(stopped.identity()) || run.phase() == Phase.RUNNING) {
            throw CommandException.runFailed("the cluster has just gone back on run " + run.id() + "; try again");
        }
        try (var _ = new ProgressLine(err, () -> "archiving run " + run.id() + " in " + archive.store())) {
            Origin origin = run.origin();
            InputHashes inputs = fetchOrWarn(client, origin.inputs(), "the input's hashes of run " + run.id(), err)
                    .map(StoredBlobs::inputHashes)
                    .orElse(InputHashes.NONE);
            archive.add(
                    ArchivedRun.of(run, cluster),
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
            Optional<Manifest> added = manifestIfKept(client, run);
            return new Archived(run, true, added.isPresent() && hasInput(run, added.get(), err));
        } catch (UnreadableInputError e) {
            throw CommandException.runFailed(String.valueOf(e.getMessage()), e);
        }
    }

    /** Does the same at the end of a command whose run is safe in the cluster, whatever becomes of this. */
    public void addFollowed(ClusterClient client, RunStatus stopped, PrintWriter err) {
        if (stopped.origin().checks().isTwin()) {
            return;
        }
        try {
            if (RunState.disputesResults(stopped.error())) {
                for (RunStatus other : client.status().runs()) {
                    archive.noteDisputeOf(ArchivedRun.of(other, cluster));
                }
            }
            report(client, List.of(add(client, stopped, err)), List.of(), err);
        } catch (IOException | CommandException e) {
            report(client, List.of(), List.of(stopped), err);
            throw CommandException.runFailed(
                    "run " + stopped.id() + " is over, but still needs `idem archive`: " + Errors.describe(e), e);
        }
    }

    /** Tells a retention rule that awaits this archive which runs are whole there, and which are not, though they may have been. */
    void report(ClusterClient client, List<Archived> archived, List<RunStatus> failed, PrintWriter err) {
        if (setting == null) {
            return;
        }
        try {
            ClusterStatus now = client.status();
            Map<String, Boolean> isWhole = new HashMap<>();
            failed.forEach(run -> isWhole.put(run.identity(), false));
            archived.forEach(one -> isWhole.put(
                    one.run().identity(),
                    one.isWhole() && now.doubtAboutResults(one.run()).isEmpty()));
            if (setting.isSet() && !setting.isDisputed() && (now.keepMs() > 0 || isWhole.containsValue(false))) {
                // What is taken back goes first and alone, since a submitter's report of another's run is refused.
                for (boolean whole : isSurelyOwn ? List.of(false, true) : List.of(false)) {
                    Map<String, Boolean> part = new HashMap<>(isWhole);
                    part.values().retainAll(List.of(whole));
                    if (!part.isEmpty()) {
                        client.noteArchived(setting.id(), part);
                    }
                }
            } else if (now.keepMs() > 0) {
                Errors.warn(err, "the retention rule waits until an operator has run `idem cluster set --archive`");
            }
        } catch (ClusterException e) {
            Errors.warn(err, "the retention rule was not told what is archived: " + e.getMessage());
        }
    }

    /** After a restore, a run may have stopped short with other results, or have started again on a build that gives other bytes. */
    private Optional<Manifest> manifestIfKept(ClusterClient client, RunStatus run) throws IOException {
        Optional<ArchivedRun> known = archive.find(run.identity());
        if (known.isEmpty() || ArchivedRun.of(run, cluster).exceeds(known.get())) {
            return Optional.empty();
        }
        return archive.manifestIfWhole(known.get())
                .filter(manifest -> manifest.account() != null || run.outcome() == null)
                .filter(manifest -> namesItsInput(manifest, client, run))
                .filter(manifest -> unlessDeleted(
                                client, run, () -> client.listingAfter(run).results())
                        .stream()
                        .flatMap(List::stream)
                        .allMatch(result ->
                                result.sha256().equals(manifest.results().get(result.name()))));
    }

    /** The retention rule may take a run at any time after it was listed. */
    private static <T> Optional<T> unlessDeleted(ClusterClient client, RunStatus run, Supplier<T> question) {
        try {
            return Optional.of(question.get());
        } catch (ClusterException refusal) {
            if (client.status().deleted().contains(run.id())) {
                return Optional.empty();
            }
            throw refusal;
        }
    }

    /** One that names no file may have been written while no disk had the input's hashes. */
    private static boolean namesItsInput(Manifest manifest, ClusterClient client, RunStatus run) {
        return !manifest.provenance().inputs().isEmpty()
                || client.fetchUnlessGone(run.origin().inputs())
                        .map(StoredBlobs::inputHashes)
                        .filter(given -> given.byName().isEmpty()
                                && given.entry().equals(manifest.provenance().entry()))
                        .isPresent();
    }

    private boolean hasInput(RunStatus run, Manifest manifest, PrintWriter err) throws IOException {
        List<String> lacking = archive.lackingInput(manifest.provenance().inputs());
        if (!lacking.isEmpty()) {
            Errors.warn(
                    err,
                    "run " + run.id() + " is not whole in this archive, which lacks " + lacking.size()
                            + " of its input files, such as " + lacking.getFirst() + "; see docs/archive.md");
        }
        return lacking.isEmpty();
    }

    /** What was lost with its disks must not keep the results out of the archive. */
    private static Optional<byte[]> fetchOrWarn(ClusterClient client, BlobRef blob, String what, PrintWriter err) {
        Optional<byte[]> bytes = client.fetchUnlessGone(blob);
        if (bytes.isEmpty()) {
            Errors.warn(err, "no disk has " + what + ", so the run is not whole in the archive");
        }
        return bytes;
    }
}
