package idem.verifier.vectorizer.ir;

import static idem.verifier.vectorizer.ir.Operation.ADD;
import static idem.verifier.vectorizer.ir.Operation.AND;
import static idem.verifier.vectorizer.ir.Operation.DOUBLE_TO_FLOAT;
import static idem.verifier.vectorizer.ir.Operation.EQUAL;
import static idem.verifier.vectorizer.ir.Operation.LENGTH;
import static idem.verifier.vectorizer.ir.Operation.LESS;
import static idem.verifier.vectorizer.ir.Operation.LIMIT;
import static idem.verifier.vectorizer.ir.Operation.LOAD;
import static idem.verifier.vectorizer.ir.Operation.LOAD_NEXT;
import static idem.verifier.vectorizer.ir.Operation.LONG_TO_INT;
import static idem.verifier.vectorizer.ir.Operation.NEGATE;
import static idem.verifier.vectorizer.ir.Operation.NOT;
import static idem.verifier.vectorizer.ir.Operation.OR;
import static idem.verifier.vectorizer.ir.Operation.OUT_OF_BOUNDS;
import static idem.verifier.vectorizer.ir.Operation.PHI;
import static idem.verifier.vectorizer.ir.Operation.SELECT;
import static idem.verifier.vectorizer.ir.Operation.STOP;
import static idem.verifier.vectorizer.ir.Operation.STORE;
import static idem.verifier.vectorizer.ir.Operation.STORE_NEXT;
import static idem.verifier.vectorizer.ir.Operation.SUBTRACT;
import static idem.verifier.vectorizer.ir.Operation.SUM;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.objectweb.asm.Type;

/**
 * Copies a traced body into the form that kernels run. Tests of a counter become limits that are computed once, accesses by
 * a counter become contiguous, and accumulators become sums.
 *
 * <p>An iteration counts only if it does not stop, so every other use of a stop's condition may assume that. The first
 * condition that fails is computed from true assumptions alone, and so is always seen.
 */
public final class Canonicalizer {
    private static final int STEPS_PER_SEARCHED_NODE = 16;

    private final Graph graph;
    private final Map<Node, Node> copies = new HashMap<>();
    private final Map<Node, Boolean> assumptions = new HashMap<>();
    private final Set<Node> roots = new LinkedHashSet<>();

    private Canonicalizer(Budget budget) {
        graph = new Graph(budget);
    }

    public static LoopBody canonicalize(LoopBody traced, Budget budget) {
        // Each of these starts a few searches of the whole body.
        long searches = 1L
                + traced.where(node -> node.isCarried() || (node.is(Operation.RESULT) && node.depth() == 1))
                        .size();
        budget.spend(STEPS_PER_SEARCHED_NODE * searches * traced.nodes().size());
        return new Canonicalizer(budget).copyAll(traced);
    }

    private LoopBody copyAll(LoopBody traced) {
        traced.where(node -> node.is(STOP)).forEach(stop -> assume(stop.operand(0), false));
        Map<Node, List<Node>> slices = Slices.of(traced);
        for (Node node : traced.where(other -> !other.is(STOP))) {
            if (node.is(Operation.RESULT) && slices.containsKey(node.loop())) {
                copySlice(Objects.requireNonNull(slices.remove(node.loop())));
            }
            if (!copies.containsKey(node)) {
                copies.put(node, checked(node, copy(node)));
            }
        }
        close(traced.nodes());
        traced.where(node -> node.isCarried()
                        || node.isStore()
                        || node.is(Operation.OWN_STATIC)
                        || node.is(Operation.HOISTED))
                .forEach(root -> roots.add(copyOf(root)));
        for (Node variable :
                traced.where(Node::isCarried).stream().map(this::copyOf).toList()) {
            Congruences.stepOf(variable, LoopBody.of(roots), graph).ifPresent(variable::replaceNext);
            findSum(variable);
        }
        return LoopBody.of(roots);
    }

    /** Makes a second copy of a part of a loop, from which the part's results are then taken. */
    private void copySlice(List<Node> slice) {
        Map<Node, Node> ofWholeLoop = new HashMap<>(copies);
        slice.forEach(node -> copies.put(node, checked(node, copy(node))));
        close(slice);
        copies.putAll(ofWholeLoop);
    }

    private void close(List<Node> copied) {
        for (Node node : copied) {
            if (node.is(PHI) || node.isLoop()) {
                copyOf(node).close(copyOf(node.next()));
            }
        }
    }

    private void assume(Node condition, boolean holds) {
        if (condition.is(NOT)) {
            assume(condition.operand(0), !holds);
        } else if (condition.is(holds ? AND : OR)) {
            condition.operands().forEach(part -> assume(part, holds));
        } else if (assumptions.computeIfAbsent(condition, _ -> holds) != holds) {
            roots.add(graph.apply(STOP, graph.constant(true)));
        }
    }

    private Node copy(Node node) {
        List<Node> old = node.operands();
        if (node.is(PHI) || node.isLoop()) {
            return graph.open(node.operation(), copyOf(old.get(0)), copyOf(old.get(1)));
        }
        List<Node> operands = old.stream().map(this::copyOf).toList();
        if (node.is(OUT_OF_BOUNDS) && isCounter(old.get(0)) && old.get(1).isInvariant()) {
            keepInBounds(operands.get(0), operands.get(1));
            return graph.constant(false);
        } else if ((node.is(LOAD) || node.is(STORE)) && old.get(0).isInvariant() && isCounter(old.get(1))) {
            keepInBounds(operands.get(1), graph.node(LENGTH, Kind.LONG, 0, node.symbol(), operands.subList(0, 1)));
            return node.is(LOAD)
                    ? graph.node(LOAD_NEXT, node.kind(), 0, node.symbol(), operands.subList(0, 2))
                    : graph.node(STORE_NEXT, node.kind(), node.value(), node.symbol(), operands);
        }
        return operands.isEmpty() || !node.symbol().isEmpty()
                ? graph.node(node.operation(), node.kind(), node.value(), node.symbol(), operands)
                : graph.apply(node.operation(), operands.toArray(Node[]::new));
    }

    /** {@return what is assumed of a node, once that is made sure of, or else its copy} */
    private Node checked(Node node, Node copy) {
        Boolean holds = assumptions.get(node);
        if (holds == null) {
            return copy;
        }
        Node failure = holds ? graph.apply(NOT, copy) : copy;
        if (!failure.isConstant(0) && !becomesLimit(node, holds)) {
            roots.add(graph.apply(STOP, failure));
        }
        return graph.constant(holds);
    }

    private boolean becomesLimit(Node test, boolean holds) {
        if (test.is(holds ? LESS : EQUAL)
                && isCounter(test.operand(0))
                && test.operand(1).isInvariant()) {
            keepBelow(copyOf(test.operand(0)), copyOf(test.operand(1)));
            return true;
        } else if (test.is(LESS) && !holds && test.operand(0).isInvariant() && isCounter(test.operand(1))) {
            keepBelow(copyOf(test.operand(1)), graph.apply(ADD, copyOf(test.operand(0)), 1));
            return true;
        }
        return false;
    }

    private void keepInBounds(Node counter, Node length) {
        limit(graph.apply(LESS, graph.constant(-1), counter), graph.apply(SUBTRACT, length, counter));
    }

    /** Any overflow makes the limit negative, so that the kernel takes nothing. */
    private void keepBelow(Node counter, Node bound) {
        limit(graph.apply(LESS, counter, bound), graph.apply(SUBTRACT, bound, counter));
    }

    private void limit(Node isPossible, Node count) {
        roots.add(graph.apply(LIMIT, graph.apply(SELECT, isPossible, count, graph.constant(0))));
    }

    /** {@return whether a value rises by one in each iteration, until it is the greatest of its type} */
    private static boolean isCounter(Node node) {
        Node counter = node.unwrapped();
        if (node.is(LONG_TO_INT) && counter.is(ADD) && counter.operand(1).isInvariant()) {
            counter = counter.operand(0);
        }
        Node stride = counter.stride();
        return counter.isCarried() && stride != null && stride.isConstant(1);
    }

    private void findSum(Node variable) {
        if (variable.isInduction() || variable.first().variableType().getSort() < Type.INT) {
            return;
        }
        termOf(variable.next(), variable, new HashMap<>()).ifPresent(term -> {
            Node sum = graph.apply(SUM, variable.first(), term, graph.iteration());
            Set<Node> others = new HashSet<>(roots);
            others.remove(variable);
            others.add(sum);
            if (!LoopBody.of(others).nodes().contains(variable)) {
                roots.remove(variable);
                roots.add(sum);
            }
        });
    }

    /**
     * {@return what is added to the variable to give {@code total}, if that is one term}
     *
     * @param selections the answers so far for selections, which many paths may share
     */
    private Optional<Node> termOf(Node total, Node variable, Map<Node, Optional<Node>> selections) {
        if (total.equals(variable)) {
            // Only the negative zero leaves every double as it is.
            return Optional.of(variable.kind() == Kind.LONG ? graph.constant(0) : graph.doubleConstant(-0.0));
        } else if (!total.is(SELECT)) {
            return switch (variable.first().variableType().getSort()) {
                case Type.LONG, Type.DOUBLE -> addend(total, variable);
                case Type.INT -> total.is(LONG_TO_INT) ? addend(total.operand(0), variable) : Optional.empty();
                case Type.FLOAT -> total.is(DOUBLE_TO_FLOAT) ? addend(total.operand(0), variable) : Optional.empty();
                default -> Optional.empty();
            };
        } else if (!selections.containsKey(total)) {
            Optional<Node> term = termOf(total.operand(1), variable, selections)
                    .flatMap(ifTrue -> termOf(total.operand(2), variable, selections)
                            .map(ifFalse -> graph.apply(SELECT, total.operand(0), ifTrue, ifFalse)));
            selections.put(total, term);
        }
        return Objects.requireNonNull(selections.get(total));
    }

    private Optional<Node> addend(Node total, Node variable) {
        int place = total.operands().indexOf(variable);
        if (total.is(ADD) && place >= 0) {
            return Optional.of(total.operand(1 - place));
        } else if (total.is(SUBTRACT) && place == 0) {
            return Optional.of(
                    total.kind() == Kind.LONG
                            ? graph.apply(SUBTRACT, graph.constant(0), total.operand(1))
                            : graph.apply(NEGATE, total.operand(1)));
        }
        return Optional.empty();
    }

    private Node copyOf(Node node) {
        return Objects.requireNonNull(copies.get(node));
    }
}
