package idem.examples.deals;

import idem.api.Publisher;

/** Publishes a row for each of a unit's deals, and hands its years to the company. */
final class UnitLedger implements Unit {
    private final int number;
    private final Horizon horizon;
    private final Publisher results;
    private final Company company;
    private final double[] gross;
    private final double[] recovered;
    private final StringBuilder rows = new StringBuilder("deal,mean,worst_year,years_with_loss\n");
    private int openDeals;

    UnitLedger(int number, int deals, Horizon horizon, Publisher results, Company company) {
        this.number = number;
        this.openDeals = deals;
        this.horizon = horizon;
        this.results = results;
        this.company = company;
        gross = new double[horizon.years()];
        recovered = new double[horizon.years()];
    }

    static String resultOf(int unit) {
        return "unit-" + unit + ".csv";
    }

    @Override
    public void book(int period, boolean isInward, double[] byYear) {
        double[] years = isInward ? gross : recovered;
        int start = horizon.start(period);
        for (int i = 0; i < byYear.length; i++) {
            years[start + i] += byYear[i];
        }
    }

    @Override
    public void summary(int periods, String deal, double mean, double worstYear, int yearsWithLoss) {
        rows.append(deal + "," + mean + "," + worstYear + "," + yearsWithLoss + "\n");
        if (--openDeals == 0) {
            results.publish(resultOf(number), rows.toString());
            company.years(number, gross, recovered);
            company.close();
        }
    }
}
