package idem.verifier.classes;

/** A class file can't be parsed, analysed or rewritten. */
public final class MalformedClassException extends RuntimeException {
    private final String className;

    /** Describes the class with the given internal name. */
    public MalformedClassException(String className, String problem) {
        super(problem);
        this.className = className.replace('/', '.');
    }

    /** {@return the binary name of the class} */
    public String className() {
        return className;
    }
}
