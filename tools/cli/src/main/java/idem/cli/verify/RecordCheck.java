package idem.cli.verify;

import idem.api.InvalidInputException;
import idem.cli.command.CommandException;
import idem.cli.manifest.Hashes;
import idem.cli.manifest.InputHasher;
import idem.cli.manifest.Manifest;
import idem.cli.manifest.ProgramMatch;
import idem.cli.manifest.Provenance;
import idem.cli.program.Candidate;
import idem.cli.program.ProgramOptions;
import idem.cli.report.Table;
import idem.cluster.ledger.InputHashes;
import idem.cluster.transport.Build;
import idem.verifier.FolderInput;
import idem.verifier.program.CheckedProgram;
import idem.verifier.refusal.RefusedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares all that takes no run with a manifest: the settings, the input, the results' files and the program.
 *
 * @param advice what to add to the verdict if the run does not repeat; it is empty unless all of those hold and the build is another
 */
record RecordCheck(CheckedProgram program, ProgramMatch match, List<String> notes, String advice) {
    /** The end of a refusal says how to change the file, which would then no longer be the run's. */
    private static final Pattern HOW_TO_EDIT = Pattern.compile("; [^;\"]*$");

    /**
     * Checks and wires the program as the manifest describes it.
     *
     * @param onDifferences is told as each is found, since the check may take long, or refuse what was altered
     */
    static RecordCheck of(
            Manifest recorded,
            ProgramOptions program,
            @Nullable Path results,
            boolean allowsChangedExample,
            Consumer<List<String>> onDifferences) {
        Provenance made = recorded.provenance();
        program.setByDefault(made.settings());
        program.chooseByDefault(made.entry());
        if (Build.computeAlike(made.build(), Build.describe())) {
            // An earlier build may have submitted the run.
            program.mergeSettingsAsIn(made.inputs());
            return compare(recorded, program, results, allowsChangedExample, onDifferences);
        }
        String advice = "; the run was made by " + made.nameOfBuild()
                + ", which may read tables, send values or compute otherwise; leave the files as they are, and verify it with that build";
        // A file that can't be read at all is no matter of builds.
        var _ = program.startHashing().join();
        List<String> differences = new ArrayList<>();
        try {
            program.mergeSettingsAsIn(made.inputs());
            RecordCheck check = compare(
                    recorded, program, results, allowsChangedExample, onDifferences.andThen(differences::addAll));
            return differences.isEmpty() ? new RecordCheck(check.program, check.match, check.notes, advice) : check;
        } catch (RefusedException e) {
            if (differences.isEmpty()) {
                program.stderr().println(Table.printable("note: this build refuses the program" + advice));
            }
            throw e;
        } catch (InvalidInputException e) {
            if (!differences.isEmpty()) {
                throw e;
            }
            String problem = HOW_TO_EDIT.matcher(String.valueOf(e.getMessage())).replaceFirst("");
            throw CommandException.badUsage("this build refuses " + problem + advice);
        }
    }

    private static RecordCheck compare(
            Manifest recorded,
            ProgramOptions program,
            @Nullable Path results,
            boolean allowsChangedExample,
            Consumer<List<String>> onDifferences) {
        Provenance made = recorded.provenance();
        InputHashes given = program.inputHashes();
        // A manifest of an earlier release names no settings.
        if (!made.settings().isEmpty() && !Set.copyOf(made.settings()).equals(Set.copyOf(given.settings()))) {
            onDifferences.accept(List.of(
                    "the run had the settings " + String.join(" ", made.settings()) + ", and not those of --set"));
        }
        onDifferences.accept(Hashes.differences("input file", made.inputs(), given.byName(), "the input"));
        // A build before 0.3.0 ran whatever the sums said, and such a run's record may be true.
        List<String> againstSums = program.judgeSums(made.inputs()).stream()
                .map(fault -> HOW_TO_EDIT.matcher(fault).replaceFirst(""))
                .toList();
        boolean isRunsInput = made.inputs().equals(given.byName());
        onDifferences.accept(isRunsInput ? List.of() : againstSums);
        if (results != null) {
            onDifferences.accept(
                    Hashes.differences("result", recorded.results(), hashesIn(results), results.toString()));
        }
        Candidate candidate = Candidate.of(program);
        var match = new ProgramMatch(made, candidate.provenance());
        onDifferences.accept(match.differences());
        boolean isOfThisBuildAlone = !match.isOtherBuild() && !recorded.hasStartedAgain();
        if (match.isChangedExample() && isOfThisBuildAlone && !allowsChangedExample) {
            onDifferences.accept(List.of("the manifest names this build, but other classes for " + made.name()
                    + "; if the example itself was changed, give --allow-changed-example"));
        }
        if (!recorded.hasPossibleChecks()) {
            onDifferences.accept(
                    List.of("no run is checked as the manifest says: " + String.join(" ", recorded.checks())));
        }
        List<String> notes = new ArrayList<>(match.notes());
        if (isRunsInput) {
            againstSums.forEach(fault -> notes.add("the run's own input may have been damaged: " + fault));
        }
        if (recorded.isConfirmed()) {
            notes.add("the manifest says that a twin confirmed the run, which repeating it can't show");
        }
        if (recorded.isDisputed()) {
            notes.add("the run is disputed, since a replay on the cluster disagreed with it");
        }
        notes.forEach(note -> program.stderr().println(Table.printable("note: " + note)));
        return new RecordCheck(candidate.program(), match, notes, "");
    }

    private static Map<String, String> hashesIn(Path folder) {
        if (!Files.isDirectory(folder)) {
            throw CommandException.badUsage(folder + " is not a folder; give --out the run's results, or leave it out");
        }
        return InputHasher.hash(new FolderInput(folder));
    }
}
