package idem.examples.catloss;

import idem.api.Future;

/** One insured property. */
public interface Policy {
    void assess(int event, int year, double intensity, Future<Double> index);

    void endPeriod(int nextEvent);
}
