package idem.examples.deals;

import idem.api.Merged;

/** A business unit, which carries its inward deals' losses less its outward deals' recoveries. */
public interface Unit extends Merged {
    void book(int period, boolean isInward, double[] byYear);

    /** Each deal's last request. */
    void summary(int periods, String deal, double mean, double worstYear, int yearsWithLoss);
}
