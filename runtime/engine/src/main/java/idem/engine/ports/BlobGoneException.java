package idem.engine.ports;

/** Every disk that held a blob is known to have lost it. A disk that merely can't be reached is not known to. */
public final class BlobGoneException extends RuntimeException {
    public BlobGoneException(String message) {
        super(message);
    }
}
