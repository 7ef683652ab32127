package idem.examples.deals;

import idem.api.Merged;

/** Hears from each unit once. */
public interface Company extends Merged {
    void years(int unit, double[] gross, double[] recovered);
}
