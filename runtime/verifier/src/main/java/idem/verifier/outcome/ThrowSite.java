package idem.verifier.outcome;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.verifier.program.ObjectIds;
import idem.verifier.stored.Tag;
import java.util.Locale;

/**
 * The request or task in which an exception was thrown. Unlike a stack, it is the same in every run.
 *
 * @param request its place in the object's history, from 1. For a task it is the number of the task's future, and
 *     between requests it is how many had been served
 * @param during as in {@link Failure}, or {@code a task}
 * @param sender empty unless it is a request
 */
public record ThrowSite(
        @Tag(1) long id,
        @Tag(2) String object,
        @Tag(3) long request,
        @Tag(4) String during,
        @Tag(5) String sender) {
    private static final String TASK = "a task";

    /** A report travels as UTF-8, which can't spell half of a surrogate pair. */
    public ThrowSite {
        object = new String(object.getBytes(UTF_8), UTF_8);
        sender = new String(sender.getBytes(UTF_8), UTF_8);
    }

    /** Takes the sender's name only if that is a wired object, since a child's parent may be gone. */
    public static ThrowSite ofRequest(
            long id, String object, long number, String method, long sender, String wiredName) {
        String from = sender == ObjectIds.WIRING
                ? "the wiring"
                : sender == id ? "itself" : ObjectIds.isChild(sender) ? "its parent" : wiredName;
        return new ThrowSite(id, object, number, method, from);
    }

    /** Describes a constructor or {@code nextSender}. */
    public static ThrowSite betweenRequests(long id, String object, long served, String during) {
        return new ThrowSite(id, object, served, during, "");
    }

    /** A task may have run on another node, and outlived its caller, so only a wired one is named. */
    public static ThrowSite ofTask(long caller, String wiredName, long future) {
        return new ThrowSite(caller, ObjectIds.isChild(caller) ? "a child" : wiredName, future, TASK, "");
    }

    /** Returns, for example, {@code book-3, request 731: claim from policy-12}. */
    public String describe() {
        if (during.equals(TASK)) {
            return String.format(Locale.ROOT, "a task of %s, for its future %,d", object, request);
        }
        return sender.isEmpty()
                ? String.format(Locale.ROOT, "%s, in %s after %,d requests", object, during, request)
                : String.format(Locale.ROOT, "%s, request %,d: %s from %s", object, request, during, sender);
    }
}
