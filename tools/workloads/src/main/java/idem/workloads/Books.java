package idem.workloads;

import java.util.BitSet;

/** All books, by column. */
final class Books {
    final double[][] gross;
    final double[][] ceded;
    final long[] claims;
    final long[] trails;

    private final double[] attachments;
    private final double[] occurrenceLimits;
    private final double[] annualLimits;
    private final double[] shares;
    private final double[] remaining;
    private final double[] eventGross;
    private final BitSet unsettled = new BitSet();

    /** {@link #gross} and {@link #ceded} are by year and then by book. */
    Books(Table table, int years) {
        attachments = table.column("attachment");
        occurrenceLimits = table.column("occurrence_limit");
        annualLimits = table.column("annual_limit");
        shares = table.column("share");
        gross = new double[years][table.rows()];
        ceded = new double[years][table.rows()];
        claims = new long[table.rows()];
        trails = new long[table.rows()];
        remaining = new double[table.rows()];
        eventGross = new double[table.rows()];
    }

    void startYear() {
        System.arraycopy(annualLimits, 0, remaining, 0, remaining.length);
    }

    void claim(int book, double loss, long trail) {
        unsettled.set(book);
        eventGross[book] += loss;
        trails[book] = PlainLoop.mix(trails[book] + trail);
        claims[book]++;
    }

    void settleEvent(int year) {
        for (int book = unsettled.nextSetBit(0); book >= 0; book = unsettled.nextSetBit(book + 1)) {
            double layer = Math.clamp(
                    eventGross[book] - attachments[book], 0, Math.min(occurrenceLimits[book], remaining[book]));
            remaining[book] -= layer;
            gross[year][book] += eventGross[book];
            ceded[year][book] += layer * shares[book];
            eventGross[book] = 0;
        }
        unsettled.clear();
    }
}
