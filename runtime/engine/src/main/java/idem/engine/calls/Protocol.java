package idem.engine.calls;

import idem.api.Merged;
import idem.engine.frames.Dispatcher;
import java.lang.reflect.Method;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The numbered requests of one interface, and both ends of a call through it. {@link Stubs} generates the subclass. */
public abstract class Protocol implements Dispatcher {
    protected final Values values;
    private final Class<?> type;
    private final boolean merged;
    private final List<Method> requests;
    private final boolean[] returnsFuture;
    private final boolean[] longKey;

    protected Protocol(Class<?> type, Values values) {
        this.type = type;
        this.values = values;
        merged = Merged.class.isAssignableFrom(type);
        requests = Requests.of(type);
        returnsFuture = new boolean[requests.size()];
        longKey = new boolean[requests.size()];
        for (int method = 0; method < requests.size(); method++) {
            Method request = requests.get(method);
            returnsFuture[method] = request.getReturnType() != void.class;
            longKey[method] = request.getParameterCount() > 0 && request.getParameterTypes()[0] == long.class;
        }
    }

    /** {@return a reference that implements the interface by writing to {@code outlet}} */
    public abstract Stub newStub(Outlet outlet, CursorPages pages);

    /**
     * Reads all of a request's arguments and then calls {@code target}. Whatever that throws passes through.
     *
     * @return what the method returned, or null if it is one-way
     */
    public abstract @Nullable Object dispatch(Object target, int method, WordReader in);

    /** Calls {@code target} for each request of a run, until one throws or the run says to stop. */
    public abstract void dispatchRun(Object target, int method, Run run);

    public final Class<?> type() {
        return type;
    }

    /** {@return how many requests the interface has} */
    public final int methods() {
        return returnsFuture.length;
    }

    public final String methodName(int method) {
        return requests.get(method).getName();
    }

    /** {@return how an outcome names a request} */
    public final String reportedName(int method) {
        return type.getSimpleName() + "." + methodName(method);
    }

    public final boolean returnsFuture(int method) {
        return returnsFuture[method];
    }

    public final boolean merged() {
        return merged;
    }

    /** {@return whether a merged request's key is its first two words, rather than its first one} */
    public final boolean longKey(int method) {
        return longKey[method];
    }
}
