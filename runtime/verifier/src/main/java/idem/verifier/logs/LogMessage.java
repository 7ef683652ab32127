package idem.verifier.logs;

import idem.verifier.outcome.Trace;
import idem.verifier.program.ObjectIds;
import idem.verifier.stored.Tag;
import org.jspecify.annotations.Nullable;

/**
 * What one call of {@code print} or of a logger wrote. A replay writes it again with the same author and number.
 *
 * @param number its place among its author's messages, from 1
 * @param request how many requests its object had begun; 0 in a task
 * @param label such as {@code WARN model.Book} or {@code stderr}; empty for {@code System.out}
 * @param text it ends with a line feed unless the line goes on in the next message
 */
public record LogMessage(
        @Tag(1) Author author,
        @Tag(2) long number,
        @Tag(3) long request,
        @Tag(4) String label,
        @Tag(5) String text) {
    public static final int MOST_CHARS = 16_000;

    /**
     * An object, or one of its tasks.
     *
     * @param task the number of the task's future, or -1 for the object itself
     */
    public record Author(
            @Tag(1) long id, @Tag(2) String object, @Tag(3) long task) {
        public static Author ofObject(long id, String name) {
            return new Author(id, name, -1);
        }

        /** A task may run on another node, and outlive its caller, so only a wired one is named. */
        public static Author ofTask(long caller, String wiredName, long future) {
            return new Author(caller, ObjectIds.isChild(caller) ? "a child" : wiredName, future);
        }

        public boolean isTask() {
            return task >= 0;
        }
    }

    /** Adds the stack of {@code thrown}, and cuts a long text short. */
    public static LogMessage of(
            Author author, long number, long request, String label, String text, @Nullable Throwable thrown) {
        String whole = thrown == null ? text : text + String.join("\n", Trace.linesOf(thrown)) + "\n";
        if (whole.length() > MOST_CHARS) {
            whole = whole.substring(0, MOST_CHARS) + "... (" + (whole.length() - MOST_CHARS) + " more characters)\n";
        }
        return new LogMessage(author, number, request, label, whole);
    }
}
