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
        var events = new Dispatch(new Events(file, settings), settings.yearsPerPeriod(), perils);
        for (int ended = 0; ended < settings.periods(); ) {
            int end = ended + lookahead.burstAfter(ended);
            int dispatchEnd = lookahead.dispatchedAfter(end);
            for (int period = events.period; period < dispatchEnd; period++) {
                unawaited.add(group.index(period));
            }
            for (; firstUnawaited <= lookahead.awaitedAfter(ended); firstUnawaited++) {
                unawaited.remove(0).get();
            }
            while (ended < end || events.period < dispatchEnd) {
                if (ended == events.period) {
                    events.sendPeriod(unawaited.get(ended - firstUnawaited));
                } else {
                    endPeriod(events.nextId);
                    ended++;
                }
            }
        }
        group.finish();
    }

    private void endPeriod(int nextEvent) {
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
        private final int yearsPerPeriod;
        private final Peril[] perils;
        private boolean hasEvent;
        int nextId;
        int period;

        Dispatch(Events events, int yearsPerPeriod, Peril[] perils) {
            this.events = events;
            this.yearsPerPeriod = yearsPerPeriod;
            this.perils = perils;
            hasEvent = events.next();
        }

        void sendPeriod(Future<Double> index) {
            int endYear = ++period * yearsPerPeriod;
            for (; hasEvent && events.year < endYear; hasEvent = events.next()) {
                perils[events.peril].event(
                        nextId++, events.year, events.position, events.radius, events.severity, index);
            }
            for (Peril peril : perils) {
                peril.endPeriod(nextId);
            }
        }
    }
}
