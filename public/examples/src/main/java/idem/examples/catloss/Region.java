package idem.examples.catloss;

import idem.api.Future;
import idem.api.Merged;

/** One unit of coast, which serves the strikes of all perils by ascending event. */
public interface Region extends Merged {
    void strike(int event, int year, double position, double radius, double severity, Future<Double> index);

    void endPeriod(int nextEvent);
}
