package idem.bench.history;

import idem.bench.history.Violation.Promise;
import idem.cluster.transport.Sha256;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Checks that the saved results are one list that only grows: whatever any client has been shown, every request that
 * starts later is shown too, in the same place and with the same bytes, and it can all be read at the end.
 */
final class SavedStays {
    private final List<Event.Named> known = new ArrayList<>();
    private final List<Long> knownSinceNs = new ArrayList<>();
    private final Map<String, String> hashes = new HashMap<>();
    private final List<Violation> found = new ArrayList<>();
    private int followed;

    private SavedStays() {}

    static List<Violation> brokenIn(History history) {
        SavedStays check = new SavedStays();
        history.entries().forEach(check::see);
        List<Event.Audited> audits = history.all(Event.Audited.class);
        if (audits.isEmpty()) {
            check.broke("the results could not be read back at the end");
        }
        audits.forEach(check::seeAllIn);
        return check.found;
    }

    private void see(History.Entry entry) {
        switch (entry.event()) {
            case Event.Saved(Event.Named result) -> seeAt(followed++, result, entry.atNs());
            case Event.Read(Event.Named result) -> seeBytes(result);
            case Event.Listed(long askedNs, var _, List<Event.Named> results) -> {
                if (results.size() < known.size() && knownSinceNs.get(results.size()) < askedNs) {
                    broke(known.get(results.size()).name() + " was saved, and missing from a later list");
                }
                for (int place = 0; place < results.size(); place++) {
                    seeAt(place, results.get(place), entry.atNs());
                }
            }
            default -> {}
        }
    }

    private void seeAt(int place, Event.Named result, long atNs) {
        if (place == known.size()) {
            if (hashes.putIfAbsent(result.name(), result.sha256()) != null) {
                broke(result.name() + " was saved twice");
            }
            known.add(result);
            knownSinceNs.add(atNs);
        } else if (!known.get(place).equals(result)) {
            broke("result " + place + " was " + known.get(place) + ", and then " + result);
        }
    }

    private void seeBytes(Event.Named read) {
        if (!read.sha256().equals(hashes.get(read.name()))) {
            broke(read.name() + " was read with other bytes than were saved");
        }
    }

    private void seeAllIn(Event.Audited audit) {
        audit.results().forEach((name, bytes) -> seeBytes(new Event.Named(name, Sha256.of(bytes))));
        known.stream()
                .filter(result -> !audit.results().containsKey(result.name()))
                .forEach(result -> broke(result.name() + " was saved, and could not be read at the end"));
    }

    private void broke(String evidence) {
        found.add(new Violation(Promise.SAVED_STAYS, evidence));
    }
}
