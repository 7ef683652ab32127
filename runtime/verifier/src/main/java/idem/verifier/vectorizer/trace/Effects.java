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
import org.objectweb.asm.Type;

/** The stops and the stores of one iteration, either of the vectorized loop or of a loop inside it. */
final class Effects {
    private final Graph graph;
    private final Node scope;

    /** Those of the vectorized loop, which its inner loops share. */
    private final List<Node> roots;

    /** The paths through an inner loop on which a lane may stop. */
    private final List<List<Node>> stoppingPaths = new ArrayList<>();

    private Node stopped;
    private Node outOfBounds;

    Effects(Graph graph) {
        this(graph, graph.iteration(), new ArrayList<>());
    }

    private Effects(Graph graph, Node scope, List<Node> roots) {
        this.graph = graph;
        this.scope = scope;
        this.roots = roots;
        this.stopped = graph.constant(false);
        this.outOfBounds = stopped;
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

    /** {@return those of them that have left an array} A search would otherwise go on for ever in such a lane. */
    Node outOfBounds() {
        return outOfBounds;
    }

    /** {@return whether lanes stop in this inner loop only once they have taken a branch} */
    boolean stopsOnlyAfter(Node branch) {
        return stoppingPaths.stream().allMatch(path -> path.contains(branch));
    }

    /** Stops every lane that is in this state. */
    void stop(State state) {
        stopIf(state.path.isEmpty() ? graph.constant(true) : state.path.getLast(), state);
    }

    /** An invariant condition, such as that an array is null, is tested just once, whether or not any lane comes to it. */
    void stopIf(Node condition, State state) {
        if (condition.isConstant(0)) {
            return;
        } else if (condition.isConstant(-1) && !state.path.isEmpty()) {
            stop(state);
        } else if (condition.isInvariant()) {
            roots.add(graph.apply(STOP, condition));
        } else {
            Node lanes =
                    state.path.contains(condition) ? state.condition() : graph.apply(AND, state.condition(), condition);
            if (scope.isLoop()) {
                stopped = graph.apply(OR, stopped, lanes);
                stoppingPaths.add(state.path);
                if (condition.is(Operation.OUT_OF_BOUNDS)) {
                    outOfBounds = graph.apply(OR, outOfBounds, lanes);
                }
            } else {
                roots.add(graph.apply(STOP, lanes));
            }
        }
    }

    /** As {@link #stopIf}. A kernel takes hold of each invariant object whether or not any lane uses it, so none may be unfit. */
    void stopIfUnfit(Node isNullOrOfAnotherClass, State state) {
        if (isNullOrOfAnotherClass.isConstant(-1)) {
            throw new NotVectorizable("it uses an object that is always null, or always of another class");
        }
        stopIf(isNullOrOfAnotherClass, state);
    }

    void store(Type type, Node array, Node index, Node value, State state) {
        // Stores take effect in the order of their nodes, so none may be a node of an earlier trace.
        // The serial number keeps apart the canonical copies of two that are alike.
        roots.add(graph.append(
                STORE,
                Kind.VOID,
                roots.size(),
                type.getDescriptor(),
                List.of(array, index, value, state.condition(), scope)));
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
