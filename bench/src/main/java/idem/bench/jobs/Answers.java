package idem.bench.jobs;

import idem.api.Program;
import idem.cluster.transport.Build;
import idem.cluster.transport.Sha256;
import idem.engine.wire.RecordCodec;
import idem.reference.Reference;
import idem.verifier.FolderInput;
import idem.verifier.Verifier;
import idem.verifier.outcome.Outcome;
import idem.verifier.program.CheckedProgram;
import idem.workloads.Expected;
import idem.workloads.PlainLoop;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Works out right answers without the engine, and keeps each in a folder, under a hash of all that it depends on.
 *
 * @param referenceBuild names the code that makes the reference's answers, whose receipts another build may hash otherwise
 * @param plainBuild names the plain loop's code alone, so that its answers, which are dear, outlast other changes
 */
public record Answers(Path folder, String referenceBuild, String plainBuild) {
    private static final List<String> MAIN_JOB_METHODS =
            List.of("Peril.event", "Region.strike", "Policy.assess", "Book.claim");
    private static final RecordCodec<Answer> CODEC = RecordCodec.of(Answer.class);

    private interface Judge {
        Answer decide() throws IOException;
    }

    public Answers(Path folder) {
        this(
                folder,
                Build.hashOfModules(Program.class, Verifier.class, Reference.class) + "-" + Runtime.version(),
                Build.hashOfModules(PlainLoop.class));
    }

    public static Answers inUsersCache() {
        String cache = System.getenv("XDG_CACHE_HOME");
        Path home = cache == null ? Path.of(System.getProperty("user.home"), ".cache") : Path.of(cache);
        return new Answers(home.resolve("idem-bench"));
    }

    static Answer from(Expected expected) {
        return new Answer(null, expected.results(), expected.sha256(), MAIN_JOB_METHODS, expected.requests(), null);
    }

    Answer ofPlainLoop(Path input) throws IOException {
        return kept(plainKey(input), () -> from(PlainLoop.run(input, true)));
    }

    /** Keeps what the plain loop has just worked out, so that judging a run on the same input need not repeat it. */
    public void keep(Path input, PlainLoop.Answer plain) throws IOException {
        var _ = kept(plainKey(input), () -> from(plain));
    }

    public Answer ofReference(Job job) throws IOException {
        CheckedProgram program = job.check();
        String key = referenceBuild + "-" + hashOf(program.classes()) + "-" + hashOf(filesIn(job.input()));
        return kept(job.name() + "-" + key, () -> {
            Map<String, byte[]> results = new ConcurrentHashMap<>();
            Outcome outcome = Reference.run(program, results::put);
            return Answer.of(
                    results, List.copyOf(outcome.requestsByMethod().keySet()), outcome.requests(), outcome.receipt());
        });
    }

    /** Reads every file in or below a folder, by its name. */
    public static Map<String, byte[]> filesIn(Path folder) {
        FolderInput files = new FolderInput(folder);
        return files.files().stream().collect(Collectors.toMap(name -> name, files::bytes));
    }

    private String plainKey(Path input) {
        return "plain-" + plainBuild + "-" + hashOf(filesIn(input));
    }

    /** A program sees the files' names and where each ends, so those count too. */
    private static String hashOf(Map<String, byte[]> files) {
        var listing = new StringBuilder();
        new TreeMap<>(files)
                .forEach((name, bytes) ->
                        listing.append(Sha256.of(bytes)).append(name).append('\n'));
        return Sha256.of(listing.toString().getBytes(StandardCharsets.UTF_8));
    }

    private static Answer from(PlainLoop.Answer plain) {
        return Answer.of(plain.results(), MAIN_JOB_METHODS, plain.requests(), null);
    }

    private Answer kept(String key, Judge judge) throws IOException {
        Path file = Files.createDirectories(folder).resolve(key);
        if (Files.exists(file)) {
            return CODEC.decode(Files.readAllBytes(file));
        }
        Answer answer = judge.decide();
        Path draft = Files.write(Files.createTempFile(folder, "draft-", ""), CODEC.encode(answer));
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        return answer;
    }
}
