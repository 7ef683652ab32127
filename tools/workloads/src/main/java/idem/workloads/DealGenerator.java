package idem.workloads;

import static idem.workloads.Generator.onGrid;

import idem.workloads.DealBook.Cover;
import idem.workloads.DealBook.Deal;
import idem.workloads.DealBook.Event;
import idem.workloads.DealBook.Exposure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;

/**
 * Draws a book of deals. Four fifths are inward layers. The rest are outward, in three tiers: quota shares of a few deals, a unit's
 * excess covers, and the company's aggregate covers. The recoveries of each tier inure to the tiers above it.
 */
final class DealGenerator {
    private static final int EVENTS_PER_YEAR = 10;
    private static final int DEALS_PER_ZONE = 70;
    private static final int DEALS_PER_UNIT = 175;

    private final Random random;
    private final DealBook book;
    private final List<List<Deal>> inwardByUnit = new ArrayList<>();
    private final Map<String, List<Deal>> coversBySubject = new HashMap<>();

    private DealGenerator(long seed, int deals, int years) {
        random = new Random(seed);
        book = new DealBook(seed, years, Math.min(1_000, years / 4), Math.max(8, deals / DEALS_PER_ZONE));
        for (int unit = 0; unit < Math.max(3, deals / DEALS_PER_UNIT); unit++) {
            inwardByUnit.add(new ArrayList<>());
        }
    }

    static DealBook draw(long seed, int deals, int years) {
        var generator = new DealGenerator(seed, deals, years);
        generator.events();
        generator.inward(deals * 4 / 5);
        int aggregates = Math.max(2, deals / 200);
        int excesses = deals / 20;
        generator.outward(deals - deals * 4 / 5 - excesses - aggregates, excesses, aggregates);
        return generator.book;
    }

    private void events() {
        var zone = new Lottery(random, book.zones, 0.7);
        int[] years =
                random.ints((long) EVENTS_PER_YEAR * book.years, 0, book.years).toArray();
        Arrays.sort(years);
        for (int year : years) {
            book.events.add(new Event(year, zone.draw(), onGrid(spread(0.15, 0.9))));
        }
    }

    private void inward(int count) {
        var zone = new Lottery(random, book.zones, 0.7);
        var unit = new Lottery(random, inwardByUnit.size(), 0.6);
        for (int i = 0; i < count; i++) {
            String name = "IN" + i;
            Set<Integer> zones = new LinkedHashSet<>();
            for (int draws = 1 + (int) spread(1.5, 0.7); draws > 0; draws--) {
                zones.add(zone.draw());
            }
            long value = (long) spread(2e8, 1.0);
            zones.forEach(at -> book.exposures.add(new Exposure(name, at, 1 + (int) spread(150, 1.0), value)));
            long attachment = (long) (value * spread(0.06, 0.6));
            // The first deals go round the units, so that none is empty.
            int its = i < inwardByUnit.size() ? i : unit.draw();
            var deal = new Deal(name, its, attachment, 2 * attachment, 0, 4 * attachment, share(0.02, 0.25));
            book.deals.add(deal);
            inwardByUnit.get(its).add(deal);
        }
    }

    private void outward(int quotaShares, int excesses, int aggregates) {
        List<Deal> inward = List.copyOf(book.deals);
        for (int i = 0; i < quotaShares; i++) {
            int unit = inward.get(random.nextInt(inward.size())).unit();
            Set<Deal> subjects = some(inwardByUnit.get(unit), 1 + random.nextInt(4));
            long most = limitsOf(subjects);
            add(new Deal("QS" + i, unit, 0, most, 0, 2 * most, share(0.1, 0.3)), subjects, Set.of());
        }
        for (int i = 0; i < excesses; i++) {
            int unit = inward.get(random.nextInt(inward.size())).unit();
            Set<Deal> subjects = some(inwardByUnit.get(unit), 2 + (int) spread(20, 0.7));
            long attachment = (long) (limitsOf(subjects) * spread(0.08, 0.4));
            var deal = new Deal("XL" + i, unit, attachment, attachment, 0, 2 * attachment, share(0.2, 0.9));
            add(deal, subjects, inuring(subjects, "QS"));
        }
        for (int i = 0; i < aggregates; i++) {
            Set<Deal> subjects = some(inward, 2 + (int) spread(inward.size() / 40.0, 0.6));
            long retention = (long) (limitsOf(subjects) * spread(0.03, 0.4));
            var deal = new Deal("AG" + i, 0, retention / 20, retention, retention, 2 * retention, share(0.2, 0.9));
            add(deal, subjects, inuring(subjects, "XL"));
        }
    }

    private void add(Deal deal, Set<Deal> subjects, Set<Deal> inuring) {
        book.deals.add(deal);
        for (Deal subject : subjects) {
            book.covers.add(new Cover(deal.name(), subject.name(), 1));
            coversBySubject
                    .computeIfAbsent(subject.name(), _ -> new ArrayList<>())
                    .add(deal);
        }
        inuring.forEach(lower -> book.covers.add(new Cover(deal.name(), lower.name(), -share(0.05, 0.4))));
    }

    private Set<Deal> inuring(Set<Deal> subjects, String tier) {
        Set<Deal> found = new LinkedHashSet<>();
        subjects.forEach(subject -> found.addAll(coversBySubject.getOrDefault(subject.name(), List.of())));
        found.removeIf(deal -> !deal.name().startsWith(tier));
        return found;
    }

    private Set<Deal> some(List<Deal> deals, int draws) {
        Set<Deal> drawn = new LinkedHashSet<>();
        random.ints(draws, 0, deals.size()).forEach(row -> drawn.add(deals.get(row)));
        return drawn;
    }

    private static long limitsOf(Set<Deal> deals) {
        return deals.stream()
                .mapToLong(deal -> (long) (deal.limit() * deal.share()))
                .sum();
    }

    private double share(double least, double most) {
        return onGrid(least + (most - least) * random.nextDouble());
    }

    private double spread(double median, double sigma) {
        return Generator.spread(random, median, sigma);
    }
}
