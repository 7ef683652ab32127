package idem.examples.deals;

import idem.api.Publisher;
import java.util.Arrays;

/** Publishes the mean and the 1-in-200 year of each unit, and of all together, before and after recoveries. */
final class CompanyReport implements Company {
    static final String RESULT = "company.csv";

    private static final int TAIL_RETURN_YEARS = 200;

    private final Publisher results;
    private final double[] allGross;
    private final double[] allNet;
    private final StringBuilder rows = new StringBuilder("unit,gross_mean,gross_tail,net_mean,net_tail\n");
    private int openUnits;

    CompanyReport(int units, int years, Publisher results) {
        this.openUnits = units;
        this.results = results;
        allGross = new double[years];
        allNet = new double[years];
    }

    @Override
    public void years(int unit, double[] gross, double[] recovered) {
        double[] net = new double[gross.length];
        for (int year = 0; year < net.length; year++) {
            net[year] = gross[year] - recovered[year];
            allGross[year] += gross[year];
            allNet[year] += net[year];
        }
        rows.append(unit + measures(gross) + measures(net) + "\n");
        if (--openUnits == 0) {
            results.publish(RESULT, rows + "all" + measures(allGross) + measures(allNet) + "\n");
        }
    }

    private static String measures(double[] years) {
        double total = 0;
        for (double year : years) {
            total += year;
        }
        double[] sorted = years.clone();
        Arrays.sort(sorted);
        return "," + total / years.length + "," + sorted[years.length - Math.max(1, years.length / TAIL_RETURN_YEARS)];
    }
}
