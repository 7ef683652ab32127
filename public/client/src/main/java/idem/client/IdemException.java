package idem.client;

import com.google.gson.JsonObject;

/** A command failed. The message is its report, as the {@code idem} command would have printed it. */
public final class IdemException extends RuntimeException {
    /** What went wrong. */
    public enum Kind {
        /** An argument or the input is wrong, or the key belongs to another program or input. */
        BAD_INPUT,
        /** The check refused the program. */
        REFUSED,
        /** The run is over, and did not succeed. The results that it saved stay. */
        RUN_FAILED,
        /** The run was cancelled. The results that it saved stay. */
        RUN_CANCELLED,
        /** The wait's timeout has passed. The run goes on. */
        NOT_OVER,
        /** This is no verdict on a run: the cluster may be down, or a local disk full. */
        COMMAND_FAILED,
        /** The subprocess did not start, or ended before it answered. A submission may have been accepted all the same. */
        PROCESS_FAILED
    }

    private final Kind kind;
    private final String json;

    private IdemException(Kind kind, String report, JsonObject details) {
        super(report);
        this.kind = kind;
        this.json = details.toString();
    }

    static IdemException ofProcess(String report) {
        return new IdemException(Kind.PROCESS_FAILED, report, new JsonObject());
    }

    static IdemException ofCommand(int exitCode, String report, JsonObject details) {
        Kind kind = switch (exitCode) {
            case 2 -> Kind.BAD_INPUT;
            case 3 -> Kind.REFUSED;
            case 4 -> Kind.NOT_OVER;
            default ->
                switch (details.has("phase") ? Answers.text(details, "phase") : "") {
                    case "failed" -> Kind.RUN_FAILED;
                    case "cancelled" -> Kind.RUN_CANCELLED;
                    default -> Kind.COMMAND_FAILED;
                };
        };
        return new IdemException(kind, report, details);
    }

    /** Says what went wrong. */
    public Kind kind() {
        return kind;
    }

    /** Returns the command's JSON object, with such members as {@code run}, {@code traces} and {@code refusals}. */
    public String json() {
        return json;
    }
}
