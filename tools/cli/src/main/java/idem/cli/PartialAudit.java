package idem.cli;

import idem.cli.manifest.Account;
import idem.cli.manifest.Hashes;
import idem.cli.manifest.Manifest;
import idem.cli.manifest.ResultHashes;
import idem.cli.report.ProgressLine;
import idem.cli.report.Table;
import idem.reference.Reference;
import idem.verifier.logs.LogMessage;
import idem.verifier.outcome.History;
import idem.verifier.outcome.TapeFormat;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.WiredObject;
import idem.verifier.program.WiredPublisher;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * What came of repeating some objects of a run that was submitted with {@code --audit}.
 *
 * @param repeated how many wired objects ran
 */
record PartialAudit(int repeated, List<String> differences) {
    /** Each object's tape is a result, of which the control group keeps a record for good. */
    private static final int MOST_OBJECTS = 100_000;

    private static final int MOST_LISTED = 10;

    static void requireAuditable(CheckedProgram program) {
        if (program.objects().size() > MOST_OBJECTS) {
            throw CommandException.badUsage("--audit keeps a file for each wired object, and takes " + MOST_OBJECTS
                    + " at most, but the program has " + program.objects().size() + "; use --confirm instead");
        }
        if (program.objects().stream()
                .flatMap(object -> object.patterns().stream())
                .anyMatch(pattern -> WiredPublisher.overlap(pattern, TapeFormat.FOLDER + "*"))) {
            throw CommandException.badUsage("--audit keeps its files in " + TapeFormat.FOLDER
                    + ", where the program may publish too; narrow its publishers' patterns");
        }
    }

    /** Refuses a record that can be verified only as a whole. */
    static Account accountOf(Manifest manifest) {
        Account account = manifest.account();
        if (!manifest.hasTapes()) {
            throw CommandException.badUsage(
                    "this run was submitted without --audit, so it can be repeated only as a whole, by plain `idem verify`");
        }
        if (account == null) {
            throw CommandException.badUsage(
                    "this run had not finished, so its tapes are not whole; use plain `idem verify`");
        }
        return account;
    }

    static PartialAudit of(
            BitSet picked,
            CheckedProgram program,
            Manifest manifest,
            Path results,
            Consumer<LogMessage> log,
            PrintWriter err) {
        Account account = accountOf(manifest);
        if (!account.histories().stream()
                .map(History::name)
                .toList()
                .equals(program.objects().stream().map(WiredObject::name).toList())) {
            return new PartialAudit(0, List.of("the wiring makes other objects than the manifest lists"));
        }
        var published = new ResultHashes();
        Reference reference = new Reference(program).logging(log);
        Reference.PartialOutcome part;
        try (var _ = new ProgressLine(err, () -> ReferenceProgress.served(reference))) {
            part = reference.runPart(
                    picked,
                    new TapeFolder(results, manifest, program),
                    account.troubles().isEmpty(),
                    published::add);
        } catch (TapeFolder.AlteredException e) {
            return new PartialAudit(0, List.of(String.valueOf(e.getMessage())));
        } catch (IndexOutOfBoundsException | NoSuchElementException | IllegalStateException e) {
            return new PartialAudit(0, List.of("a tape is not one that this program could have left: " + e));
        }
        List<String> lines = new ArrayList<>(part.differences());
        List<History> repeated = part.outcome().histories();
        part.repeated().stream()
                .filter(id ->
                        repeated.get(id).hash() != account.histories().get(id).hash()
                                || repeated.get(id).served()
                                        != account.histories().get(id).served())
                .forEach(id ->
                        lines.add("the history of " + repeated.get(id).name() + " is not the one in the manifest"));
        if (account.troubles().isEmpty()) {
            part.outcome().report().forEach(trouble -> lines.add("the run succeeded, but on the reference " + trouble));
        } else {
            part.outcome().failures().forEach(failure -> err.println(Table.printable(failure.describe())));
        }
        List<String> patterns = part.repeated().stream()
                .mapToObj(program.objects()::get)
                .flatMap(object -> object.patterns().stream())
                .toList();
        Map<String, String> expected = new TreeMap<>(manifest.published());
        expected.keySet().removeIf(name -> !WiredPublisher.matchesAny(patterns, name) && isAnybodys(name, program));
        return new PartialAudit(
                part.repeated().cardinality(),
                Stream.concat(
                                lines.stream().limit(MOST_LISTED),
                                Hashes.differences("result", expected, published.byName(), "the reference's run")
                                        .stream())
                        .toList());
    }

    private static boolean isAnybodys(String result, CheckedProgram program) {
        return program.objects().stream()
                .anyMatch(
                        object -> !object.patterns().isEmpty() && WiredPublisher.matchesAny(object.patterns(), result));
    }
}
