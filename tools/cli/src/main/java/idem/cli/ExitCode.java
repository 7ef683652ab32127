package idem.cli;

/** What the process returns. */
final class ExitCode {
    static final int DONE = 0;
    static final int RUN_FAILED = 1;
    static final int BAD_USAGE_OR_INPUT = 2;
    static final int REFUSED = 3;
    static final int NOT_OVER = 4;

    private ExitCode() {}
}
