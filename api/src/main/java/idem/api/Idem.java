package idem.api;

import idem.api.spi.Activity;
import java.util.function.Function;

/** What an active object can do while it serves a request, besides calling the references that it holds. */
public final class Idem {
    private Idem() {}

    /**
     * Waits for the next request from {@code sender}, serves it, and then returns to the middle of the calling method.
     * If that request is one-way and throws, the object halts and this method never returns.
     *
     * @throws IllegalStateException in a {@link Merged} object, whose order is fixed by its keys
     */
    public static void serve(Sender sender) {
        Activity.current().serve(sender);
    }

    /**
     * Returns a reference to the calling object. Its calls to itself are served before any sender's.
     *
     * @param type the interface that the object was created with
     */
    public static <T> T self(Class<T> type) {
        return type.cast(Activity.current().self());
    }

    /**
     * Creates a child, which only the calling object can call. It is collected once it is idle and its parent has let
     * go of it.
     *
     * @param type the interface that the parent sees
     * @param constructor a constructor reference or a lambda that captures nothing; it runs in the child, and must not
     *     wait
     * @param argument a value, which is copied
     */
    public static <T, A> T spawn(Class<T> type, Function<A, ? extends T> constructor, A argument) {
        return type.cast(Activity.current().spawn(type, constructor, argument));
    }
}
