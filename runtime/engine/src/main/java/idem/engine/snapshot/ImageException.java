package idem.engine.snapshot;

/** An image is damaged or belongs to another program, or some state can't be put into one. */
public final class ImageException extends RuntimeException {
    ImageException(String message) {
        super(message);
    }

    ImageException(String message, Throwable cause) {
        super(message, cause);
    }

    static ImageException damaged(String what) {
        return new ImageException("the image is damaged: " + what + "; restore it from another copy");
    }

    static ImageException misread(String what) {
        return new ImageException("the image is not being read as it was written: " + what);
    }
}
