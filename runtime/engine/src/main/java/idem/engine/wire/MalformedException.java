package idem.engine.wire;

/** Thrown for bytes that no encoder wrote: damaged, cut short, from another version, or hostile. */
public final class MalformedException extends RuntimeException {
    public MalformedException(String problem) {
        super(problem);
    }

    public MalformedException(String problem, Throwable cause) {
        super(problem, cause);
    }
}
