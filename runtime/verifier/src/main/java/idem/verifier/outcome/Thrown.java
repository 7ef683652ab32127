package idem.verifier.outcome;

import idem.verifier.stored.Tag;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The requests and tasks that threw into their futures, whether or not anybody read those. That fails no run, since a
 * program may catch it on purpose.
 *
 * @param first that of the object with the lowest id: its earliest request, or else its earliest task
 * @param taskNumber the number of the first's future if it is a task, and otherwise -1
 */
public record Thrown(
        @Tag(1) long count,
        @Tag(2) @Nullable Failure first,
        @Tag(3) long taskNumber) {
    public static final Thrown NONE = new Thrown(0, null, -1);

    private static final int MOST_CHARS = 1000;

    /** Describes one request, in the words of a {@link Failure}. */
    public static Thrown byRequest(ThrowSite site, String exception, String location) {
        return new Thrown(1, new Failure(site.id(), site.object(), site.during(), shorten(exception), location), -1);
    }

    public static Thrown byTask(ThrowSite site, String exception) {
        return new Thrown(
                1, new Failure(site.id(), site.object(), site.during(), shorten(exception), ""), site.request());
    }

    /** Adds others. The requests of any one object must be added in the order in which they threw. */
    public Thrown plus(Thrown later) {
        Thrown earliest = later.precedes(this) ? later : this;
        return new Thrown(count + later.count, earliest.first, earliest.taskNumber);
    }

    /** Says in one line how many there were, and what the first was, if there was any. */
    public Optional<String> describe() {
        return Optional.ofNullable(first)
                .map(one -> String.format(
                        Locale.ROOT,
                        "%s; %s threw in %s%s: %s",
                        count == 1
                                ? "1 request or task failed its future"
                                : String.format(Locale.ROOT, "%,d requests or tasks failed their futures", count),
                        one.object(),
                        one.during(),
                        one.location().isEmpty() ? "" : " at " + one.location(),
                        one.exception()));
    }

    private boolean precedes(Thrown other) {
        if (first == null || other.first == null) {
            return first != null;
        }
        return first.id() != other.first.id() ? first.id() < other.first.id() : taskNumber < other.taskNumber;
    }

    private static String shorten(String exception) {
        return exception.length() > MOST_CHARS ? exception.substring(0, MOST_CHARS) + "..." : exception;
    }
}
