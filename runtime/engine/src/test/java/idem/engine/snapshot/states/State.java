package idem.engine.snapshot.states;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** Some state of a program. Its {@code get} uses it, changing it on the way, and describes all that it saw. */
public abstract class State implements Supplier<String> {
    abstract List<?> observe();

    @Override
    public final String get() {
        return observe().toString();
    }

    /** Returns the class of what {@code action} throws, or "ok". */
    static String outcome(Runnable action) {
        try {
            action.run();
            return "ok";
        } catch (RuntimeException e) {
            return e.getClass().getSimpleName();
        }
    }

    static <T> List<T> drain(Iterator<T> iterator) {
        List<T> rest = new ArrayList<>();
        iterator.forEachRemaining(rest::add);
        return rest;
    }
}
