package idem.cli;

import idem.cli.archive.ArchiveCommand;
import idem.cli.cluster.ClusterCommand;
import idem.cli.cluster.NodeCommand;
import idem.cli.command.Errors;
import idem.cli.command.ExitCode;
import idem.cli.dashboard.DashboardCommand;
import idem.cli.program.CheckCommand;
import idem.cli.program.DemoCommand;
import idem.cli.program.GenerateCommand;
import idem.cli.program.NewCommand;
import idem.cli.program.ReferenceCommand;
import idem.cli.program.SimulateCommand;
import idem.cli.results.ResultsCommand;
import idem.cli.runs.CancelCommand;
import idem.cli.runs.ChangesCommand;
import idem.cli.runs.DeleteCommand;
import idem.cli.runs.HoldCommand;
import idem.cli.runs.LogsCommand;
import idem.cli.runs.RetentionCommand;
import idem.cli.runs.RunsCommand;
import idem.cli.runs.StatusCommand;
import idem.cli.runs.TraceCommand;
import idem.cli.submit.RunCommand;
import idem.cli.submit.SubmitCommand;
import idem.cli.submit.WaitCommand;
import idem.cli.verify.ReplayCommand;
import idem.cli.verify.SignCommand;
import idem.cli.verify.VerifyCommand;
import idem.cluster.node.subprocess.OwnOutput;
import idem.cluster.node.watchdog.LogBuffer;
import idem.cluster.transport.Build;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The entry point of {@code ./idem}. */
@Command(
        name = "idem",
        description = "Runs active objects on many machines, and returns the bytes that one machine would.",
        versionProvider = IdemCommand.Version.class,
        synopsisSubcommandLabel = "COMMAND",
        exitCodeListHeading = "Exit codes:%n",
        exitCodeList = {
            "0:done",
            "1:the run failed",
            "2:bad usage or input",
            "3:refused by the check",
            "4:the run is not over yet"
        })
public final class IdemCommand {
    private static final List<Class<?>> SUBCOMMANDS = List.of(
            DemoCommand.class,
            NewCommand.class,
            CheckCommand.class,
            ReferenceCommand.class,
            RunCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            SubmitCommand.class,
            WaitCommand.class,
            RunsCommand.class,
            StatusCommand.class,
            LogsCommand.class,
            TraceCommand.class,
            DashboardCommand.class,
            ResultsCommand.class,
            VerifyCommand.class,
            ReplayCommand.class,
            SignCommand.class,
            CancelCommand.class,
            ArchiveCommand.class,
            DeleteCommand.class,
            HoldCommand.class,
            RetentionCommand.class,
            ChangesCommand.class,
            ServeCommand.class,
            SimulateCommand.class,
            GenerateCommand.class);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean help;

    @Option(
            names = "--version",
            versionHelp = true,
            description = "Show the build and the JDK. A run uses only the nodes that have its client's.")
    boolean version;

    private IdemCommand() {}

    static final class Version implements IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {Build.describe()};
        }
    }

    public static void main(String[] arguments) {
        if (arguments.length > 0 && arguments[0].equals("node")) {
            LogBuffer.install();
        }
        // Most commands need this, and it takes less time than parsing their options does.
        Thread.ofPlatform().name("build").daemon().start(Build::describe);
        // Not System.out, which would hide a failure to write.
        var out = new PrintWriter(OwnOutput.open(), true, StandardCharsets.UTF_8);
        var err = new PrintWriter(System.err, true, StandardCharsets.UTF_8);
        for (String argument : arguments) {
            // The JVM puts this for each byte that the locale's encoding lacks, so texts that differ would become one.
            if (argument.indexOf('\uFFFD') >= 0) {
                String problem = "the argument " + argument
                        + " is not in the locale's encoding; write it in UTF-8, and set LC_ALL=C.UTF-8";
                System.exit(Errors.badUsage(
                        new CommandLine.ParameterException(
                                commandLineFor(arguments).setOut(out).setErr(err), problem),
                        arguments));
            }
        }
        System.exit(execute(out, err, arguments));
    }

    /** Runs one command line, and returns its exit code. */
    public static int execute(PrintWriter out, PrintWriter err, String... arguments) {
        return execute(out, err, () -> {}, arguments);
    }

    /** Does the same, and runs {@code onExhausted} if the JVM reaches one of its limits. */
    static int execute(PrintWriter out, PrintWriter err, Runnable onExhausted, String... arguments) {
        CommandLine command = commandLineFor(arguments)
                .setOut(out)
                .setErr(err)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler(Errors::badUsage)
                .setExecutionExceptionHandler(Errors::failed);
        try {
            int exitCode = command.execute(arguments);
            if (out.checkError()) {
                Errors.say(err, "can't write to standard output, so the answer there is not whole");
                return exitCode == ExitCode.DONE ? ExitCode.RUN_FAILED : exitCode;
            }
            return exitCode;
        } catch (VirtualMachineError e) {
            onExhausted.run();
            return Errors.exhausted(e, command, List.of(arguments));
        } finally {
            out.flush();
            err.flush();
        }
    }

    /** Reading every subcommand's options would take longer than starting the JVM, so one that is named is read alone. */
    private static CommandLine commandLineFor(String... arguments) {
        List<Class<?>> named = SUBCOMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        var command = new CommandLine(new IdemCommand());
        (named.isEmpty() ? SUBCOMMANDS : named).forEach(command::addSubcommand);
        return command;
    }
}
