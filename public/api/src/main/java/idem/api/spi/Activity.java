package idem.api.spi;

import idem.api.Future;
import idem.api.Sender;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The active object on whose behalf a thread is running program code. */
public abstract class Activity {
    private static final ThreadLocal<@Nullable Activity> CURRENT = new ThreadLocal<>();

    /** What a wiring's pipelines have in common. It is null in any other activity. */
    @Nullable
    Object ofPipelines;

    /** A cache for the collections' reducers. */
    Copies.@Nullable Index watchedParts;

    /** {@return the calling thread's activity} */
    public static Activity current() {
        Activity activity = CURRENT.get();
        if (activity == null) {
            throw new IllegalStateException("only an active object can do this, while it serves a request");
        }
        return activity;
    }

    /** {@return the calling thread's activity, or null if it has none} */
    public static @Nullable Activity currentOrNull() {
        return CURRENT.get();
    }

    /** Makes {@code activity} the calling thread's, or none if it is null. */
    public static void enter(@Nullable Activity activity) {
        CURRENT.set(activity);
    }

    /** Tells the calling thread's activity, if it has one, that it is being shown something that follows from an object's id. */
    public static void noteId() {
        Activity activity = CURRENT.get();
        if (activity != null) {
            activity.sawId();
        }
    }

    /** Hears of a {@link #noteId}. Such an object may do otherwise once another is wired in before it. */
    protected void sawId() {}

    /** Implements {@link idem.api.Idem#serve}. */
    public abstract void serve(Sender sender);

    /**
     * {@return whether the calling code may wait} It may if every frame from its request's method on is the program's
     * own, and none is a constructor's or an initializer's.
     */
    public abstract boolean canWait();

    /** Implements {@link idem.api.Idem#self}. */
    public abstract Object self();

    /** Implements {@link idem.api.Idem#spawn}. */
    public abstract Object spawn(Class<?> type, Function<?, ?> constructor, @Nullable Object argument);

    /** Implements {@link idem.api.Idem#task}. */
    public abstract Future<?> task(Function<?, ?> function, @Nullable Object argument);

    /** Implements {@link idem.api.Idem#progress}. */
    public void progress(long done, long total) {}

    /**
     * {@return what a task would get for {@code value}} It throws what starting that task would. Only the parallel collections ask,
     * and never in the wiring.
     */
    public @Nullable Object copy(@Nullable Object value) {
        throw new IllegalStateException("only an object or a task can copy a value");
    }

    /** {@return where the files of the run's input have their bytes} */
    public InputReader input() {
        return InputReader.NONE;
    }

    /**
     * Takes what the program prints or logs. It must neither fail nor run any of the program's code.
     *
     * @param label says which stream or logger it came through
     * @param thrown an exception whose stack is to follow the text
     */
    public void log(String label, String text, @Nullable Throwable thrown) {}

    /**
     * Returns a number that this object has not been given before: 1, then 2, and so on. The rewrites use it in place
     * of an identity hash, so it is part of the object's state.
     */
    public abstract int nextIdentity();

    /** Makes the next of those numbers 1 again. Only the parallel collections ask, and only in an object. */
    public void restartIdentities() {
        throw new IllegalStateException("only an object can count its identity hashes afresh");
    }

    /**
     * Returns the array in which this object keeps its own copies of static state, one for each of the program's {@code
     * groups}. It is all null at first, the rewrites fill it, and it is part of the object's state.
     */
    public abstract @Nullable Object[] statics(int groups);

    /** Says whether that array is known to exist already. Only loops in vectors ask, and they stay scalar unless it is. */
    public boolean hasStatics() {
        return false;
    }
}
