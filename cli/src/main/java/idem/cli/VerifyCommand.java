package idem.cli;

import idem.cli.manifest.Account;
import idem.cli.manifest.Divergence;
import idem.cli.manifest.Hashes;
import idem.cli.manifest.Manifest;
import idem.cli.manifest.Provenance;
import idem.cli.report.Json;
import idem.cluster.store.Sha256;
import idem.reference.Reference;
import idem.verifier.FolderInput;
import idem.verifier.program.WiredObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code idem verify}. */
@Command(
        name = "verify",
        description = "Repeat a run on the reference, and say whether it is identical or where it first differs.",
        footer = "Exits with 0 if it is identical, and with 1 if anything differs.")
final class VerifyCommand extends Subcommand {
    @Mixin
    private ProgramOptions program = new ProgramOptions();

    @Option(
            names = {"--out", "--results"},
            paramLabel = "DIR",
            description = "The run's results, to be checked too. Nothing is written there.")
    private @Nullable Path results;

    @Mixin
    private ManifestOption manifest = new ManifestOption();

    @Mixin
    private JsonOption json = new JsonOption();

    private final List<String> differences = new ArrayList<>();
    private final Json verdict = new Json();

    @Override
    public Integer call() throws IOException {
        Manifest recorded = manifest.load(results);
        // What is cheap to check is said at once, since the reference may take long, or refuse what was altered.
        report(Hashes.differences("input file", recorded.provenance().inputs(), program.inputHashes(), "the input"));
        if (results != null) {
            report(Hashes.differences("result", recorded.results(), hashesIn(results), results.toString()));
        }
        Candidate candidate = Candidate.of(program);
        compare(recorded.provenance(), candidate.provenance());

        Map<String, String> published = new TreeMap<>();
        Account repeated = Account.of(
                Reference.run(candidate.program(), (name, content) -> published.put(name, Sha256.of(content))));
        Account account = recorded.account();
        if (account == null) {
            published.keySet().retainAll(recorded.results().keySet());
        }
        report(Hashes.differences("result", recorded.results(), published, "the reference's run"));
        if (account != null) {
            List<int[]> senders = candidate.program().objects().stream()
                    .map(WiredObject::senders)
                    .toList();
            report(account.differencesFrom(repeated));
            Divergence.first(account, repeated, senders).ifPresent(this::explain);
        }
        json.print(
                conclusion(recorded),
                verdict.put("identical", differences.isEmpty())
                        .put("complete", account != null)
                        .put("receipt", repeated.receipt())
                        .put("differences", differences));
        return differences.isEmpty() ? ExitCode.DONE : ExitCode.RUN_FAILED;
    }

    private void compare(Provenance recorded, Provenance given) {
        if (!recorded.jarSha256().equals(given.jarSha256())) {
            report(List.of("the program " + given.name() + " is not the " + recorded.name() + " in the manifest"
                    + (recorded.codeSha256().equals(given.codeSha256()) ? ", although its classes are the same" : "")));
        } else if (!recorded.codeSha256().equals(given.codeSha256())) {
            report(List.of("the classes of " + given.name() + " are not those of the " + recorded.name()
                    + " in the manifest: it is another example, or a library or the version of Idem has changed"));
        }
        if (!recorded.jdk().equals(given.jdk())) {
            stderr().println("note: the run used JDK " + recorded.jdk() + ", and this is " + given.jdk());
        }
    }

    /** Runs the reference once more, now that it is known which object's requests are worth a look. */
    private void explain(Divergence divergence) {
        stderr().println("running the reference again, to trace " + divergence.object());
        new Reference(program.check())
                .tracing(divergence.id(), divergence::observe)
                .run((_, _) -> {});
        report(divergence.describe());
        verdict.put("object", divergence.object())
                .put("first_request", divergence.firstRequest())
                .put("last_request", divergence.lastRequest());
    }

    private String conclusion(Manifest recorded) {
        Account account = recorded.account();
        if (!differences.isEmpty()) {
            return "different: the reference does not confirm this record of "
                    + recorded.provenance().name();
        }
        String checked = "identical: the program, the input and "
                + (results == null ? "the hashes of the results" : "the results in " + results);
        if (account == null) {
            return checked + "; the run had not finished, so only the "
                    + recorded.results().size() + " that it had saved were compared";
        }
        return checked + ", and every object's history"
                + (account.troubles().isEmpty() ? "" : "; the program fails in the same way")
                + System.lineSeparator() + "receipt " + account.receipt();
    }

    private void report(List<String> lines) {
        lines.forEach(stdout()::println);
        differences.addAll(lines);
    }

    private static Map<String, String> hashesIn(Path folder) {
        if (!Files.isDirectory(folder)) {
            throw CommandException.badUsage(folder + " is not a folder; give --out the run's results, or leave it out");
        }
        return Hashes.of(new FolderInput(folder));
    }
}
