package idem.verifier.outcome;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.api.InvalidInputException;
import idem.api.RequestFailedException;
import idem.verifier.stored.Tag;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An object that halted.
 *
 * @param id if negative, it stands for so many objects that are not listed
 * @param during the name of the one-way request's method, or {@code nextSender}, or {@code constructor} for a child
 * @param exception its class name, then a colon and its message if it has one
 * @param location the innermost line of program code, as {@code Book.java:12}, or empty if unknown
 */
public record Failure(
        @Tag(1) long id,
        @Tag(2) String object,
        @Tag(3) String during,
        @Tag(4) String exception,
        @Tag(5) String location) {
    private static final int MOST_CHARS = 10_000;
    private static final Pattern INVALID_INPUT = Pattern.compile(
            "(?:" + RequestFailedException.class.getName() + ": )*" + InvalidInputException.class.getName() + ": (.*)",
            Pattern.DOTALL);

    /** A report travels as UTF-8, which can't spell half of a surrogate pair, so no executor's has one. */
    public Failure {
        exception = new String(exception.getBytes(UTF_8), UTF_8);
    }

    static Failure ofRest(long count) {
        return new Failure(-count, "", "", "", "");
    }

    Failure shortened() {
        return exception.length() <= MOST_CHARS
                ? this
                : new Failure(id, object, during, exception.substring(0, MOST_CHARS) + "...", location);
    }

    Failure withoutMessage() {
        int colon = exception.indexOf(':');
        return colon < 0 ? this : new Failure(id, object, during, exception.substring(0, colon), location);
    }

    /** Returns the message of the {@link InvalidInputException} that halted it, by itself or through failed futures. */
    public Optional<String> invalidInput() {
        Matcher matcher = INVALID_INPUT.matcher(exception);
        return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
    }

    /** Says what happened, in one line. */
    public String describe() {
        if (id < 0) {
            return String.format(Locale.ROOT, "%,d more halted", -id);
        }
        return object + " halted in " + during + (location.isEmpty() ? "" : " at " + location) + ": " + exception;
    }
}
