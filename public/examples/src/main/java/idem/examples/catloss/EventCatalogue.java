package idem.examples.catloss;

import idem.api.Future;
import java.util.ArrayList;
import java.util.List;

/** Sends out the events period by period, each with the future of its period's index. */
record EventCatalogue(
        Settings settings,
        Lookahead lookahead,
        Events events,
        Peril[] perils,
        Region[] regions,
        Book[] books,
        Group group)
        implements Catalogue {
    @Override
    public void run() {
        List<Future<Double>> unawaited = new ArrayList<>();
        int firstUnawaited = 0;
        int nextEvent = 0;
        for (int sent = 0; sent < settings.periods(); ) {
            int end = sent + lookahead.burstAfter(sent);
            for (int period = sent; period < end; period++) {
                unawaited.add(group.index(period));
            }
            for (; firstUnawaited <= lookahead.awaitedAfter(sent); firstUnawaited++) {
                unawaited.remove(0).get();
            }
            for (; sent < end; sent++) {
                Future<Double> index = unawaited.get(sent - firstUnawaited);
                nextEvent = sendEvents(nextEvent, (sent + 1) * settings.yearsPerPeriod(), index);
                endPeriod(nextEvent);
            }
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
