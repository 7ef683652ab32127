package idem.examples.catloss;

/** The source of all events. */
public interface Catalogue {
    void run();
}
