package idem.examples.catloss;

import idem.api.Future;
import idem.api.InputFile;
import java.util.ArrayList;
import java.util.List;

/** Sends out the events period by period, each with the future of its period's index. */
record EventCatalogue(
        Settings settings,
        Lookahead lookahead,
        InputFile file,
        Peril[] perils,
        Region[] regions,
        Book[] books,
        Group group)
        implements Catalogue {
    @Override
    public void run() {
        List<Future<Double>> unawaited = new ArrayList<>();
        int firstUnawaited = 0;
        var events = new Dispatch(new Events(file, settings), perils);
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
                endPeriod(events.sendUntil((sent + 1) * settings.yearsPerPeriod(), index));
            }
        }
        group.finish();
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

    /** Its cursor is on the first event that it has not sent. */
    private static final class Dispatch {
        private final Events events;
        private final Peril[] perils;
        private boolean hasEvent;
        private int id;

        Dispatch(Events events, Peril[] perils) {
            this.events = events;
            this.perils = perils;
            hasEvent = events.next();
        }

        /** Sends the events that happen before {@code endYear}, and returns the id of the one after them. */
        int sendUntil(int endYear, Future<Double> index) {
            for (; hasEvent && events.year < endYear; hasEvent = events.next()) {
                perils[events.peril].event(id++, events.year, events.position, events.radius, events.severity, index);
            }
            return id;
        }
    }
}
