package idem.examples.deals;

import idem.api.Merged;

/** One contract. Each of its zones, and each deal that it covers, calls it once a period. */
public interface Deal extends Merged {
    void strikes(int period, int zone, Losses severities);

    /** Tells of a covered deal's payments. The part is negative if they inure to this deal's benefit. */
    void payments(int period, Losses paid, double part);
}
