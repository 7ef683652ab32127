package idem.verifier.input;

import idem.api.InvalidInputException;

/**
 * The bytes of an input file can't be had. That may differ from run to run, so it is a failure of the machine, which no handler
 * of the program's sees.
 */
public final class UnreadableInputError extends Error {
    private final String file;
    private final String problem;

    public UnreadableInputError(String file, String problem) {
        super(file + ": " + problem);
        this.file = file;
        this.problem = problem;
    }

    public UnreadableInputError(String file, RuntimeException cause) {
        this(file, String.valueOf(cause.getMessage()));
        initCause(cause);
    }

    /** Returns the same news for the user, once it has passed the program's frames. */
    public InvalidInputException asRefusal() {
        var refusal = new InvalidInputException(file, problem);
        refusal.initCause(getCause());
        return refusal;
    }
}
