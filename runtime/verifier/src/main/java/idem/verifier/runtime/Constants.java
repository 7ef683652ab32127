package idem.verifier.runtime;

import java.util.Collection;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A program's static state, which each process computes once. Its active objects share or copy it. */
public final class Constants {
    // Not volatile, since every constructor reads it: a thread only asks whether the value is itself.
    private static @Nullable Thread initializer;
    private static int created;

    private Constants() {}

    /**
     * Runs all static initializers, by class name, so that what they compute can't depend on which class is used first.
     * Each process calls this once for each loader, before it uses any of the program's classes.
     *
     * <p>It first fixes the JDK's own static state: see {@link JdkStatics}.
     *
     * @throws ExceptionInInitializerError if an initializer throws
     */
    public static synchronized void initialize(ClassLoader loader, Collection<String> classNames) {
        JdkStatics.pin();
        initializer = Thread.currentThread();
        created = 0;
        try {
            for (String name : new TreeSet<>(classNames)) {
                Class.forName(name, true, loader);
            }
        } catch (ClassNotFoundException e) {
            throw new IllegalArgumentException("the loader does not define " + e.getMessage(), e);
        } finally {
            initializer = null;
        }
    }

    /**
     * Gives a new object's identity: 0, to be replaced when it is first hashed, unless it is a constant. Constants are
     * shared, so they can't be written later, and are numbered at once.
     */
    public static int identityAtBirth() {
        return areBeingInitialized() ? --created : 0;
    }

    @SuppressWarnings("ReferenceEquality")
    static boolean areBeingInitialized() {
        return initializer == Thread.currentThread();
    }

    /** {@return what to tell those who use a class whose initializer threw {@code failure}} */
    public static String describe(Throwable failure) {
        String message = Exceptions.message(failure);
        return Unavailable.is(failure)
                ? message
                : Unavailable.message(
                        "code that needs a library's static state",
                        "its initializer threw " + Identities.classOf(failure).getName() + ": " + message);
    }

    /** Runs before each read of a library's static field. */
    public static void requireNoFailure(@Nullable String failure) {
        if (failure != null) {
            throw new Error(failure);
        }
    }
}
