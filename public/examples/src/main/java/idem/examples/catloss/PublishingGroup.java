package idem.examples.catloss;

import idem.api.Future;
import idem.api.Idem;
import idem.api.Publisher;
import idem.api.Selective;
import idem.api.Sender;
import idem.examples.catloss.Years.Amounts;
import idem.examples.common.Scramble;
import java.util.ArrayList;
import java.util.List;

/** Serves the catalogue, and, whenever an answer needs a period to have ended, every book in order. */
final class PublishingGroup implements Group, Selective {
    /** A period's losses set the index this many periods later. */
    private static final int INDEX_LAG_PERIODS = 2;

    private final Settings settings;
    private final Sender catalogue;
    private final Sender[] books;
    private final Publisher results;
    private final Years years;
    private final long[] yearTrails;
    private final List<String> bookRows = new ArrayList<>();
    private int periodsEnded;

    PublishingGroup(Settings settings, Sender catalogue, Sender[] books, Publisher results) {
        this.settings = settings;
        this.catalogue = catalogue;
        this.books = books;
        this.results = results;
        this.years = new Years(settings.years());
        this.yearTrails = new long[settings.yearsPerPeriod()];
    }

    @Override
    public Sender nextSender() {
        return catalogue;
    }

    @Override
    public Future<Double> index(int period) {
        if (period < INDEX_LAG_PERIODS) {
            return Future.of(1.0);
        }
        double total = endPeriod();
        return Future.of(1 + 0.25 * (total / (total + settings.surgeScale())));
    }

    @Override
    public void periodTotals(double[] gross, double[] ceded, long[] trails) {
        for (int i = 0; i < yearTrails.length; i++) {
            years.add(periodsEnded * yearTrails.length + i, gross[i], ceded[i]);
            yearTrails[i] = Scramble.mix(yearTrails[i] + trails[i]);
        }
    }

    @Override
    public void bookTotals(long claims, double gross, double ceded, double tailGross, double tailCeded) {
        bookRows.add(bookRows.size() + "," + claims + fields(new Amounts(gross, ceded))
                + fields(new Amounts(tailGross, tailCeded)) + "\n");
    }

    @Override
    public void finish() {
        while (periodsEnded < settings.periods()) {
            endPeriod();
        }
        serveEachBook();
        results.publish(
                "books.csv",
                "book,claims,gross,gross_bits,ceded,ceded_bits,tail_gross,tail_gross_bits,tail_ceded,tail_ceded_bits\n"
                        + String.join("", bookRows));
        results.publish("summary.csv", summary());
    }

    /** Publishes the next period, and returns its gross. */
    private double endPeriod() {
        serveEachBook();
        StringBuilder text = new StringBuilder("year,gross,gross_bits,ceded,ceded_bits,trail\n");
        double total = 0;
        for (int i = 0; i < yearTrails.length; i++) {
            int year = periodsEnded * yearTrails.length + i;
            Amounts amounts = years.of(year);
            total += amounts.gross();
            text.append(year)
                    .append(fields(amounts))
                    .append(',')
                    .append(hex(yearTrails[i]))
                    .append('\n');
            yearTrails[i] = 0;
        }
        results.publish("period-" + padded(Integer.toString(periodsEnded), 5) + ".csv", text.toString());
        periodsEnded++;
        return total;
    }

    private void serveEachBook() {
        for (Sender book : books) {
            Idem.serve(book);
        }
    }

    private String summary() {
        Amounts total = years.total();
        StringBuilder text = new StringBuilder("measure,gross,gross_bits,ceded,ceded_bits\naverage");
        text.append(fields(new Amounts(total.gross() / settings.years(), total.ceded() / settings.years())))
                .append('\n');
        for (int n : new int[] {10, 100, 200, 1000}) {
            if (n <= settings.years()) {
                text.append("1-in-")
                        .append(n)
                        .append(fields(years.largest(settings.years() / n)))
                        .append('\n');
            }
        }
        return text.toString();
    }

    private static String fields(Amounts amounts) {
        return fields(amounts.gross()) + fields(amounts.ceded());
    }

    private static String fields(double amount) {
        return "," + (long) amount + "," + hex(Double.doubleToLongBits(amount));
    }

    private static String hex(long bits) {
        return padded(Long.toHexString(bits), 16);
    }

    private static String padded(String digits, int width) {
        return "0".repeat(width - digits.length()) + digits;
    }
}
