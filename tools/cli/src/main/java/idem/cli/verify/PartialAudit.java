package idem.cli.verify;

import idem.cli.command.CommandException;
import idem.cli.manifest.Account;
import idem.cli.manifest.Divergence;
import idem.cli.manifest.Hashes;
import idem.cli.manifest.Manifest;
import idem.cli.manifest.ManifestText;
import idem.cli.manifest.ResultHashes;
import idem.cli.manifest.TroubleOwners;
import idem.cli.program.ReferenceProgress;
import idem.cli.report.ProgressLine;
import idem.cli.report.Table;
import idem.reference.Reference;
import idem.verifier.logs.LogMessage;
import idem.verifier.outcome.Children;
import idem.verifier.outcome.History;
import idem.verifier.outcome.Outcome;
import idem.verifier.outcome.TapeFormat;
import idem.verifier.program.CheckedProgram;
import idem.verifier.program.WiredObject;
import idem.verifier.program.WiredPublisher;
import java.io.PrintWriter;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * What came of repeating some objects of a run that was submitted with {@code --audit}.
 *
 * @param repeated how many wired objects ran
 * @param aboutChildren says what their children add to the manifest's sum, if they are not all of it
 */
public record PartialAudit(int repeated, List<String> differences, Optional<String> aboutChildren) {

    private static final int MOST_LISTED = 10;

    /** Refuses a record that can be verified only as a whole. */
    public static Account accountOf(Manifest manifest) {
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

    /** With {@code isPart}, this and other audits together must vouch for the whole run. */
    static PartialAudit of(
            BitSet picked,
            boolean isPart,
            RecordCheck check,
            Manifest manifest,
            Path results,
            Consumer<LogMessage> log,
            PrintWriter err) {
        CheckedProgram program = check.program();
        Account account = accountOf(manifest);
        if (!account.histories().stream()
                .map(History::name)
                .toList()
                .equals(program.objects().stream().map(WiredObject::name).toList())) {
            return failing("the wiring makes other objects than the manifest lists");
        }
        var troubles = new TroubleOwners(account);
        var published = new ResultHashes();
        Reference reference = new Reference(program).logging(log);
        Reference.PartialOutcome part;
        try (var _ = new ProgressLine(err, () -> ReferenceProgress.served(reference))) {
            var tapes = new TapeFolder(results, manifest, program);
            part = reference.runPart(
                    troubles.withOtherOwners(
                            isPart ? reference.withCircles(withParents(picked, account), tapes) : picked),
                    tapes,
                    troubles.troubled(),
                    published::add);
        } catch (TapeFolder.AlteredException e) {
            return failing(String.valueOf(e.getMessage()));
        } catch (IndexOutOfBoundsException | NoSuchElementException | IllegalStateException e) {
            return failing("a tape is not one that this program could have left: " + e);
        }
        Outcome outcome = part.outcome();
        outcome.failures().forEach(failure -> err.println(Table.printable(failure.describe())));
        List<String> lines = new ArrayList<>(flawsOf(manifest, account));
        lines.addAll(part.differences());
        part.repeated().stream()
                .filter(id -> Divergence.existsBetween(
                        account.histories().get(id), outcome.histories().get(id)))
                .forEach(id -> lines.add(
                        "the history of " + program.objects().get(id).name() + " is not the one in the manifest"));
        boolean isOtherBuild = check.match().isOtherBuild();
        if (part.repeated().cardinality() == program.objects().size()) {
            Account repeated = Account.of(outcome);
            lines.addAll((isOtherBuild ? account.wordedLike(repeated) : account).differencesFrom(repeated));
        } else {
            lines.addAll(troubles.differencesFrom(outcome.report(), part.repeated(), isOtherBuild));
            if (!mayBePartOf(outcome.children(), account.children(), program)) {
                lines.add("the histories of children can't add up to those in the manifest");
            }
        }
        return new PartialAudit(
                part.repeated().cardinality(),
                Stream.concat(
                                lines.stream().limit(MOST_LISTED),
                                Hashes.differences(
                                        "result",
                                        resultsOf(part.repeated(), manifest, program),
                                        published.byName(),
                                        "the reference's run")
                                        .stream())
                        .toList(),
                Optional.of("the manifest has only the sum of all children, which part 1 confirms; these objects add "
                                + ManifestText.lineOf(outcome.children()))
                        .filter(_ -> !outcome.children().equals(account.children())));
    }

    /** A record has one sum for all children, and does not say whose they are. So the first part repeats every object that may have any. */
    private static BitSet withParents(BitSet picked, Account account) {
        var more = (BitSet) picked.clone();
        if (picked.get(0) && account.children().count() != 0) {
            more.set(0, account.histories().size());
        }
        return more;
    }

    private static PartialAudit failing(String difference) {
        return new PartialAudit(0, List.of(difference), Optional.empty());
    }

    /** Lists what is wrong whichever objects are picked. */
    private static List<String> flawsOf(Manifest manifest, Account account) {
        Map<String, String> tapes = manifest.tapes();
        List<String> lines = new ArrayList<>(Hashes.differences(
                "tape",
                tapes,
                account.tapes(id -> tapes.getOrDefault(TapeFormat.nameOf(id), "unlisted")),
                "a run with these histories"));
        if (!account.addsUp()) {
            lines.add("the receipt is not that of the histories in the manifest");
        }
        if (manifest.isDisputed()) {
            lines.add("the run is disputed, which only a plain `idem verify` can settle");
        }
        return lines;
    }

    private static boolean mayBePartOf(Children some, Children all, CheckedProgram program) {
        return some.equals(all) || (some.count() < all.count() && some.served() <= all.served() && maySpawn(program));
    }

    private static boolean maySpawn(CheckedProgram program) {
        return program.classes().values().stream()
                .flatMap(classFile -> StreamSupport.stream(
                        ClassFile.of().parse(classFile).constantPool().spliterator(), false))
                .anyMatch(constant -> constant instanceof MemberRefEntry member
                        && member.name().equalsString("spawn"));
    }

    /** Returns the results that some objects answer for, with any that no object may publish. */
    private static Map<String, String> resultsOf(BitSet objects, Manifest manifest, CheckedProgram program) {
        List<String> patterns = objects.stream()
                .mapToObj(program.objects()::get)
                .flatMap(object -> object.patterns().stream())
                .toList();
        Map<String, String> expected = new TreeMap<>(manifest.published());
        expected.keySet().removeIf(name -> !WiredPublisher.matchesAny(patterns, name) && isAnybodys(name, program));
        return expected;
    }

    private static boolean isAnybodys(String result, CheckedProgram program) {
        return program.objects().stream()
                .anyMatch(
                        object -> !object.patterns().isEmpty() && WiredPublisher.matchesAny(object.patterns(), result));
    }
}
