package idem.verifier.vectorizer.trace;

import static idem.verifier.vectorizer.ir.Operation.ADD;
import static idem.verifier.vectorizer.ir.Operation.AND;
import static idem.verifier.vectorizer.ir.Operation.EQUAL;
import static idem.verifier.vectorizer.ir.Operation.LESS;
import static idem.verifier.vectorizer.ir.Operation.LONG_TO_INT;
import static idem.verifier.vectorizer.ir.Operation.LOOP;
import static idem.verifier.vectorizer.ir.Operation.MULTIPLY;
import static idem.verifier.vectorizer.ir.Operation.NOT;
import static idem.verifier.vectorizer.ir.Operation.OR;
import static idem.verifier.vectorizer.ir.Operation.PHI;
import static idem.verifier.vectorizer.ir.Operation.RESULT;
import static idem.verifier.vectorizer.ir.Operation.SELECT;
import static idem.verifier.vectorizer.ir.Operation.SUBTRACT;

import idem.verifier.vectorizer.ir.Graph;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.trace.ControlFlow.Edge;
import idem.verifier.vectorizer.trace.State.Place;
import idem.verifier.vectorizer.trace.Symbol.Computed;
import idem.verifier.vectorizer.trace.Symbol.Unknown;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A loop inside the vectorized one, which each lane runs for itself. A lane that has left it goes on computing, but keeps
 * the values that it left with.
 *
 * @param entry the state in front of the loop
 * @param outer the effects of the code around it
 * @param inner those of one iteration of it
 */
record InnerLoop(Graph graph, Node loop, State entry, Effects outer, Effects inner) {
    private static final int MOST_UNROLLED_TURNS = 16;

    /** {@return the edges by which the lanes leave the loop at {@code head}} */
    static List<Edge> trace(Walker walker, ControlFlow flow, int head, State entry, Effects effects) {
        List<Edge> unrolled =
                walker.manner == Walker.Manner.UNROLLED && !effects.scope().isLoop()
                        ? unroll(walker, flow, head, entry, effects)
                        : null;
        if (unrolled != null) {
            return unrolled;
        }
        var variables = new LoopVariables(walker, entry);
        while (true) {
            Node entered = walker.graph.apply(AND, entry.condition(), walker.graph.apply(NOT, effects.thrown()));
            Node loop = walker.graph.open(LOOP, effects.scope(), entered);
            Effects inner = effects.inside(loop);
            int roots = effects.roots().size();
            SortedMap<Integer, State> ends =
                    ControlFlow.merge(walker.walk(flow, head, Walker.Region.INNER_LOOP, variables.begin(loop), inner));
            State next = ends.remove(head);
            walker.hasMetConstantBound |= ends.isEmpty();
            if (next != null && variables.end(next)) {
                return new InnerLoop(walker.graph, loop, entry, effects, inner).close(next, ends);
            }
            effects.roots().subList(roots, effects.roots().size()).clear();
            if (next == null) {
                // Its first iteration is always its last.
                return walker.walk(flow, head, Walker.Region.INNER_LOOP, entry, effects);
            }
        }
    }

    /** {@return the edges that leave a loop which all lanes leave after the same few turns, or null if it is no such loop} */
    private static @Nullable List<Edge> unroll(
            Walker walker, ControlFlow flow, int head, State entry, Effects effects) {
        int roots = effects.roots().size();
        State state = entry.copy();
        for (int turn = 0; turn <= MOST_UNROLLED_TURNS; turn++) {
            List<Edge> edges = walker.walk(flow, head, Walker.Region.INNER_LOOP, state, effects);
            if (edges.stream().noneMatch(edge -> edge.target() == head)) {
                return edges;
            } else if (edges.stream().anyMatch(edge -> edge.target() != head)) {
                break;
            }
            state = State.merge(edges.stream().map(Edge::state).toList());
        }
        effects.roots().subList(roots, effects.roots().size()).clear();
        return null;
    }

    private List<Edge> close(State next, SortedMap<Integer, State> exits) {
        Node everStopped = ever(inner.stopped());
        Node everThrown = ever(inner.thrown());
        Node count = exits.size() == 1 ? countOf(exits.firstEntry().getValue()) : null;
        List<Edge> edges = count == null
                ? closeMasked(next, exits)
                : List.of(new Edge(
                        exits.firstKey(), closeCounted(count, exits.firstEntry().getValue())));
        // This also keeps a loop that has no other result, but may never end.
        if (count == null || !inner.stopped().isConstant(0)) {
            outer.deferIf(graph.apply(RESULT, everStopped), entry);
        }
        if (outer.scope().isLoop() && !inner.thrown().isConstant(0)) {
            outer.noteThrown(graph.apply(AND, entry.condition(), graph.apply(RESULT, everThrown)));
        }
        return edges;
    }

    /** {@return a phi that says whether a condition has held in any iteration so far} */
    private Node ever(Node condition) {
        Node ever = graph.open(PHI, loop, graph.constant(false));
        ever.close(graph.apply(OR, ever, condition));
        return ever;
    }

    /** {@return how often the loop runs, if that is the same for all lanes and it is left before anything has changed} */
    private @Nullable Node countOf(State exit) {
        if (exit.path.size() != 2
                || !placesSetInside(exit).stream()
                        .allMatch(place -> exit.get(place).node().is(PHI))) {
            return null;
        }
        Node leaves = exit.path.getLast();
        if (!inner.stopsOnlyAfter(graph.apply(NOT, leaves))) {
            // What precedes the test runs once more than the count, and may throw just then.
            return null;
        } else if (leaves.is(NOT) && leaves.operand(0).is(LESS)) {
            return countUpTo(leaves.operand(0).operand(0), leaves.operand(0).operand(1), 0);
        }
        return leaves.is(LESS) ? countUpTo(leaves.operand(1), leaves.operand(0), 1) : null;
    }

    /** @param beyond how far past the bound the counter ends */
    private @Nullable Node countUpTo(Node counter, Node bound, int beyond) {
        Node stride = loop.equals(counter.scope()) ? counter.stride() : null;
        if (stride == null || !stride.isConstant(1) || !counter.first().isInvariant() || !bound.isInvariant()) {
            return null;
        }
        Node first = counter.first();
        // Within these limits neither an int nor the count can overflow.
        outer.stopIf(graph.apply(LESS, graph.constant(Integer.MAX_VALUE - 1), bound), entry);
        outer.stopIf(graph.apply(LESS, first, Integer.MIN_VALUE), entry);
        counter.replaceNext(counter.next().unwrapped());
        Node end = graph.apply(ADD, bound, beyond);
        return graph.apply(SELECT, graph.apply(LESS, first, end), graph.apply(SUBTRACT, end, first), graph.constant(0));
    }

    private State closeCounted(Node count, State exit) {
        loop.closeAsRepeat(count);
        replace(exit, phi -> {
            Node stride = phi.stride();
            if (stride == null) {
                return graph.apply(RESULT, phi);
            }
            // With this closed form, a generator that only counts need not wait for the lane before it.
            Node last = graph.apply(ADD, phi.first(), graph.apply(MULTIPLY, count, stride));
            return phi.next().is(LONG_TO_INT)
                    ? graph.apply(SELECT, graph.apply(EQUAL, count, 0), phi.first(), graph.apply(LONG_TO_INT, last))
                    : last;
        });
        exit.path = entry.path;
        return exit;
    }

    private List<Edge> closeMasked(State next, SortedMap<Integer, State> exits) {
        loop.close(graph.apply(AND, next.condition(), graph.apply(NOT, inner.thrown())));
        Map<Integer, Node> taken = new HashMap<>();
        exits.forEach((target, exit) -> {
            Node leaves = exit.condition();
            replace(exit, value -> latch(leaves, value));
            taken.put(target, latch(leaves, graph.constant(true)));
        });
        List<Edge> edges = new ArrayList<>();
        exits.forEach((target, exit) -> {
            replace(exit, latch -> graph.apply(RESULT, latch));
            exit.path = entry.path;
            Node isTaken = graph.apply(RESULT, Objects.requireNonNull(taken.get(target)));
            edges.add(new Edge(target, exits.size() == 1 ? exit : exit.where(isTaken)));
        });
        return edges;
    }

    /** {@return a phi that takes the value in the iteration in which a lane leaves, and keeps it} */
    private Node latch(Node leaves, Node value) {
        Node latch = graph.open(PHI, loop, graph.constant(value.kind(), 0));
        latch.close(graph.apply(SELECT, leaves, value, latch));
        return latch;
    }

    /** Replaces each number that was computed in the loop. No reference can be brought out of it. */
    private void replace(State exit, Function<Node, Node> replacement) {
        for (Place place : placesSetInside(exit)) {
            Symbol value = exit.get(place);
            boolean isReference = value.node().kind() == Kind.REFERENCE;
            exit.set(place, isReference ? Unknown.VALUE : new Computed(value.type(), replacement.apply(value.node())));
        }
    }

    private List<Place> placesSetInside(State exit) {
        return exit.places().stream()
                .filter(place -> exit.get(place) instanceof Computed value
                        && loop.equals(value.node().scope()))
                .toList();
    }
}
