package idem.cli.command;

import idem.api.InvalidInputException;
import idem.cli.archive.StoreException;
import idem.cli.report.Json;
import idem.cli.report.RefusalReport;
import idem.cli.report.Table;
import idem.cluster.client.ClusterException;
import idem.cluster.client.KeyTakenException;
import idem.cluster.client.NoSuchObjectException;
import idem.cluster.client.UnconfirmedSubmissionException;
import idem.cluster.client.UnfitProgramException;
import idem.reference.RunAbortedException;
import idem.s3.BucketException;
import idem.verifier.BadProgramException;
import idem.verifier.UnsuitableJvmException;
import idem.verifier.input.UnreadableInputError;
import idem.verifier.refusal.RefusedException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;

/** The one place where an exception becomes a message and an exit code. IDEM_DEBUG=1 adds the stack trace. */
public final class Errors {
    private Errors() {}

    public static int badUsage(ParameterException mistake, String[] arguments) {
        CommandLine command = mistake.getCommandLine();
        if (arguments.length == 0) {
            command.usage(command.getErr());
        } else {
            String message = describeMistake(mistake) + "; see "
                    + command.getCommandSpec().qualifiedName() + " --help";
            report(CommandException.badUsage(message), command, List.of(arguments));
        }
        return ExitCode.BAD_USAGE_OR_INPUT;
    }

    public static int failed(Exception thrown, CommandLine command, ParseResult parsed) {
        Throwable cause = unwrap(thrown);
        PrintWriter err = command.getErr();
        // Shows where an error arose. It is off so that an error is one line; set it to report a bug in Idem.
        // There is no gain to measure, and no entry in the journal.
        if (System.getenv("IDEM_DEBUG") != null) {
            thrown.printStackTrace(err);
        }
        if (cause instanceof VirtualMachineError error) {
            return exhausted(error, command, parsed.originalArgs());
        }
        boolean json = parsed.asCommandLineList().getLast().getParseResult().hasMatchedOption("--json");
        if (cause instanceof RefusedException refused) {
            RefusalReport.print(refused.refusals(), err);
            if (json) {
                command.getOut().println(RefusalReport.json(refused.refusals()));
            }
            return ExitCode.REFUSED;
        }
        CommandException error = explain(cause);
        say(err, String.valueOf(error.getMessage()));
        if (cause instanceof BadProgramException bad) {
            bad.trace().forEach(line -> err.println("  " + Table.printable(line)));
        }
        if (json) {
            Json answer = jsonOf(error, command);
            command.getOut()
                    .println(
                            cause instanceof UnconfirmedSubmissionException unconfirmed
                                    ? answer.put("identity", unconfirmed.identity())
                                    : answer);
        }
        return error.exitCode();
    }

    public static int exhausted(VirtualMachineError error, CommandLine command, List<String> arguments) {
        report(
                CommandException.runFailed("this JVM reached a limit (" + error
                        + "); raise it with IDEM_JAVA_OPTS, such as -Xmx8g or -Xss16m"),
                command,
                arguments);
        return ExitCode.RUN_FAILED;
    }

    private static void report(CommandException error, CommandLine command, List<String> arguments) {
        say(command.getErr(), String.valueOf(error.getMessage()));
        if (JsonOption.isAmong(arguments)) {
            command.getOut().println(jsonOf(error, command));
        }
    }

    private static Json jsonOf(CommandException error, CommandLine command) {
        ParseResult parsed = command.getParseResult();
        CommandLine innermost =
                parsed == null ? command : parsed.asCommandLineList().getLast();
        return JsonOption.withAdded(
                new Json().put("error", error.getMessage()).put("exit_code", error.exitCode()),
                innermost.getCommandSpec());
    }

    /** Puts a failure into words, for a command that has more to say about it. */
    public static String describe(Throwable thrown) {
        return String.valueOf(explain(unwrap(thrown)).getMessage());
    }

    /** Asks the cluster about a change that it has confirmed. A failure to do so must not pass for that of the change. */
    public static <T> T afterChange(Supplier<T> question) {
        try {
            return question.get();
        } catch (ClusterException e) {
            throw CommandException.runFailed("the change was made, but then: " + e.getMessage());
        }
    }

    public static void warn(PrintWriter err, String message) {
        err.println("warning: " + oneLine(message));
        err.flush();
    }

    private static String describeMistake(ParameterException mistake) {
        if (mistake instanceof UnmatchedArgumentException unmatched && !unmatched.isUnknownOption()) {
            String word = "'" + unmatched.getUnmatched().getFirst() + "'";
            return mistake.getCommandLine().getSubcommands().isEmpty()
                    ? word + " is one argument too many"
                    : "there is no command " + word;
        }
        return String.valueOf(mistake.getMessage());
    }

    private static CommandException explain(Throwable cause) {
        return switch (cause) {
            case CommandException known -> known;
            case InvalidInputException unread
            when unread.getCause() instanceof ClusterException ->
                CommandException.runFailed(String.valueOf(cause.getMessage()));
            case InvalidInputException _,
                    BadProgramException _,
                    UnsuitableJvmException _,
                    NoSuchObjectException _,
                    KeyTakenException _ -> CommandException.badUsage(String.valueOf(cause.getMessage()));
            case UnfitProgramException unfit ->
                unfit.isRefusedByCheck()
                        ? CommandException.refused(String.valueOf(unfit.getMessage()))
                        : CommandException.badUsage(String.valueOf(unfit.getMessage()));
            case RunAbortedException aborted
            when aborted.getCause() instanceof UnreadableInputError unreadable -> explain(unreadable.asRefusal());
            case ClusterException _, StoreException _, BucketException _, RunAbortedException _ ->
                CommandException.runFailed(String.valueOf(cause.getMessage()));
            case FileSystemException failure ->
                CommandException.runFailed("can't use " + failure.getFile() + " (" + FileTrouble.reason(failure) + ")");
            case IOException failure ->
                CommandException.runFailed("a file or connection failed (" + FileTrouble.reason(failure) + ")");
            default -> CommandException.runFailed(cause + "; run again with IDEM_DEBUG=1 to see where");
        };
    }

    private static Throwable unwrap(Throwable thrown) {
        Throwable cause = thrown;
        while (isWrapper(cause) && cause.getCause() != null) {
            cause = cause.getCause();
        }
        return cause;
    }

    private static boolean isWrapper(Throwable thrown) {
        return thrown instanceof CompletionException
                || thrown instanceof ExecutionException
                || thrown instanceof UncheckedIOException
                || thrown instanceof CommandLine.ExecutionException;
    }

    public static void say(PrintWriter err, String message) {
        err.println("idem: " + oneLine(message));
    }

    /** Messages quote manifests, inputs and programs. */
    private static String oneLine(String message) {
        return Table.printable(message.replaceAll("\\s*\\R\\s*", " "));
    }
}
