package idem.verifier;

/** This JVM was started in a way that a program could notice, so it may run none. The message is one line. */
public final class UnsuitableJvmException extends RuntimeException {
    UnsuitableJvmException(String message) {
        super(message);
    }
}
