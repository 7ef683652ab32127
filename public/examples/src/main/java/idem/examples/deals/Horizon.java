package idem.examples.deals;

/** The simulated years, which are worked through a period at a time. The last period may be shorter. */
record Horizon(int years, int yearsPerPeriod) {
    int periods() {
        return (years - 1) / yearsPerPeriod + 1;
    }

    int start(int period) {
        return (int) Math.min(years, (long) period * yearsPerPeriod);
    }
}
