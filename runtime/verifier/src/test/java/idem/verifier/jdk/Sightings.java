package idem.verifier.jdk;

import idem.verifier.classes.Method;
import idem.verifier.jdk.Hazard.Kind;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The hazards that a search has found, each with the first method in which it was seen. */
final class Sightings {
    private final Map<Hazard, Method> places = new HashMap<>();

    void add(Kind kind, Method place) {
        add(kind, Hazard.nameOf(place), place);
    }

    void add(Kind kind, String subject, Method place) {
        places.putIfAbsent(new Hazard(kind, subject), place);
    }

    Map<Hazard, List<Method>> withChains(Reach reach) {
        Map<Hazard, List<Method>> chains = new TreeMap<>(Comparator.comparing(Hazard::toString));
        places.forEach((hazard, place) -> chains.put(hazard, reach.chainTo(place)));
        return chains;
    }
}
