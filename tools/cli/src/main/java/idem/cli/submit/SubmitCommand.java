package idem.cli.submit;

import idem.cli.archive.ArchiveOption;
import idem.cli.archive.Archiver;
import idem.cli.command.Background;
import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.command.JsonOption;
import idem.cli.command.LastWords;
import idem.cli.command.Setup;
import idem.cli.command.Subcommand;
import idem.cli.connection.ClusterOption;
import idem.cli.connection.RunOption;
import idem.cli.connection.SubmissionLog;
import idem.cli.manifest.ManifestOption;
import idem.cli.program.Candidate;
import idem.cli.program.ProgramOptions;
import idem.cli.program.SettingsOverlay;
import idem.cli.report.Json;
import idem.cli.results.OutOption;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.HashCache;
import idem.cluster.ledger.Checks;
import idem.cluster.ledger.InputHashes;
import idem.cluster.ledger.InputNotes;
import idem.cluster.ledger.InputSource;
import idem.cluster.ledger.RunOptions;
import idem.cluster.ledger.StoredBlobs;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.RunStatus;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem submit}. */
@Command(name = "submit", description = "Run a program on a cluster that is up. Ctrl-C stops the waiting, not the run.")
public final class SubmitCommand extends Subcommand {
    private static final int MOST_CORES = 100_000;

    @Mixin
    private ClusterOption cluster = new ClusterOption();

    @Mixin
    private JsonOption json = new JsonOption();

    @Mixin
    private ProgramOptions program = new ProgramOptions();

    @ArgGroup(exclusive = false)
    private @Nullable OutOption out;

    @Mixin
    private ManifestOption manifest = new ManifestOption();

    @Mixin
    private ArchiveOption archive = new ArchiveOption();

    @Mixin
    private BookingOptions options = new BookingOptions();

    @Mixin
    private CheckOptions checks = new CheckOptions();

    @Mixin
    private ReuseOptions reuse = new ReuseOptions();

    @Mixin
    private TimingsOption timings = new TimingsOption();

    @Option(
            names = "--twin-elsewhere",
            description = "Confirm the run, and leave its twin to be wired on another machine, with --twin-of.")
    private boolean twinElsewhere;

    @Option(
            names = "--twin-of",
            paramLabel = "RUN",
            description = "Submit only the twin of a run that waits for one, and don't wait.")
    private @Nullable String twinOf;

    @Mixin
    private InputFromOption inputFrom = new InputFromOption();

    @Option(
            names = "--cores",
            paramLabel = "N",
            description =
                    "Cut the program for so many cores, if more nodes are yet to come (default: those that are live).")
    private int cores;

    @Option(names = "--detach", description = "Print the run's number once it is accepted, and don't wait.")
    private boolean detach;

    @Override
    public Integer call() throws IOException, InterruptedException {
        detach |= twinOf != null;
        if (detach && (out != null || manifest.isNamed())) {
            throw CommandException.badUsage(
                    "--detach does not wait for results; fetch them later with `idem wait` and its --out and --manifest");
        }
        if (cores < 0 || cores > MOST_CORES) {
            throw CommandException.badUsage("--cores must be from 0 to " + MOST_CORES + ", not " + cores);
        }
        try (var _ = twinOf == null ? null : promiseTwinOf(RunOption.naming(twinOf))) {
            return checkAndSubmit();
        }
    }

    /** A run whose twin no node can wire waits only for a client that is still at work. */
    private Background<Boolean> promiseTwinOf(RunOption run) {
        return new Background<>("promise-twin", () -> {
            try (ClusterClient client = cluster.connect(ClusterClient.USUAL_PATIENCE)) {
                client.promiseTwin(run.find(client.status()).id());
                return true;
            }
        });
    }

    private int checkAndSubmit() throws IOException, InterruptedException {
        RunOptions booking = options.booking();
        HashCache hashes = new HashCache(cluster.folder().resolve("input-hashes"));
        if (program.hasInputInBucket()) {
            var _ = program.startPassingCode();
        } else {
            program.use(hashes);
        }
        timings.reached("the options are read");
        var _ = program.passedCode().thenRun(() -> timings.reached("the code is checked"));
        boolean mayRepeatSettings = program.mayHaveBeenRecordedOtherwise()
                && (twinOf != null || !booking.key().isEmpty());
        if (inputFrom.isGiven() || mayRepeatSettings || program.hasInputInBucket()) {
            try (ClusterClient client = cluster.connect(ClusterClient.USUAL_PATIENCE)) {
                if (program.hasInputInBucket()) {
                    cluster.require(Role.SUBMITTER);
                    program.leaveInputInBucket(client, hashes);
                }
                Optional<RunStatus> keyed =
                        inputFrom.isGiven() && twinOf == null && !booking.key().isEmpty()
                                ? runWithKey(booking, client)
                                : Optional.empty();
                keyed.ifPresent(run -> requireComparable(run, client));
                if (inputFrom.isGiven()) {
                    List<InputSource> read = keyed.map(
                                    run -> run.origin().booking().notes().sources())
                            .orElse(List.of());
                    program.addResults(client, inputFrom.results(client, new SubmissionLog(cluster.folder()), read));
                }
                if (mayRepeatSettings) {
                    takeSettingsAsBefore(booking, client);
                }
                Candidate candidate = inputFrom.namesDeletedRuns()
                        ? repeating(keyed.orElseThrow(), client)
                        : Candidate.toSubmit(program);
                return submit(candidate, booking, client, hashes);
            }
        }
        // The check takes a second or more, and so do finding the leader of a large cluster and the leader's own check.
        try (var check = new Background<>("check", () -> Candidate.toSubmit(program));
                ClusterClient client = cluster.connect(ClusterClient.USUAL_PATIENCE);
                var _ = new Background<>("send-ahead", () -> {
                    client.sendAhead(program.passedCode(), program.keptFiles());
                    return true;
                })) {
            return submit(check.join(), booking, client, hashes);
        } finally {
            program.passedCode().cancel(false);
        }
    }

    /** Version 0.3.0 did not record which files an earlier run gave, so a file that a retry lacks may as well have been the user's. */
    private static void requireComparable(RunStatus keyed, ClusterClient client) {
        InputNotes notes = keyed.origin().booking().notes();
        if (notes.sources().isEmpty()
                && !client.outline(notes.fromRuns().toArray(String[]::new)).runs().stream()
                        .map(RunStatus::identity)
                        .toList()
                        .containsAll(notes.fromRuns())) {
            throw CommandException.badUsage("run " + keyed.id()
                    + " has that key, but an earlier version submitted it and a run"
                    + " that it read is gone, so its input can't be compared; use `idem wait " + keyed.id() + "`");
        }
    }

    private Candidate repeating(RunStatus keyed, ClusterClient client) {
        List<String> repeated = inputFrom
                .filesRepeatedOf(
                        keyed.origin().booking().notes(), program.inputAsSeen().files(), program.filesMadeBySettings())
                .orElseThrow(() -> CommandException.badUsage(
                        "run " + keyed.id() + " has that key, and had another input; take a new key"));
        InputHashes recorded = client.fetchUnlessGone(keyed.origin().inputs())
                .map(StoredBlobs::inputHashes)
                .orElseThrow(() -> CommandException.runFailed("run " + keyed.id()
                        + " has that key, but the hashes of its input are lost, and a run whose results it read is deleted; use `idem wait "
                        + keyed.id() + "`"));
        return Candidate.toRepeat(program, present -> {
            SortedMap<String, String> byName = new TreeMap<>(recorded.byName());
            repeated.forEach(file -> byName.put(file, present.byName().getOrDefault(file, "")));
            return new InputHashes(byName, present.settings(), present.entry());
        });
    }

    private void takeSettingsAsBefore(RunOptions booking, ClusterClient client) {
        Optional<RunStatus> earlier = twinOf == null
                ? runWithKey(booking, client)
                : Optional.of(RunOption.naming(twinOf).find(client.status()));
        earlier.flatMap(run -> client.fetchUnlessGone(run.origin().inputs()))
                .map(recorded -> StoredBlobs.inputHashes(recorded).settings())
                .ifPresent(settings -> {
                    program.spellNumbersAs(settings);
                    program.orderSettingsAs(settings);
                });
    }

    private static Optional<RunStatus> runWithKey(RunOptions booking, ClusterClient client) {
        return client.outline(booking.key()).runs().stream()
                .filter(run -> run.origin().booking().hasKey(booking.key()))
                .findFirst();
    }

    private Checks checksOn(RunOptions asked, ClusterClient client, ClusterStatus outline) {
        if (twinOf != null) {
            RunStatus confirmed = RunOption.naming(twinOf).find(client.status());
            return confirmed.origin().checks().ofTwin(confirmed.identity());
        }
        Checks chosen = checks.checks(twinElsewhere
                || Setup.attempt(() -> ClusterConfig.confirmsByDefault(cluster.folder()))
                || outline.safeguards().confirms());
        if (chosen.confirm() && runWithKey(asked, client).isEmpty()) {
            TwinSubmitter.requireNodes(outline);
        }
        return chosen;
    }

    private List<String> argumentsOfTwin() {
        return program.asArguments(
                Stream.concat(Stream.of("--cluster=" + cluster.folder()), inputFrom.asArguments().stream())
                        .toArray(String[]::new));
    }

    private int submit(Candidate candidate, RunOptions asked, ClusterClient client, HashCache hashes)
            throws IOException, InterruptedException {
        cluster.require(Role.SUBMITTER);
        SubmissionLog submitted = new SubmissionLog(cluster.folder());
        ClusterStatus outline = submitted.passOverForgottenNumbers(client, stderr());
        var input = program.inputAsSeen();
        InputNotes notes = inputFrom.notesOn(
                input.files(), SettingsOverlay.valueHashes(input), !asked.key().isEmpty());
        RunOptions booking = (twinOf == null
                        ? asked.with(reuse.asked(client, cluster.folder())).with(notes)
                        : RunOptions.NONE)
                .with(checksOn(asked, client, outline));
        timings.reached("the objects are wired");
        client.expectCores(cores);
        program.requireOutsideInput("--cluster", cluster.folder());
        if (out != null && !booking.key().isEmpty()) {
            out.mayHold(
                    List.of(),
                    () -> runWithKey(booking, client).map(client::resultsOf).orElse(List.of()));
        }
        manifest.prepare(out, program);
        Optional<Archiver> archiver = twinOf == null ? archive.orThatOf(cluster, client) : Optional.empty();
        if (archiver.isPresent() && !inputFrom.namesDeletedRuns()) {
            archiver.get().addInput(program);
        }
        // Archiving the input may have taken long.
        UUID identity = archiver.isPresent() ? client.drawIdentity() : client.drawIdentity(outline);
        try (var lastWords = new LastWords(stderr(), "interrupted; the submission may yet run, as " + identity)) {
            SubmittedRun run = candidate.submitTo(client, identity, booking, stderr(), timings::reached);
            String goesOn = "run " + run.id() + " goes on; see `idem wait`, `idem results` and `idem cancel`";
            lastWords.replace(goesOn);
            if (twinOf == null) {
                submitted.add(new SubmissionLog.Submission(run.id(), run.identity(), client.latestSerial()), stderr());
            }
            save(hashes);
            json.nameRun(run.id(), run.identity());
            boolean isRetry = !run.identity().equals(identity.toString());
            String news = candidate.name() + " is run " + run.id()
                    + (isRetry && twinOf == null ? ", which had that key already" : "");
            if (booking.checks().confirm() && !twinElsewhere) {
                lastWords.replace(
                        "interrupted; run " + run.id() + " may lack its twin, so " + TwinSubmitter.remedy(run.id()));
                TwinSubmitter.submitIfLacking(client, run.id(), argumentsOfTwin(), stderr());
                lastWords.replace(goesOn);
            }
            if (reuse.isAsked() && twinOf == null) {
                run.warnUnlessReusing(stderr());
            }
            if (detach) {
                json.print(Long.toString(run.id()), new Json());
                if (isRetry || stdout().checkError()) {
                    stderr().println(news);
                }
                return ExitCode.DONE;
            }
            stderr().println(news);
            archiver.ifPresent(run::archiveWith);
            run.onStage(timings::reached);
            try {
                return run.followAndReport(out, manifest, json, stderr());
            } finally {
                if (!isRetry) {
                    run.saveArrivals(cluster.folder());
                }
            }
        }
    }

    /** A folder that can't be written is no reason to fail a run. */
    private void save(HashCache hashes) {
        try {
            if (Files.isWritable(cluster.folder())) {
                hashes.save();
            }
        } catch (IOException e) {
            Errors.warn(stderr(), Errors.describe(e) + ", so the next submission will hash this input again");
        }
    }
}
