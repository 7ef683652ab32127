package idem.workloads;

import static idem.workloads.PlainLoop.mix;
import static java.util.Objects.requireNonNull;

import idem.workloads.DealBook.Cover;
import idem.workloads.DealBook.Deal;
import idem.workloads.DealBook.Event;
import idem.workloads.DealBook.Exposure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Judges the example {@code deals}, with which it shares no code. It takes one event at a time through every deal. */
final class DealLoop {
    /** One deal's figures. */
    private static final class Account {
        final Deal deal;
        final Map<Integer, Exposure> exposures = new HashMap<>();
        final List<Link> subjects = new ArrayList<>();
        final int row;
        double inLayer;
        double used;
        double paid;
        double thisYear;
        double total;
        double worstYear;
        int yearsWithLoss;

        Account(Deal deal, int row) {
            this.deal = deal;
            this.row = row;
        }
    }

    private record Link(Account subject, double part) {}

    private record UnitYears(double[] gross, double[] recovered) {}

    private final DealBook book;
    private final List<Account> accounts = new ArrayList<>();
    private final Map<Integer, UnitYears> units = new TreeMap<>();

    private DealLoop(DealBook book) {
        this.book = book;
        Map<String, Account> byName = new HashMap<>();
        for (Deal deal : book.deals) {
            accounts.add(new Account(deal, accounts.size()));
            byName.put(deal.name(), accounts.getLast());
            units.computeIfAbsent(deal.unit(), _ -> new UnitYears(new double[book.years], new double[book.years]));
        }
        for (Exposure exposure : book.exposures) {
            requireNonNull(byName.get(exposure.deal())).exposures.put(exposure.zone(), exposure);
        }
        for (Cover cover : book.covers) {
            var link = new Link(requireNonNull(byName.get(cover.subject())), cover.part());
            requireNonNull(byName.get(cover.deal())).subjects.add(link);
        }
        accounts.forEach(account -> account.subjects.sort(Comparator.comparingInt(link -> link.subject.row)));
    }

    static Map<String, String> run(DealBook book) {
        var loop = new DealLoop(book);
        int next = 0;
        for (int year = 0; year < book.years; year++) {
            for (; next < book.events.size() && book.events.get(next).year() == year; next++) {
                loop.strike(next, book.events.get(next));
            }
            loop.endYear(year);
        }
        return loop.results();
    }

    private void strike(int id, Event event) {
        for (Account account : accounts) {
            Exposure exposure = account.exposures.get(event.zone());
            double loss = exposure == null ? 0 : groundUp(id, event, exposure);
            for (Link link : account.subjects) {
                loss += link.subject.paid * link.part;
            }
            Deal deal = account.deal;
            account.inLayer += Math.min(Math.max(loss - deal.attachment(), 0), (double) deal.limit());
            double due = Math.min(Math.max(account.inLayer - deal.annualDeductible(), 0), (double) deal.annualLimit());
            account.paid = (due - account.used) * deal.share();
            account.used = due;
            account.thisYear += account.paid;
        }
    }

    private double groundUp(int id, Event event, Exposure exposure) {
        long stream = mix(mix(mix(book.seed) + exposure.deal().hashCode()) + ((long) event.zone() << 32) + id);
        double sum = 0;
        for (int site = 0; site < exposure.sites(); site++) {
            double u = (double) (mix(stream + site) >>> 11) * 0x1p-53;
            double stress = event.severity() * 2 * u * u;
            sum += stress * stress / (1 + stress * stress);
        }
        return exposure.value() * (sum / exposure.sites());
    }

    private void endYear(int year) {
        for (Account account : accounts) {
            UnitYears unit = requireNonNull(units.get(account.deal.unit()));
            (account.exposures.isEmpty() ? unit.recovered : unit.gross)[year] += account.thisYear;
            account.total += account.thisYear;
            account.worstYear = Math.max(account.worstYear, account.thisYear);
            account.yearsWithLoss += account.thisYear > 0 ? 1 : 0;
            account.inLayer = 0;
            account.used = 0;
            account.thisYear = 0;
        }
    }

    private Map<String, String> results() {
        Map<String, String> results = new TreeMap<>();
        for (Account account : accounts) {
            String name = "unit-" + account.deal.unit() + ".csv";
            results.putIfAbsent(name, "deal,mean,worst_year,years_with_loss\n");
            String row = account.deal.name() + "," + account.total / book.years + "," + account.worstYear + ","
                    + account.yearsWithLoss + "\n";
            results.merge(name, row, String::concat);
        }
        var company = new StringBuilder("unit,gross_mean,gross_tail,net_mean,net_tail\n");
        double[] allGross = new double[book.years];
        double[] allNet = new double[book.years];
        units.forEach((number, unit) -> {
            double[] net = new double[book.years];
            Arrays.setAll(net, year -> unit.gross[year] - unit.recovered[year]);
            Arrays.setAll(allGross, year -> allGross[year] + unit.gross[year]);
            Arrays.setAll(allNet, year -> allNet[year] + net[year]);
            company.append(number + measures(unit.gross) + measures(net) + "\n");
        });
        results.put("company.csv", company + "all" + measures(allGross) + measures(allNet) + "\n");
        return results;
    }

    private static String measures(double[] years) {
        double[] sorted = Arrays.stream(years).sorted().toArray();
        return "," + Arrays.stream(years).reduce(0, Double::sum) / years.length + ","
                + sorted[years.length - Math.max(1, years.length / 200)];
    }
}
