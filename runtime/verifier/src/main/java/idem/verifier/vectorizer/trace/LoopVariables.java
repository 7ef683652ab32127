package idem.verifier.vectorizer.trace;

import idem.verifier.vectorizer.ir.Graph;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.trace.State.Place;
import idem.verifier.vectorizer.trace.Symbol.Computed;
import idem.verifier.vectorizer.trace.Symbol.Unknown;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds what one iteration of a loop passes to the next. It first assumes nothing, and the loop is traced until it has seen all. */
final class LoopVariables {
    private final Graph graph;
    private final State entry;

    /** Objects from this serial number on are made inside the loop, and no later iteration can reach them. */
    private final int firstTemporary;

    private final Set<Place> numbers = new LinkedHashSet<>();

    /** Those that change from one object to another, or whose slots are reused. */
    private final Set<Place> lost = new LinkedHashSet<>();

    private final Map<Place, Node> phis = new LinkedHashMap<>();
    private State head;

    LoopVariables(Walker walker, State entry) {
        this.graph = walker.graph;
        this.entry = entry;
        this.firstTemporary = walker.heap.temporaries();
        this.head = entry;
    }

    /** {@return the state at the loop's head, with a new phi for each variable that is known to change} */
    State begin(Node scope) {
        head = entry.copy();
        head.path = scope.isLoop() ? List.of(scope) : List.of();
        phis.clear();
        for (Place place : numbers) {
            Symbol first = entry.get(place);
            Node phi = graph.open(Operation.PHI, scope, first.node());
            phis.put(place, phi);
            head.set(place, new Computed(first.type(), phi));
        }
        lost.forEach(place -> head.set(place, Unknown.VALUE));
        return head.copy();
    }

    /** {@return whether the iteration that ends in this state has changed only what was expected} If so, it closes the phis. */
    boolean end(State next) {
        boolean isComplete = true;
        for (Place place : next.places()) {
            if (isMadeInside(place) || lost.contains(place) || next.get(place).equals(head.get(place))) {
                continue;
            }
            if (State.areLikeNumbers(head.get(place), next.get(place))) {
                isComplete &= !numbers.add(place);
            } else if (!head.get(place).equals(Unknown.VALUE)) {
                numbers.remove(place);
                lost.add(place);
                isComplete = false;
            }
        }
        if (isComplete) {
            phis.forEach((place, phi) -> phi.close(next.get(place).node()));
        }
        return isComplete;
    }

    Collection<Node> phis() {
        return phis.values();
    }

    boolean hasLostAny() {
        return !lost.isEmpty();
    }

    private boolean isMadeInside(Place place) {
        return place instanceof State.Field field
                && field.holder() instanceof Symbol.Temporary made
                && made.serial() >= firstTemporary;
    }
}
