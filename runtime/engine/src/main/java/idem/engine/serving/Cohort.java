package idem.engine.serving;

import java.util.Arrays;

/** What a shard knows about each method of one interface, for all its objects that have it. */
final class Cohort {
    /** The clock is looked at after so many requests, unless they are known to be brief. */
    static final int LEAST_REQUESTS_PER_LOOK = 32;

    static final int MOST_REQUESTS_PER_LOOK = 512;
    static final Cohort NONE = new Cohort(0);

    /** A look costs a few hundredths of this. */
    static final long LOOK_INTERVAL_NS = 8_000;

    final long[] served;
    private final int[] requestsPerLook;

    Cohort(int methods) {
        served = new long[methods];
        requestsPerLook = new int[methods];
        Arrays.fill(requestsPerLook, LEAST_REQUESTS_PER_LOOK);
    }

    /** Returns how many requests of a run may pass between two looks at the clock. It is a power of two. */
    int requestsPerLook(int method) {
        return requestsPerLook[method];
    }

    /** Hears that so many requests of a run, and perhaps others before them, have taken that long. */
    void observe(int method, int requests, long ns) {
        if (ns > 4 * LOOK_INTERVAL_NS) {
            requestsPerLook[method] = Math.max(requestsPerLook[method] / 4, LEAST_REQUESTS_PER_LOOK);
        } else if (ns < LOOK_INTERVAL_NS && 2 * requests > requestsPerLook[method]) {
            requestsPerLook[method] = Math.min(2 * requestsPerLook[method], MOST_REQUESTS_PER_LOOK);
        }
    }
}
