package idem.cli.command;

/** What the process returns. */
public final class ExitCode {
    public static final int DONE = 0;
    public static final int RUN_FAILED = 1;
    public static final int BAD_USAGE_OR_INPUT = 2;
    static final int REFUSED = 3;
    public static final int NOT_OVER = 4;

    private ExitCode() {}
}
