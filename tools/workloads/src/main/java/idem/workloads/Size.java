package idem.workloads;

import java.util.Locale;

/** The sizes in {@code docs/catloss.md}. */
public enum Size {
    SMALL(Portfolio.SMALL, 1_000, 10_000, 4),
    MEDIUM(Portfolio.WHOLE, 10_000, 115_000, 4),
    EVENING(Portfolio.WHOLE, 10_000, 115_000, 10_000),
    FLOOD(Portfolio.WHOLE, 100_000, 1_150_000, 4),
    NIGHT(Portfolio.WHOLE, 100_000, 1_150_000, 10_000),
    TENFOLD(Portfolio.TENFOLD, 100_000, 11_500_000, 4),
    MILLION_SHORT(Portfolio.MILLION, 10_000, 1_150_000, 100),
    MILLION(Portfolio.MILLION, 100_000, 11_500_000, 100);

    enum Portfolio {
        SMALL(20, 950, 20, 120, 50),
        WHOLE(600, 38_990, 400, 1_000, 250),
        TENFOLD(6_000, 389_990, 4_000, 1_000, 250),
        MILLION(15_000, 1_000_000, 7_000, 5_000, 250);

        final int regions;
        final int policies;
        final int books;
        final int policiesPerEvent;
        final int yearsPerPeriod;

        Portfolio(int regions, int policies, int books, int policiesPerEvent, int yearsPerPeriod) {
            this.regions = regions;
            this.policies = policies;
            this.books = books;
            this.policiesPerEvent = policiesPerEvent;
            this.yearsPerPeriod = yearsPerPeriod;
        }
    }

    final Portfolio portfolio;
    final int years;
    final int events;
    final int samples;

    Size(Portfolio portfolio, int years, int events, int samples) {
        this.portfolio = portfolio;
        this.years = years;
        this.events = events;
        this.samples = samples;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
