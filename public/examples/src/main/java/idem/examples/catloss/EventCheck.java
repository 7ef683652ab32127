package idem.examples.catloss;

import idem.api.Future;
import idem.api.Idem;
import idem.api.InputFile;
import idem.api.InvalidInputException;
import idem.api.Split;
import idem.api.Table;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks every event before the first result, since even the last may be invalid. The wiring checks the first split, so most
 * mistakes are refused before anything runs. Tasks check the others while the first period is under way.
 */
final class EventCheck {
    private record Part(Split split, Settings settings) {}

    /** The years of a split's first and last events, or -1 for both if it has an invalid one. */
    private record Span(int firstYear, int lastYear) {}

    private final List<Part> unchecked = new ArrayList<>();
    private final List<Future<Span>> spans = new ArrayList<>();
    private int lastCheckedYear;

    EventCheck(InputFile events, Settings settings) {
        for (Split split : Events.splits(events)) {
            unchecked.add(new Part(split, settings));
        }
        if (!unchecked.isEmpty()) {
            lastCheckedYear = check(unchecked.removeFirst(), 0).lastYear();
        }
    }

    void start() {
        for (Part part : unchecked) {
            spans.add(Idem.task(EventCheck::checkAlone, part));
        }
    }

    /** Waits for the tasks. It reads a split again if that has the first invalid event, and so throws with its line. */
    void finish() {
        for (int part = 0; part < spans.size(); part++) {
            Span span = spans.get(part).get();
            if (span.firstYear() < lastCheckedYear) {
                span = check(unchecked.get(part), lastCheckedYear);
            }
            lastCheckedYear = span.lastYear();
        }
        unchecked.clear();
        spans.clear();
    }

    private static Span checkAlone(Part part) {
        try {
            return check(part, 0);
        } catch (InvalidInputException _) {
            return new Span(-1, -1);
        }
    }

    private static Span check(Part part, int previousYear) {
        Events events = new Events(Table.open(part.split()), part.settings(), previousYear);
        events.next();
        int firstYear = events.year;
        int lastYear = firstYear;
        while (events.next()) {
            lastYear = events.year;
        }
        return new Span(firstYear, lastYear);
    }
}
