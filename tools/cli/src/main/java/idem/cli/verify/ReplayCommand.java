package idem.cli.verify;

import idem.cli.command.CommandException;
import idem.cli.command.ExitCode;
import idem.cli.command.Subcommand;
import idem.cli.manifest.Manifest;
import idem.cli.manifest.ManifestOption;
import idem.cli.program.ProgramOptions;
import idem.cli.report.Table;
import idem.cli.runs.LogPrinter;
import idem.verifier.outcome.History;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code idem replay}. */
@Command(
        name = "replay",
        description = "Repeat one object of a run that had --audit, in this process, and print its log.",
        footer = "For a debugger, set IDEM_JAVA_OPTS=-agentlib:jdwp=transport=dt_socket,server=y,address=5005")
public final class ReplayCommand extends Subcommand {
    @Mixin
    private ProgramOptions program = new ProgramOptions();

    @Parameters(
            index = "1",
            paramLabel = "OBJECT",
            description = "A wired object's name. Its children and tasks run too.")
    private String object = "";

    @Option(
            names = {"--out", "--results"},
            required = true,
            paramLabel = "DIR",
            description = "The run's results. Nothing is written there.")
    private Path results = Path.of("");

    @Mixin
    private ManifestOption manifest = new ManifestOption();

    private boolean differs;

    @Override
    public Integer call() {
        Manifest recorded = manifest.load(results).manifest();
        List<History> histories = PartialAudit.accountOf(recorded).histories();
        int id = histories.stream().map(History::name).toList().indexOf(object);
        if (id < 0) {
            throw CommandException.badUsage("the run has no wired object '" + object + "'; its manifest lists them");
        }
        RecordCheck check = RecordCheck.of(recorded, program, results, false, this::report);
        var picked = new BitSet();
        picked.set(id);
        var log = new LogPrinter(stderr(), false);
        try {
            report(PartialAudit.of(picked, false, check, recorded, results, log::addNow, stderr())
                    .differences());
        } finally {
            log.finish();
        }
        if (differs) {
            stdout().println("different: the reference does not confirm this record of " + object
                    + Table.printable(check.advice()));
            return ExitCode.RUN_FAILED;
        }
        stdout().printf(
                        Locale.ROOT,
                        "same: %s served its %,d requests as in the run%n",
                        object,
                        histories.get(id).served());
        return ExitCode.DONE;
    }

    private void report(List<String> differences) {
        differences.stream().map(Table::printable).forEach(stdout()::println);
        differs |= !differences.isEmpty();
    }
}
