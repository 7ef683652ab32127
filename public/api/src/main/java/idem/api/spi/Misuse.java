package idem.api.spi;

/** The exceptions that the API throws. A program can read their messages, so every executor must use the same. */
public final class Misuse {
    /** How many levels a value may nest. The limit makes a cyclic value an error rather than a stack overflow. */
    public static final int MAX_VALUE_DEPTH = 500;

    /** What to do about a sorted set or map whose comparator is not a value. */
    public static final String FOR_A_COMPARATOR =
            "make the comparator a record or an enum, or the keys Comparable, or send"
                    + " a LinkedHashMap or LinkedHashSet of the content";

    private static final int MOST_FRAMES_PER_LEVEL = 16;

    private Misuse() {}

    /** {@return the exception for a key or mark below the sender's last} */
    public static RuntimeException keyDecreased(String receiver, long last, long key) {
        return new IllegalStateException("key " + key + " sent to " + receiver + " is below the earlier " + last);
    }

    /** {@return the exception for a request, mark or close after a close} */
    public static RuntimeException alreadyClosed(String receiver) {
        return new IllegalStateException("nothing can be sent to " + receiver + " after close()");
    }

    /** {@return the exception for an explicit serve in a merged object} */
    public static RuntimeException serveWhileMerged() {
        return new IllegalStateException("a Merged object serves by key, and can't call serve(sender)");
    }

    /** {@return the exception for a {@code get} or {@code serve} where {@link Activity#canWait} says no} */
    public static RuntimeException cannotWait() {
        return new IllegalStateException("an object can wait only in a request's own code, not in a callback, a"
                + " constructor or nextSender; use a for loop, or wait beforehand");
    }

    /** {@return the exception for a task that asks for what only an object has} */
    public static RuntimeException impureTask() {
        return new IllegalStateException("a task only computes, and can't call self, spawn or task");
    }

    /** {@return the exception for a task's argument that holds a future which might have to be waited for} */
    public static RuntimeException futureForTask() {
        return new IllegalArgumentException("a task can't wait, so give it a future's value rather than the future");
    }

    /**
     * {@return the error for a call through another object's reference} It ends the run, since objects that have shared
     * a reference may have shared anything.
     */
    public static Error foreignReference(String receiver) {
        return new InternalError("an object called " + receiver + " through a reference that it was never given");
    }

    /** {@return the exception for an argument or result that is not a value} */
    public static RuntimeException notAValue() {
        return inValue("only values can travel between active objects");
    }

    /** {@return the exception for a sorted set or map that is sent, and whose comparator can't go with it} */
    public static RuntimeException comparatorIsNoValue() {
        return inValue("a sorted map or set can't travel with this comparator; " + FOR_A_COMPARATOR);
    }

    /** {@return the exception for a view that is sent, and leaves its lookups to a set or map of the program's own class} */
    public static RuntimeException ownTable() {
        return inValue(
                "a view of a map or set of the program's own class can't travel, since its copy would not have that"
                        + " class's methods; send a LinkedHashMap or LinkedHashSet of its content");
    }

    /** {@return the exception for a collection that is sent, and yields more or fewer elements than it claims} */
    public static RuntimeException miscounted() {
        return inValue("a collection's size() differs from the number of its elements; check its comparator");
    }

    /** {@return the exception for a value that is cyclic or too deep} */
    public static RuntimeException nestedTooDeep() {
        return inValue("a value is cyclic, or nested more than " + MAX_VALUE_DEPTH + " deep");
    }

    /** {@return the exception that a request is taken to have thrown if it returns null instead of a future} */
    public static RuntimeException nullFuture() {
        return new IllegalStateException("a request returned null instead of a future");
    }

    /** {@return the exception for a result name that is malformed or not the publisher's} */
    public static RuntimeException notPublishable(String name) {
        return new IllegalArgumentException("this publisher can't publish a result named " + name);
    }

    /** {@return the exception for a result that is published twice} */
    public static RuntimeException alreadyPublished(String name) {
        return new IllegalArgumentException("the result " + name + " is already published");
    }

    /** The JVM cuts a trace short, so whether that reached the program would depend on how deeply the encoder recurses. */
    private static RuntimeException inValue(String message) {
        var misuse = new IllegalArgumentException(message);
        misuse.setStackTrace(StackWalker.getInstance()
                .walk(frames -> frames.limit((long) MOST_FRAMES_PER_LEVEL * MAX_VALUE_DEPTH)
                        .map(StackWalker.StackFrame::toStackTraceElement)
                        .toArray(StackTraceElement[]::new)));
        return misuse;
    }
}
