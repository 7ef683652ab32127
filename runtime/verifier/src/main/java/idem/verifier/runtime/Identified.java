package idem.verifier.runtime;

/** Implemented by all of a program's own classes, whose {@code hashCode} and {@code toString} show no address. */
public interface Identified {
    /** Replaces {@code Object.hashCode}. The name can't clash with one written in source by convention. */
    default int identity$() {
        return getClass().getName().hashCode();
    }
}
