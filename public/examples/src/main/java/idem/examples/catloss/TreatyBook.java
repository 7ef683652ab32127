package idem.examples.catloss;

import idem.examples.common.Scramble;

/** Applies its treaty to each event's claims, and reports to the group as each period ends. */
final class TreatyBook implements Book {
    private static final int TAIL_RETURN_YEARS = 200;

    private final Settings settings;
    private final Treaty treaty;
    private final Group group;
    private final Years years;

    /** The trail at the end of each year of the current period. */
    private final long[] yearTrails;

    private int periodStart;
    private int currentYear;
    private int currentEvent = -1;
    private double eventGross;
    private double yearGross;
    private double yearCeded;
    private double remaining;
    private long claims;
    private long trail;

    TreatyBook(Settings settings, Treaty treaty, Group group) {
        this.settings = settings;
        this.treaty = treaty;
        this.group = group;
        this.years = new Years(settings.years());
        this.yearTrails = new long[settings.yearsPerPeriod()];
        this.remaining = treaty.annualLimit();
    }

    @Override
    public void claim(int event, int year, double loss, long claimTrail) {
        if (event != currentEvent) {
            settleEvent();
            endYearsBefore(year);
            currentEvent = event;
        }
        eventGross += loss;
        trail = Scramble.mix(trail + claimTrail);
        claims++;
    }

    @Override
    public void endPeriod(int nextEvent) {
        int end = periodStart + settings.yearsPerPeriod();
        settleEvent();
        endYearsBefore(end);
        group.periodTotals(years.gross(periodStart, end), years.ceded(periodStart, end), yearTrails);
        periodStart = end;
        if (end == settings.years()) {
            Years.Amounts total = years.total();
            Years.Amounts tail = years.largest(Math.max(1, end / TAIL_RETURN_YEARS));
            group.bookTotals(claims, total.gross(), total.ceded(), tail.gross(), tail.ceded());
        }
    }

    /** Changes nothing if there has been no claim since the last call, as the layer is then 0. */
    private void settleEvent() {
        double layer =
                Math.min(Math.min(Math.max(eventGross - treaty.attachment(), 0), treaty.occurrenceLimit()), remaining);
        remaining -= layer;
        yearGross += eventGross;
        yearCeded += layer * treaty.share();
        eventGross = 0;
    }

    private void endYearsBefore(int year) {
        for (; currentYear < year; currentYear++) {
            years.add(currentYear, yearGross, yearCeded);
            yearTrails[currentYear - periodStart] = trail;
            yearGross = 0;
            yearCeded = 0;
            remaining = treaty.annualLimit();
        }
    }
}
