package idem.verifier.vectorizer.trace;

import static idem.verifier.vectorizer.ir.Operation.FIELD;
import static idem.verifier.vectorizer.ir.Operation.OR;
import static idem.verifier.vectorizer.ir.Operation.SELECT;

import idem.verifier.vectorizer.ir.FieldName;
import idem.verifier.vectorizer.ir.Graph;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.trace.Symbol.Computed;
import idem.verifier.vectorizer.trace.Symbol.Unknown;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.objectweb.asm.tree.analysis.Frame;

/** The variables on one path through an iteration. At any time, no two states have paths that a lane can both be on. */
final class State {
    /** Where a value is kept. */
    sealed interface Place {}

    record Local(int slot) implements Place {}

    record Operand(int index) implements Place {}

    /** @param holder the object's node, or its {@link Symbol.Temporary} */
    record Field(Object holder, FieldName name) implements Place {}

    /** An element of an array that an inner loop changes. It is a variable until that loop has ended. */
    record Element(Symbol array, Node index, Symbol first) implements Place {}

    private final Graph graph;

    /** The fields and elements that the iteration has set. */
    private final Map<Place, Symbol> heap = new LinkedHashMap<>();

    Frame<Symbol> frame;

    /** The conditions that lead here from the head of the innermost loop. */
    List<Node> path = List.of();

    State(Graph graph, Frame<Symbol> frame) {
        this.graph = graph;
        this.frame = frame;
    }

    State copy() {
        spendOnEachPlace();
        var copy = new State(graph, new Frame<>(frame));
        copy.heap.putAll(heap);
        copy.path = path;
        return copy;
    }

    /** {@return a copy for the lanes in which a condition holds} */
    State where(Node condition) {
        State copy = copy();
        copy.narrow(condition);
        return copy;
    }

    Node condition() {
        return graph.all(path);
    }

    List<Place> places() {
        spendOnEachPlace();
        List<Place> places = new ArrayList<>(heap.keySet());
        for (int slot = 0; slot < frame.getLocals(); slot++) {
            places.add(new Local(slot));
        }
        for (int index = 0; index < frame.getStackSize(); index++) {
            places.add(new Operand(index));
        }
        return places;
    }

    Symbol get(Place place) {
        return switch (place) {
            case Local local -> frame.getLocal(local.slot());
            case Operand operand -> frame.getStack(operand.index());
            case Element element -> heap.getOrDefault(element, element.first());
            case Field field -> Objects.requireNonNullElseGet(heap.get(field), () -> untouched(field));
        };
    }

    void set(Place place, Symbol value) {
        switch (place) {
            case Local local -> frame.setLocal(local.slot(), value);
            case Operand operand -> frame.setStack(operand.index(), value);
            case Field _, Element _ -> heap.put(place, value);
        }
    }

    List<Element> elements() {
        graph.budget.spend(heap.size());
        return heap.keySet().stream()
                .filter(Element.class::isInstance)
                .map(Element.class::cast)
                .toList();
    }

    /** {@return the element's value} It is then no longer a variable. */
    Symbol remove(Element element) {
        return Objects.requireNonNull(heap.remove(element));
    }

    void takeHeapOf(State callee) {
        heap.putAll(callee.heap);
    }

    /** Joins states that have come to one instruction, and uses them up. Those that parted last are joined first. */
    static State merge(List<State> states) {
        List<State> rest = new ArrayList<>(states);
        while (rest.size() > 1) {
            int closest = 1;
            for (int next = 2; next < rest.size(); next++) {
                if (rest.get(next).sharedPath(rest.get(next - 1))
                        >= rest.get(closest).sharedPath(rest.get(closest - 1))) {
                    closest = next;
                }
            }
            rest.get(closest - 1).absorb(rest.remove(closest));
        }
        return rest.getFirst();
    }

    private void absorb(State other) {
        int shared = sharedPath(other);
        Node here = graph.all(path.subList(shared, path.size()));
        Node there = graph.all(other.path.subList(shared, other.path.size()));
        Set<Place> places = new LinkedHashSet<>(places());
        places.addAll(other.heap.keySet());
        places.forEach(place -> set(place, select(here, get(place), other.get(place))));
        path = path.subList(0, shared);
        narrow(graph.apply(OR, here, there));
    }

    private Symbol select(Node condition, Symbol ifTrue, Symbol ifFalse) {
        if (ifTrue.equals(ifFalse)) {
            return ifTrue;
        }
        return areLikeNumbers(ifTrue, ifFalse)
                ? new Computed(ifTrue.type(), graph.apply(SELECT, condition, ifTrue.node(), ifFalse.node()))
                : Unknown.VALUE;
    }

    static boolean areLikeNumbers(Symbol first, Symbol second) {
        return Kind.of(first.type()) != Kind.REFERENCE && first.type().equals(second.type());
    }

    private void narrow(Node condition) {
        if (!condition.isConstant(-1)) {
            graph.budget.spend(path.size());
            path = new ArrayList<>(path);
            path.add(condition);
        }
    }

    private int sharedPath(State other) {
        int shared = 0;
        while (shared < Math.min(path.size(), other.path.size())
                && path.get(shared).equals(other.path.get(shared))) {
            shared++;
        }
        graph.budget.spend(1 + shared);
        return shared;
    }

    private void spendOnEachPlace() {
        graph.budget.spend(4L * heap.size() + frame.getLocals());
    }

    private Symbol untouched(Field field) {
        Kind kind = Kind.of(field.name().type());
        return new Computed(
                field.name().type(),
                field.holder() instanceof Node object
                        ? graph.node(FIELD, kind, 0, field.name().symbol(), List.of(object))
                        : graph.constant(kind, 0));
    }
}
