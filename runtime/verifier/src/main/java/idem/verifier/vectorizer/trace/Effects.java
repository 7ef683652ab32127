package idem.verifier.vectorizer.trace;

import static idem.verifier.vectorizer.ir.Operation.AND;
import static idem.verifier.vectorizer.ir.Operation.EQUAL;
import static idem.verifier.vectorizer.ir.Operation.OR;
import static idem.verifier.vectorizer.ir.Operation.SELECT;
import static idem.verifier.vectorizer.ir.Operation.STOP;
import static idem.verifier.vectorizer.ir.Operation.STORE;

import idem.verifier.vectorizer.ir.Graph;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.NotVectorizable;
import idem.verifier.vectorizer.ir.Operation;
import java.util.ArrayList;
import java.util.List;

/** The stops and the stores of one iteration, either of the vectorized loop or of a loop inside it. */
final class Effects {
    private final Graph graph;
    private final Node scope;

    /** Those of the vectorized loop, which its inner loops share. */
    private final List<Node> roots;

    /** The paths through an inner loop on which a lane may stop. */
    private final List<List<Node>> stoppingPaths = new ArrayList<>();

    private Node stopped;
    private Node thrown;

    Effects(Graph graph) {
        this(graph, graph.iteration(), new ArrayList<>());
    }

    private Effects(Graph graph, Node scope, List<Node> roots) {
        this.graph = graph;
        this.scope = scope;
        this.roots = roots;
        this.stopped = graph.constant(false);
        this.thrown = stopped;
    }

    Effects inside(Node loop) {
        return new Effects(graph, loop, roots);
    }

    Node scope() {
        return scope;
    }

    List<Node> roots() {
        return roots;
    }

    /** {@return the lanes that stop in this iteration of an inner loop} */
    Node stopped() {
        return stopped;
    }

    /**
     * {@return those of them in which the program may throw} They must leave the loop and enter no other, since the throw may be
     * all that ends it.
     */
    Node thrown() {
        return thrown;
    }

    /** {@return whether lanes stop in this inner loop only once they have taken a branch} */
    boolean stopsOnlyAfter(Node branch) {
        return stoppingPaths.stream().allMatch(path -> path.contains(branch));
    }

    /** Stops every lane that is in this state, where the program throws or leaves the vectorized loop. */
    void stop(State state) {
        stopIf(graph.constant(true), state);
    }

    /** An invariant condition, such as that an array is null, is tested just once, whether or not any lane comes to it. */
    void stopIf(Node condition, State state) {
        noteThrown(note(condition, state));
    }

    void noteThrown(Node lanes) {
        thrown = graph.apply(OR, thrown, lanes);
    }

    /**
     * Stops lanes in which the program goes on, by a way that the kernel lacks. They stay in an inner loop, since its end would otherwise
     * depend on all of its arithmetic, and no {@code Slices} could run ahead of that.
     */
    void deferIf(Node condition, State state) {
        var _ = note(condition, state);
    }

    /** {@return the lanes that stop, if this is an inner loop, which they have yet to leave} */
    private Node note(Node condition, State state) {
        Node test = condition.isConstant(-1) && !state.path.isEmpty() ? state.path.getLast() : condition;
        if (test.isConstant(0)) {
            return test;
        } else if (test.isInvariant()) {
            roots.add(graph.apply(STOP, test));
            return graph.constant(false);
        }
        Node lanes = state.path.contains(test) ? state.condition() : graph.apply(AND, state.condition(), test);
        if (!scope.isLoop()) {
            roots.add(graph.apply(STOP, lanes));
            return graph.constant(false);
        }
        stopped = graph.apply(OR, stopped, lanes);
        stoppingPaths.add(state.path);
        return lanes;
    }

    /** As {@link #stopIf}. A kernel takes hold of each invariant object whether or not any lane uses it, so none may be unfit. */
    void stopIfUnfit(Node isNullOrOfAnotherClass, State state) {
        if (isNullOrOfAnotherClass.isConstant(-1)) {
            throw new NotVectorizable("it uses an object that is always null, or always of another class");
        }
        stopIf(isNullOrOfAnotherClass, state);
    }

    void store(Operation operation, String symbol, Node holder, Node index, Node value, State state) {
        // Stores take effect in the order of their nodes, so none may be a node of an earlier trace.
        // The serial number keeps apart the canonical copies of two that are alike.
        roots.add(graph.append(
                operation, Kind.VOID, roots.size(), symbol, List.of(holder, index, value, state.condition(), scope)));
    }

    /** {@return what a scattered field holds, in view of the stores so far in this iteration} */
    Node forwardFieldStores(Node load) {
        graph.budget.spend(roots.size());
        Node value = load;
        for (Node store : roots) {
            if (store.is(Operation.STORE_FIELD) && store.symbol().equals(load.symbol())) {
                Node hits = store.operand(0).equals(load.operand(0))
                        ? store.operand(3)
                        : graph.apply(
                                AND, store.operand(3), graph.apply(Operation.SAME, store.operand(0), load.operand(0)));
                value = graph.apply(SELECT, hits, store.operand(2), value);
            }
        }
        return value;
    }

    /** {@return what a load gives, in view of the stores so far in this iteration} */
    Node forwardStores(Node load) {
        graph.budget.spend(roots.size());
        Node value = load;
        for (Node store : roots) {
            if (store.is(STORE) && store.operand(0).equals(load.operand(0))) {
                Node hits = store.operand(1).equals(load.operand(1))
                        ? store.operand(3)
                        : graph.apply(AND, store.operand(3), graph.apply(EQUAL, store.operand(1), load.operand(1)));
                value = graph.apply(SELECT, hits, store.operand(2), value);
            }
        }
        return value;
    }
}
