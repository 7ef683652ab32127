package idem.examples.catloss;

import idem.api.Future;
import java.util.ArrayList;
import java.util.List;

/** Sends out the events period by period, each with the future of its period's index. */
record EventCatalogue(Settings settings, Events events, Peril[] perils, Region[] regions, Book[] books, Group group)
        implements Catalogue {
    /**
     * How many periods are sent beyond the last one whose index is known. Their assessments are then already queued at
     * the policies when the index arrives, and yet the queues stay bounded.
     */
    private static final int LEAD_PERIODS = 1;

    @Override
    public void run() {
        List<Future<Double>> unawaited = new ArrayList<>();
        int nextEvent = 0;
        for (int period = 0; period < settings.periods(); period++) {
            Future<Double> index = group.index(period);
            unawaited.add(index);
            if (unawaited.size() > LEAD_PERIODS) {
                unawaited.remove(0).get();
            }
            nextEvent = sendEvents(nextEvent, (period + 1) * settings.yearsPerPeriod(), index);
            endPeriod(nextEvent);
        }
        group.finish();
    }

    /** Sends the events from {@code first} that happen before {@code endYear}, and returns the one after them. */
    private int sendEvents(int first, int endYear, Future<Double> index) {
        int[] years = events.years();
        int event = first;
        for (; event < years.length && years[event] < endYear; event++) {
            perils[events.perils()[event]].event(
                    event,
                    years[event],
                    events.positions()[event],
                    events.radii()[event],
                    events.severities()[event],
                    index);
        }
        return event;
    }

    private void endPeriod(int nextEvent) {
        for (Peril peril : perils) {
            peril.endPeriod(nextEvent);
        }
        for (Region region : regions) {
            region.endPeriod(nextEvent);
        }
        for (Book book : books) {
            book.endPeriod(nextEvent);
        }
    }
}
