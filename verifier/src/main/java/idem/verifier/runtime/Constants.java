package idem.verifier.runtime;

import java.util.Collection;
import java.util.TreeSet;

/** A program's static state, which each process computes once and all its active objects share. */
public final class Constants {
    private Constants() {}

    /**
     * Runs all static initializers, by class name, so that what they compute can't depend on which class is used first.
     * Each process calls this once for each loader, before it uses any of the program's classes.
     *
     * @throws ExceptionInInitializerError if an initializer throws
     */
    public static void initialize(ClassLoader loader, Collection<String> classNames) {
        for (String name : new TreeSet<>(classNames)) {
            try {
                Class.forName(name, true, loader);
            } catch (ClassNotFoundException e) {
                throw new IllegalArgumentException("the loader does not define " + name, e);
            }
        }
    }
}
