package idem.examples.catloss;

import idem.api.Future;

/** One kind of catastrophe. */
public interface Peril {
    void event(int event, int year, double position, double radius, double severity, Future<Double> index);

    void endPeriod(int nextEvent);
}
