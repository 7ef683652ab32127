package idem.workloads;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** An input of the example {@code deals}, which can be edited as an underwriter would. */
public final class DealBook {
    /** What is done to one deal, which is drawn evenly from all. */
    public enum Edit {
        CHANGE,
        /** A deal like it is written on other terms, and the same deals cover the new one. */
        INSERT,
        REMOVE;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    record Event(int year, int zone, double severity) {}

    record Deal(
            String name, int unit, long attachment, long limit, long annualDeductible, long annualLimit, double share) {
        Deal renegotiated(String newName) {
            return new Deal(newName, unit, attachment * 9 / 10, limit, annualDeductible, annualLimit, share / 2);
        }
    }

    record Exposure(String deal, int zone, int sites, long value) {}

    record Cover(String deal, String subject, double part) {}

    final long seed;
    final int years;
    final int yearsPerPeriod;
    final int zones;
    final List<Event> events = new ArrayList<>();
    final List<Deal> deals = new ArrayList<>();
    final List<Exposure> exposures = new ArrayList<>();
    final List<Cover> covers = new ArrayList<>();

    DealBook(long seed, int years, int yearsPerPeriod, int zones) {
        this.seed = seed;
        this.years = years;
        this.yearsPerPeriod = yearsPerPeriod;
        this.zones = zones;
    }

    /** Has 7,000 deals and 50,000 years. */
    public static DealBook whole(long seed) {
        return DealGenerator.draw(seed, 7_000, 50_000);
    }

    /** Has 200 deals and 1,000 years. */
    public static DealBook small(long seed) {
        return DealGenerator.draw(seed, 200, 1_000);
    }

    /** Makes one edit, and returns the name of the deal that it has changed, inserted or removed. */
    public String edit(Edit edit, long editSeed) {
        // The first draws of neighbouring seeds are alike.
        var random = new Random(new Random(editSeed).nextLong());
        int row = random.nextInt(deals.size());
        while (edit == Edit.REMOVE && isOnlySubject(deals.get(row).name)) {
            row = random.nextInt(deals.size());
        }
        Deal deal = deals.get(row);
        switch (edit) {
            case CHANGE -> deals.set(row, deal.renegotiated(deal.name));
            case INSERT -> {
                return insertAfter(row, deal.name + "-" + deals.size());
            }
            case REMOVE -> {
                deals.remove(row);
                exposures.removeIf(exposure -> exposure.deal.equals(deal.name));
                covers.removeIf(cover -> cover.deal.equals(deal.name) || cover.subject.equals(deal.name));
            }
        }
        return deal.name;
    }

    /** Returns the five files by name. */
    public Map<String, byte[]> files() {
        List<List<?>> settings = List.of(
                List.of("seed", seed),
                List.of("years", years),
                List.of("years_per_period", yearsPerPeriod),
                List.of("zones", zones));
        Map<String, byte[]> files = new TreeMap<>();
        files.put("settings.csv", csv("key,value", settings, row -> row));
        files.put("events.csv", csv("year,zone,severity", events, e -> List.of(e.year, e.zone, e.severity)));
        files.put(
                "deals.csv",
                csv(
                        "deal,unit,attachment,limit,annual_deductible,annual_limit,share",
                        deals,
                        d -> List.of(
                                d.name, d.unit, d.attachment, d.limit, d.annualDeductible, d.annualLimit, d.share)));
        files.put(
                "exposures.csv",
                csv("deal,zone,sites,value", exposures, e -> List.of(e.deal, e.zone, e.sites, e.value)));
        files.put("covers.csv", csv("deal,subject,part", covers, c -> List.of(c.deal, c.subject, c.part)));
        return files;
    }

    /** Returns the results that the example must give, from a plain loop. */
    public Map<String, String> answer() {
        return DealLoop.run(this);
    }

    private String insertAfter(int row, String name) {
        String model = deals.get(row).name;
        deals.add(row + 1, deals.get(row).renegotiated(name));
        for (Exposure exposure : List.copyOf(exposures)) {
            if (exposure.deal.equals(model)) {
                exposures.add(new Exposure(name, exposure.zone, exposure.sites, exposure.value));
            }
        }
        for (Cover cover : List.copyOf(covers)) {
            if (cover.deal.equals(model)) {
                covers.add(new Cover(name, cover.subject, cover.part));
            } else if (cover.subject.equals(model)) {
                covers.add(new Cover(cover.deal, name, cover.part));
            }
        }
        return name;
    }

    private boolean isOnlySubject(String name) {
        Map<String, Long> subjects = covers.stream().collect(Collectors.groupingBy(Cover::deal, Collectors.counting()));
        return covers.stream()
                .anyMatch(cover -> cover.subject.equals(name) && subjects.getOrDefault(cover.deal, 0L) == 1);
    }

    private static <T> byte[] csv(String header, List<T> rows, Function<T, List<?>> fields) {
        return rows.stream()
                .map(row -> fields.apply(row).stream().map(String::valueOf).collect(Collectors.joining(",")))
                .collect(Collectors.joining("\n", header + "\n", "\n"))
                .getBytes(StandardCharsets.US_ASCII);
    }
}
