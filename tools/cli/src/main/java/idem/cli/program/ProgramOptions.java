package idem.cli.program;

import idem.api.InvalidInputException;
import idem.cli.archive.DownloadedInput;
import idem.cli.archive.ObjectStore;
import idem.cli.command.CommandException;
import idem.cli.command.Errors;
import idem.cli.command.Setup;
import idem.cli.manifest.InputHasher;
import idem.cli.report.ProgressLine;
import idem.cli.report.RefusalReport;
import idem.cluster.bucket.BucketInput;
import idem.cluster.client.ClusterClient;
import idem.cluster.client.HashCache;
import idem.cluster.client.ResultsInput;
import idem.cluster.client.SubmittedProgram;
import idem.cluster.ledger.InputHashes;
import idem.engine.run.SavedResult;
import idem.verifier.FolderInput;
import idem.verifier.MemoryInput;
import idem.verifier.ProgramSource;
import idem.verifier.Verifier;
import idem.verifier.input.InputSums;
import idem.verifier.input.RandomAccessInput;
import idem.verifier.input.RunInput;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.Originals;
import idem.verifier.program.PassedCode;
import idem.verifier.refusal.Refusal;
import idem.verifier.wiring.Settings;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code PROGRAM [--input DIR] [--set KEY=VALUE]}. The only way from these to something that can run is through the check. */
public final class ProgramOptions {
    /** Nothing groups thousands before an exponent, and this one keeps the number's digits. */
    private static final String EXPONENT = "e0";

    /** Some commands check a program many times. */
    private final AtomicBoolean hasWarned = new AtomicBoolean();

    private final BlockingQueue<RunInput> keptFiles = new LinkedBlockingQueue<>();

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command = CommandSpec.create();

    @Parameters(
            index = "0",
            paramLabel = "PROGRAM",
            completionCandidates = Examples.class,
            description = "A jar, or a bundled example: ${COMPLETION-CANDIDATES}.")
    private String program = "";

    @Option(
            names = "--program",
            paramLabel = "CLASS",
            description = "Which of a jar's programs to take, by its class's simple or full name.")
    private @Nullable String entry;

    @Option(
            names = "--input",
            paramLabel = "DIR",
            description =
                    "The folder of files that the program reads, or s3://BUCKET/PREFIX. For catloss, the default is size small, seed 1.")
    private @Nullable Path input;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description =
                    "Sets a row of the input's settings.csv, for this run only. docs/examples.md lists the examples' keys.")
    private Map<String, String> settings = new LinkedHashMap<>();

    /** The keys whose values a client had as numbers, so that their points are decimal points. */
    @Option(names = "--number", hidden = true)
    private List<String> numbers = new ArrayList<>();

    private List<String> recordedOrder = List.of();

    /** The folder is listed once, so that the wiring and the manifest have the same files. */
    private @Nullable RandomAccessInput listed;

    /** Stands in for the listed files in a submission. */
    private @Nullable RandomAccessInput toSubmit;

    private @Nullable CompletableFuture<Map<String, String>> hashes;
    private @Nullable SettingsOverlay overlay;
    private @Nullable CompletableFuture<PassedCode> codeAlone;
    private boolean areSumsJudged;
    private boolean areSettingsRecorded;

    /** The full name for {@code --program}, once a check has found it. */
    private volatile String chosenClass = "";

    private final CompletableFuture<Originals> passedCode = new CompletableFuture<>();

    /** Returns these options as they could be typed again. */
    String asTyped() {
        StringBuilder typed = new StringBuilder(program)
                .append(entry == null ? "" : " --program " + entry.replace('$', '.'))
                .append(input == null ? "" : " --input " + input);
        settings.forEach((key, value) -> typed.append(" --set " + key + "=" + value));
        return typed.toString();
    }

    /** Returns {@code others}, and then these options, as the arguments of another process. */
    public List<String> asArguments(String... others) {
        List<String> arguments = new ArrayList<>(List.of(others));
        if (entry != null) {
            arguments.add("--program=" + entry);
        }
        if (input != null) {
            arguments.add("--input=" + input);
        }
        settings.forEach((key, value) -> arguments.add("--set=" + key + "=" + value));
        numbers.forEach(key -> arguments.add("--number=" + key));
        Collections.addAll(arguments, "--", program);
        return arguments;
    }

    /** Returns the example's name, or the jar's without its folder. */
    public String name() {
        return String.valueOf(Path.of(program).getFileName());
    }

    /** Returns the class files, once a {@link #check} has passed them. */
    public CompletableFuture<Originals> passedCode() {
        return passedCode;
    }

    /** Returns the files that a {@link #check} has seen the wiring hand to objects, so far. */
    public BlockingQueue<RunInput> keptFiles() {
        return keptFiles;
    }

    /** Checks and wires the program. {@link idem.cli.command.Errors} reports whatever this throws. */
    public CheckedProgram check() {
        ProgramSource source = source();
        chosenClass = entry == null ? "" : source.entryClass();
        var _ = source.passedCode().thenAccept(passedCode::complete);
        source.whenFileIsKept(keptFiles::add);
        Optional<InputSums> sums = areSumsJudged ? Optional.empty() : InputSums.of(files(), _ -> false);
        if (sums.isPresent()) {
            var _ = startHashing();
        }
        CheckedProgram checked;
        try {
            checked = Verifier.check(source, inputAsSeen());
        } catch (RuntimeException e) {
            // A damaged file explains whatever the wiring has made of it.
            sums.ifPresent(this::check);
            throw e instanceof InvalidInputException refusal && !areSettingsRecorded && !settings.isEmpty()
                    ? overlay().explain(refusal)
                    : e;
        }
        sums.ifPresent(this::check);
        warnOnce(checked.warnings(), checked.classes());
        return checked;
    }

    /** Says whether {@link #leaveInputInBucket} has done so. */
    synchronized boolean staysInBucket() {
        return listed instanceof BucketInput;
    }

    /** Checks the program's code and the input's sums, and leaves the wiring to a node. */
    SubmittedProgram.Unwired checkCode() {
        PassedCode code = startPassingCode().join();
        InputSums.of(files(), _ -> false).ifPresent(this::check);
        warnOnce(code.warnings(), code.classes());
        return new SubmittedProgram.Unwired(code, inputAsSeen());
    }

    /** Checks the code on another thread, once, for {@link #checkCode}. */
    public CompletableFuture<PassedCode> startPassingCode() {
        if (codeAlone == null) {
            codeAlone = CompletableFuture.supplyAsync(
                    this::passCode, Thread.ofPlatform().name("check").daemon()::start);
        }
        return codeAlone;
    }

    private PassedCode passCode() {
        ProgramSource source = source();
        chosenClass = entry == null ? "" : source.entryClass();
        return Verifier.pass(source);
    }

    private void warnOnce(List<Refusal> warnings, Map<String, byte[]> classes) {
        if (hasWarned.getAndSet(true)) {
            return;
        }
        if (!warnings.isEmpty()) {
            RefusalReport.printWarnings(warnings, stderr());
        }
        if (areSettingsRecorded || settings.isEmpty()) {
            return;
        }
        List<String> added = overlay().addedKeys();
        if (!added.isEmpty() && !Settings.areDeclaredIn(classes.values())) {
            Errors.warn(
                    stderr(),
                    "--set adds " + String.join(", ", added) + " to settings.csv, which may have no effect;"
                            + " check the spelling, or declare the program's settings with Wiring.setting");
        }
    }

    /**
     * Says how the input departs from its {@code SHA256SUMS}, for which a later {@link #check} then does not refuse it. The hashes are those of
     * a run's record. An archive has that run's settings as they were merged, and not as they were stored.
     */
    public Optional<String> judgeSums(Map<String, String> recordedHashes) {
        areSumsJudged = true;
        Map<String, String> stored = startHashing().join();
        try {
            InputSums.of(
                            files(),
                            file -> !settings.isEmpty() && overlay().isMergedAlready(file, stored, recordedHashes))
                    .ifPresent(this::check);
            return Optional.empty();
        } catch (InvalidInputException e) {
            return Optional.of(String.valueOf(e.getMessage()));
        }
    }

    /** Returns the input with its settings, as the program sees it. */
    public RandomAccessInput inputAsSeen() {
        return settings.isEmpty() ? files() : overlay();
    }

    /** Lists the files of {@link #inputAsSeen} that are there only because of {@code --set}. */
    public List<String> filesMadeBySettings() {
        return settings.isEmpty() ? List.of() : overlay().newTables();
    }

    /** Takes another program and input than were given. It must come first. */
    public void replaceWith(String otherProgram, Path otherInput) {
        program = otherProgram;
        input = otherInput;
    }

    /** Returns the jar's bytes, or none for an example. */
    byte[] jarBytes() {
        return Examples.named(program).isPresent() ? new byte[0] : Setup.attempt(() -> Files.readAllBytes(jarFile()));
    }

    /** Has other cores hash the input's files, once, for {@link #inputHashes}. */
    public synchronized CompletableFuture<Map<String, String>> startHashing() {
        if (hashes == null) {
            hashes = CompletableFuture.supplyAsync(() -> InputHasher.hash(files()));
        }
        return hashes;
    }

    /** Describes the input. Every check, earlier or later, is given just those bytes. */
    public InputHashes inputHashes() {
        Map<String, String> ofFiles = startHashing().join();
        return new InputHashes(
                settings.isEmpty() ? new TreeMap<>(ofFiles) : overlay().hashes(ofFiles),
                settingsInOrder().entrySet().stream()
                        .map(ProgramOptions::asRecorded)
                        .toList(),
                chosenClass);
    }

    /** Takes {@link InputHashes#entry} for {@code --program}, unless that was given. */
    public void chooseByDefault(String recorded) {
        if (entry == null && !recorded.isEmpty() && Examples.named(program).isEmpty()) {
            entry = recorded;
        }
    }

    /** Takes the settings of {@link InputHashes#settings} for {@code --set}, unless that was given. */
    public void setByDefault(List<String> recorded) {
        if (settings.isEmpty()) {
            areSettingsRecorded = true;
            recorded.stream().map(setting -> setting.split("=", 2)).forEach(parts -> settings.put(parts[0], parts[1]));
        }
        // The earliest manifests name no settings, so those must be typed again as they were.
        orderSettingsAs(recorded.isEmpty() ? settingsAsTyped() : recorded);
    }

    /** Merges the settings as an earlier build did, if that gives the input of its record. It must come before the check. */
    public synchronized void mergeSettingsAsIn(Map<String, String> recordedHashes) {
        if (!settings.isEmpty()) {
            overlay = SettingsOverlay.literal(files(), settingsInOrder(), recordedHashes)
                    .orElse(null);
        }
    }

    /** Says whether an earlier version may have recorded these very settings otherwise. */
    public boolean mayHaveBeenRecordedOtherwise() {
        return settings.size() > 1 || !numbers.isEmpty();
    }

    /** Adds the exponents that a run's record has. The Python client of 0.3.0 gave one to every number such as 1.125. */
    public synchronized void spellNumbersAs(List<String> recorded) {
        numbers.stream()
                .filter(key -> recorded.contains(key + "=" + settings.get(key) + EXPONENT))
                .forEach(this::addExponent);
    }

    private void addExponent(String key) {
        settings.computeIfPresent(key, (_, value) -> value + EXPONENT);
    }

    /** Applies the settings in the order of a run's record, which up to version 0.2.0 was not sorted. It must come before the check. */
    public synchronized void orderSettingsAs(List<String> recorded) {
        if (Set.copyOf(recorded).equals(Set.copyOf(settingsAsTyped()))) {
            recordedOrder = recorded;
        }
    }

    /** Adds runs' results to the input, under these names. It must come before the check. */
    public synchronized void addResults(ClusterClient client, Map<String, SavedResult> results) {
        toSubmit = new ResultsInput(client, results, input == null ? MemoryInput.EMPTY : files());
    }

    /** Spares the hashing of contents that the cache knows. It must come first. */
    public synchronized void use(HashCache cache) {
        if (input != null) {
            toSubmit = cache.attachTo(listed());
        }
    }

    public boolean hasInputInBucket() {
        return input != null && ObjectStore.isS3(input.toString());
    }

    /** Has the nodes read the input's bucket if they may, and otherwise does as {@link #use}. It must come first. */
    public synchronized void leaveInputInBucket(ClusterClient client, HashCache cache) {
        String place = String.valueOf(input);
        try (var _ = new ProgressLine(stderr(), () -> "the nodes are hashing the input")) {
            listed = client.inputInBucket(
                            place,
                            why -> Errors.warn(stderr(), why + ", so this command reads it and sends it to them"))
                    .orElse(null);
        }
        if (listed == null) {
            use(cache);
        }
    }

    public PrintWriter stderr() {
        return command.commandLine().getErr();
    }

    /** Refuses a place for something that a run writes, if {@code verify} or the next run would take that for input. */
    public void requireOutsideInput(String option, Path place) {
        boolean isInside = ObjectStore.isS3(place.toString())
                ? input != null && place.startsWith(input)
                : listed() instanceof FolderInput folder && Setup.attempt(() -> folder.wouldList(place));
        if (isInside) {
            throw CommandException.badUsage(
                    place + " would become part of the input in " + input + "; give " + option + " a place outside it");
        }
    }

    /** The manifest needs these hashes anyway, so no file is read for this. */
    private void check(InputSums sums) {
        Map<String, String> stored = startHashing().join();
        sums.check(file -> stored.getOrDefault(file, ""));
    }

    private ProgramSource source() {
        if (entry != null && Examples.named(program).isPresent()) {
            throw CommandException.badUsage(
                    "--program chooses among a jar's programs, and " + program + " is an example");
        }
        return Examples.named(program).map(ProgramSource::ofClass).orElseGet(this::jar);
    }

    private ProgramSource jar() {
        return entry == null ? ProgramSource.ofJar(jarFile()) : ProgramSource.ofJar(jarFile(), entry);
    }

    private Path jarFile() {
        if (!Files.isRegularFile(Path.of(program))) {
            throw CommandException.badUsage(
                    program + " is neither a jar file nor an example (" + String.join(", ", new Examples()) + ")");
        }
        return Path.of(program);
    }

    /** The order in which they were typed must not show in the input, or a retry could be another run. */
    private synchronized Map<String, String> settingsInOrder() {
        Map<String, String> ordered = new LinkedHashMap<>();
        new TreeMap<>(settings)
                .entrySet().stream()
                        .sorted(Comparator.comparingInt(setting -> recordedOrder.indexOf(asRecorded(setting))))
                        .forEachOrdered(setting -> ordered.put(setting.getKey(), setting.getValue()));
        return ordered;
    }

    private List<String> settingsAsTyped() {
        return settings.entrySet().stream().map(ProgramOptions::asRecorded).toList();
    }

    private static String asRecorded(Map.Entry<String, String> setting) {
        return setting.getKey() + "=" + setting.getValue();
    }

    private synchronized SettingsOverlay overlay() {
        if (overlay == null) {
            overlay = new SettingsOverlay(files(), settingsInOrder());
            List<String> unclear = overlay.misreadAmong(numbers);
            if (!unclear.isEmpty()) {
                unclear.forEach(this::addExponent);
                overlay = new SettingsOverlay(files(), settingsInOrder());
            }
        }
        return overlay;
    }

    private synchronized RandomAccessInput files() {
        return toSubmit != null ? toSubmit : listed();
    }

    private synchronized RandomAccessInput listed() {
        if (listed == null) {
            listed = input();
        }
        return listed;
    }

    private RandomAccessInput input() {
        if (input != null) {
            String place = input.toString();
            return hasInputInBucket()
                    ? Setup.attempt(() -> new DownloadedInput(ObjectStore.at(place)))
                    : new FolderInput(input);
        }
        return Examples.defaultInput(program);
    }
}
