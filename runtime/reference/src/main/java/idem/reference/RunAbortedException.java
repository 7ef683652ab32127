package idem.reference;

/** The run was abandoned for a reason that is not the program's behaviour, so it has no outcome. */
public final class RunAbortedException extends RuntimeException {
    RunAbortedException(String where, Throwable cause) {
        super("the run was abandoned in " + where + ": " + cause + advice(cause), cause);
    }

    private static String advice(Throwable cause) {
        return switch (cause) {
            case OutOfMemoryError _ -> ". Give the JVM a larger heap, as with IDEM_JAVA_OPTS=-Xmx8g.";
            case StackOverflowError _ -> ". Look for endless recursion, or hand the work to children.";
            default -> "";
        };
    }
}
