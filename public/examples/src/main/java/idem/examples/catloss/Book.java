package idem.examples.catloss;

import idem.api.Merged;

/** Policies under one treaty. It serves their claims by ascending event, and then by policy. */
public interface Book extends Merged {
    void claim(int event, int year, double loss, long trail);

    void endPeriod(int nextEvent);
}
