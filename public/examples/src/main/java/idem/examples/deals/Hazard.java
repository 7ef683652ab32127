package idem.examples.deals;

import idem.api.InputFile;
import idem.api.Table;
import java.util.List;

/** The simulated events, and how they reach the deals. */
public final class Hazard {
    private Hazard() {}

    public interface Catalogue {
        void run();
    }

    public interface Zone {
        void strikes(int period, Losses severities);
    }

    /** Reads {@code events.csv}, whose years never decrease, and gives each zone its events. */
    record EventFile(Horizon horizon, InputFile events, Zone[] zones) implements Catalogue {
        @Override
        public void run() {
            Table rows = Table.open(events, "year", "zone", "severity");
            boolean hasEvent = rows.next();
            int year = 0;
            for (int period = 0; period < horizon.periods(); period++) {
                var byZone = new Losses.Builder[zones.length];
                for (int zone = 0; zone < zones.length; zone++) {
                    byZone[zone] = new Losses.Builder(0);
                }
                for (; hasEvent; hasEvent = rows.next()) {
                    year = rows.integer("year", year, horizon.years() - 1);
                    if (year >= horizon.start(period + 1)) {
                        break;
                    }
                    double severity = rows.unsigned("severity", Deals.MOST_AMOUNT);
                    byZone[rows.integer("zone", 0, zones.length - 1)].add((int) rows.row(), year, severity);
                }
                for (int zone = 0; zone < zones.length; zone++) {
                    zones[zone].strikes(period, byZone[zone].build());
                }
            }
        }
    }

    record ExposedZone(int number, List<Deal> deals) implements Zone {
        @Override
        public void strikes(int period, Losses severities) {
            for (Deal deal : deals) {
                deal.strikes(period, number, severities);
                deal.mark(period + 1);
            }
        }
    }
}
