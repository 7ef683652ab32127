package acme;

/** A library that can read the clock. */
public final class Rates {
    private Rates() {}

    public static long rate(boolean ofNow) {
        return ofNow ? System.nanoTime() : 7;
    }
}
