package idem.api;

import idem.api.spi.Activity;
import java.util.Objects;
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
     * Says how far the calling object has got, for the bar that shows a run's progress. Each call replaces that object's last, and
     * the bar shows the sum of all objects' {@code done} over the sum of their {@code total}. So one object may give the total, and
     * others count what they have done of it. No program can read this, and it is no part of a result or the receipt.
     *
     * @throws IllegalArgumentException if a number is negative
     */
    public static void progress(long done, long total) {
        if (done < 0 || total < 0) {
            throw new IllegalArgumentException("progress can't be negative, but is " + done + " of " + total);
        }
        Activity.current().progress(done, total);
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

    /**
     * Starts a computation that need not be done yet, and returns its future at once. Until somebody waits for that
     * future, or it is sent to another object, the task gets only the time that the caller's machine has nothing else to
     * do with. Every task is finished before the run ends, whether or not its result is read.
     *
     * <p>A task only computes. It sees its argument and the static state as the initializers left it, and can't wait,
     * send, spawn or start another task. If it throws, its future fails as a request's does.
     *
     * @param function a method reference or a lambda that captures nothing, and returns a value
     * @param argument a value, which is copied
     * @throws IllegalArgumentException if the argument holds the future of a request or of a task
     */
    @SuppressWarnings("unchecked") // The future is filled with what the function returns.
    public static <A, R> Future<R> task(Function<A, R> function, A argument) {
        return (Future<R>)
                Activity.current().task(Objects.requireNonNull(function, "a task's function is null"), argument);
    }
}
