package idem.verifier.outcome;

import idem.verifier.stored.Tag;
import java.util.Locale;

/**
 * An object that had work left when nothing could move: it was in the middle of a method, had requests queued, or had
 * appended to a result that it had not published.
 *
 * @param id if negative, it stands for so many objects that are not listed
 * @param location the innermost line of program code, as {@code Book.java:12}, or empty between requests
 */
public record Wait(
        @Tag(1) long id,
        @Tag(2) String object,
        @Tag(3) String awaited,
        @Tag(4) String location) {
    /** Describes the future of a call of {@code method} on {@code callee}. */
    public static String replyOf(String callee, String method) {
        return "the reply of " + callee + "." + method;
    }

    /** Describes the sender that was named, or, in a merge, the silent one with the lowest (last key, id). */
    public static String requestFrom(String sender) {
        return "a request from " + sender;
    }

    /** Describes a selective object that named no sender, or an id that is no object's, but has requests queued. */
    public static String nobody() {
        return "nobody, with requests unserved";
    }

    /** Describes an object that has appended to results and not published them, by the first of their names. */
    public static String unpublished(String result) {
        return "its own call to publish " + result + ", to which it has appended";
    }

    static Wait ofRest(long count) {
        return new Wait(-count, "", "", "");
    }

    /** Says who waits for what, in one line. */
    public String describe() {
        if (id < 0) {
            return String.format(Locale.ROOT, "%,d more were left waiting", -id);
        }
        return object + " waits" + (location.isEmpty() ? "" : " at " + location) + " for " + awaited;
    }
}
