package idem.examples.oasis;

/** The source of events. */
public interface Catalogue {
    /** Runs the whole model. */
    void release(int batches);
}
