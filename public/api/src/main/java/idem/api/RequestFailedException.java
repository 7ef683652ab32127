package idem.api;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Thrown by {@link Future#get} when the request threw. Exceptions are not values, so only the class name and message of
 * the original travel. If this exception escapes a request in turn, they are passed on unchanged. If it halts an
 * object, the run's report shows where the original was thrown.
 */
public final class RequestFailedException extends RuntimeException {
    private final String type;
    private final String detail;

    /** The requests that it came through. Only Idem's reports read it, so that no result depends on it. */
    @SuppressWarnings("UnusedVariable")
    private String @Nullable [] route;

    /** Describes an exception by its class name and its message, which is empty if it had none. */
    public RequestFailedException(String type, String detail) {
        super(detail.isEmpty() ? type : type + ": " + detail);
        this.type = Objects.requireNonNull(type, "type");
        this.detail = detail;
    }

    /** {@return the name of the original exception's class} */
    public String type() {
        return type;
    }

    /** {@return the original exception's message, or the empty string} */
    public String detail() {
        return detail;
    }
}
