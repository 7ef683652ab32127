package idem.cli.command;

/** Ends a command with one line that says what happened and what to do next. */
public final class CommandException extends RuntimeException {
    private final int exitCode;

    private CommandException(int exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    public static CommandException badUsage(String message) {
        return new CommandException(ExitCode.BAD_USAGE_OR_INPUT, message);
    }

    public static CommandException runFailed(String message) {
        return new CommandException(ExitCode.RUN_FAILED, message);
    }

    public static CommandException runFailed(String message, Throwable cause) {
        CommandException failure = runFailed(message);
        failure.initCause(cause);
        return failure;
    }

    static CommandException refused(String message) {
        return new CommandException(ExitCode.REFUSED, message);
    }

    public static CommandException notOver(String message) {
        return new CommandException(ExitCode.NOT_OVER, message);
    }

    int exitCode() {
        return exitCode;
    }
}
