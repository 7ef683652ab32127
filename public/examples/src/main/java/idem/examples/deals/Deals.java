package idem.examples.deals;

import static idem.examples.common.Scramble.mix;

import idem.api.Input;
import idem.api.InvalidInputException;
import idem.api.Program;
import idem.api.Table;
import idem.api.Wiring;
import idem.examples.common.Sizes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Reads the book, and wires one object for each zone, deal and unit. docs/examples.md describes the files. */
public final class Deals implements Program {
    static final double MOST_AMOUNT = 1e15;

    /** A deal while it is being wired. */
    private record Entry(int row, Deal reference, Contract contract) {}

    @Override
    public void wire(Wiring wiring) {
        Input input = wiring.input();
        Sizes sizes = new Sizes(input, "seed", "years", "years_per_period", "zones");
        var horizon = new Horizon(sizes.get("years", 1, 1000), sizes.get("years_per_period", 1, 500));
        Hazard.Zone[] zones = new Hazard.Zone[sizes.get("zones", 1, 1)];
        for (int zone = 0; zone < zones.length; zone++) {
            zones[zone] = wiring.declare("zone-" + zone, Hazard.Zone.class);
        }
        Hazard.Catalogue catalogue = wiring.create(
                "catalogue", Hazard.Catalogue.class, new Hazard.EventFile(horizon, input.file("events.csv"), zones));

        Map<String, Entry> deals = readDeals(wiring, horizon, sizes.getLong("seed", Long.MIN_VALUE, 1));
        List<List<Deal>> exposed = readExposures(input, deals, zones.length);
        readCovers(input, deals);
        for (int zone = 0; zone < zones.length; zone++) {
            wiring.define(zones[zone], new Hazard.ExposedZone(zone, exposed.get(zone)));
        }
        deals.forEach((name, deal) -> {
            if (!deal.contract.hasSubjects()) {
                throw new InvalidInputException("deals.csv", name + " has no exposure, and covers no deal");
            }
            wiring.define(deal.reference, deal.contract);
        });
        catalogue.run();
    }

    /** Declares the deals, and creates their units and the company. */
    private static Map<String, Entry> readDeals(Wiring wiring, Horizon horizon, long seed) {
        Map<String, Entry> deals = new LinkedHashMap<>();
        Map<Integer, Unit> units = new TreeMap<>();
        Map<Integer, Integer> dealsByUnit = new TreeMap<>();
        Table rows = Table.open(
                wiring.input(),
                "deals.csv",
                "deal",
                "unit",
                "attachment",
                "limit",
                "annual_deductible",
                "annual_limit",
                "share");
        while (rows.next()) {
            String name = rows.trimmed("deal");
            if (name.isEmpty() || name.contains(",") || name.contains("\"") || deals.containsKey(name)) {
                throw rows.mustBe("deal", "a new name, without commas or quotes");
            }
            int number = rows.integer("unit", 0, Integer.MAX_VALUE);
            Unit unit = units.computeIfAbsent(number, _ -> wiring.declare("unit-" + number, Unit.class));
            dealsByUnit.merge(number, 1, Integer::sum);
            var terms = new Terms(
                    rows.unsigned("attachment", MOST_AMOUNT),
                    rows.unsigned("limit", MOST_AMOUNT),
                    rows.unsigned("annual_deductible", MOST_AMOUNT),
                    rows.unsigned("annual_limit", MOST_AMOUNT),
                    rows.unsigned("share", 1));
            var contract = new Contract(name, mix(mix(seed) + name.hashCode()), horizon, terms, unit);
            deals.put(name, new Entry(deals.size(), wiring.declare("deal-" + name, Deal.class), contract));
        }
        if (deals.isEmpty()) {
            throw new InvalidInputException("deals.csv", "has no deal");
        }
        Company company = wiring.create(
                "company",
                Company.class,
                new CompanyReport(units.size(), horizon.years(), wiring.publisher(CompanyReport.RESULT)));
        units.forEach((number, unit) -> wiring.define(
                unit,
                new UnitLedger(
                        number,
                        dealsByUnit.getOrDefault(number, 0),
                        horizon,
                        wiring.publisher(UnitLedger.resultOf(number)),
                        company)));
        return deals;
    }

    /** Returns the deals that are exposed in each zone. */
    private static List<List<Deal>> readExposures(Input input, Map<String, Entry> deals, int zones) {
        List<List<Deal>> exposed = new ArrayList<>();
        while (exposed.size() < zones) {
            exposed.add(new ArrayList<>());
        }
        Table rows = Table.open(input, "exposures.csv", "deal", "zone", "sites", "value");
        while (rows.next()) {
            Entry deal = named(rows, "deal", deals);
            int zone = rows.integer("zone", 0, zones - 1);
            var exposure =
                    new Exposure(rows.integer("sites", 1, Integer.MAX_VALUE), rows.unsigned("value", MOST_AMOUNT));
            if (!deal.contract.expose(zone, exposure)) {
                throw rows.invalid("the deal has that zone already");
            }
            exposed.get(zone).add(deal.reference);
        }
        return exposed;
    }

    private static void readCovers(Input input, Map<String, Entry> deals) {
        Set<List<Integer>> pairs = new HashSet<>();
        Table rows = Table.open(input, "covers.csv", "deal", "subject", "part");
        while (rows.next()) {
            Entry deal = named(rows, "deal", deals);
            Entry subject = named(rows, "subject", deals);
            double part = rows.number("part");
            if (deal.contract.isInward()) {
                throw rows.mustBe("deal", "one without exposures");
            } else if (subject.row >= deal.row) {
                throw rows.mustBe("subject", "above the deal in deals.csv");
            } else if (Math.abs(part) > 1) {
                throw rows.mustBe("part", "from -1 to 1");
            } else if (!pairs.add(List.of(deal.row, subject.row))) {
                throw rows.invalid("the deal covers that subject already");
            }
            subject.contract.cedeTo(deal.contract, deal.reference, part);
        }
    }

    private static Entry named(Table rows, String column, Map<String, Entry> deals) {
        Entry deal = deals.get(rows.trimmed(column));
        if (deal == null) {
            throw rows.mustBe(column, "in deals.csv");
        }
        return deal;
    }
}
