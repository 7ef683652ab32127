package idem.verifier.vectorizer.plan;

import idem.verifier.vectorizer.ir.FieldName;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.plan.Branches.Condition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * What a stage counts as it runs, in the units of {@link Costs}: the work that it <i>spends</i>, and the work of the program's own
 * loop that it <i>replaces</i>. They differ by the vectors' gain, less what idle lanes and untaken branches waste.
 */
public final class Meter {
    /** Of going round a loop that is not counted, which the program does with a poll. */
    public static final int TURN = 6;

    /** Of going round a counted one. */
    private static final int COUNTED_TURN = 2;

    /** Of setting an inner loop up for a vector, and of the jump past it, which is often mispredicted. */
    private static final int VECTOR_ENTRY = 16;

    /** Each draw from a {@code Random} has a compare-and-set, for which a kernel has no need. */
    private static final int ATOMIC_UPDATE = 60;

    /** Work that the program does only where all the conditions hold. */
    public record Share(List<Condition> conditions, int work) {}

    /**
     * The figures for one pass through the body of a stage or of an inner loop, without the loops inside that.
     *
     * @param spent by one vector, or by one iteration of a scalar stage
     * @param replaced for each lane, whichever branches it takes
     * @param branches what it replaces besides
     */
    public record Rate(int spent, int replaced, List<Share> branches) {}

    private final Stage stage;
    private final Costs costs;
    private final Branches branches;
    private final Set<Node> known = new HashSet<>();

    Meter(Stage stage, Costs costs, Branches branches) {
        this.stage = stage;
        this.costs = costs;
        this.branches = branches;
        List.of(stage.nodes(), stage.inputs(), stage.invariants()).forEach(known::addAll);
    }

    public Stage stage() {
        return stage;
    }

    /** {@return whether the stage runs in {@linkplain Packing lanes of 32 bits}} Its sums then leave one vector of ints in their columns. */
    public boolean isPacked() {
        return costs.isPacked() && !varies();
    }

    /** {@return whether iterations may replace different amounts of work} If so, the stage counts the surplus in a column. */
    public boolean varies() {
        return !stage.where(Node::isLoop).isEmpty() || !ofIteration().branches().isEmpty();
    }

    public Rate ofIteration() {
        return rateOf(stage.where(node -> node.depth() == 1), 0, costs.lanes() * Costs.columns(stage));
    }

    public Rate ofTurn(Node loop) {
        List<Node> nodes = new ArrayList<>(stage.bodyOf(loop));
        nodes.addAll(stage.phisOf(loop));
        int turn = loop.is(Operation.REPEAT) ? COUNTED_TURN : TURN;
        return rateOf(nodes, turn, turn);
    }

    private Rate rateOf(List<Node> nodes, double scalarOverhead, double vectorOverhead) {
        Map<List<Condition>, Double> work = new LinkedHashMap<>(Map.of(List.of(), scalarOverhead));
        long loops = nodes.stream()
                .filter(node -> node.is(Operation.RESULT))
                .map(Node::loop)
                .distinct()
                .count();
        double spent = stage.isVector() ? vectorOverhead + VECTOR_ENTRY * loops : scalarOverhead;
        for (Node node : nodes) {
            work.merge(conditionsOf(node), Costs.scalar(node) + (isAtomic(node) ? ATOMIC_UPDATE : 0), Double::sum);
            spent += stage.isVector() ? costs.lanes() * costs.vector(node) : Costs.scalar(node);
        }
        List<Share> shares = new ArrayList<>();
        work.forEach((conditions, sum) -> shares.add(new Share(conditions, sum.intValue())));
        return new Rate((int) Math.ceil(spent), shares.getFirst().work(), shares.subList(1, shares.size()));
    }

    private static boolean isAtomic(Node node) {
        return node.isCarried()
                && node.first().is(Operation.FIELD)
                && FieldName.of(node.first()).equals(FieldName.ATOMIC_VALUE);
    }

    /** {@return those that the stage has at hand where it computes a node} */
    private List<Condition> conditionsOf(Node node) {
        return branches.around(node).stream()
                .filter(condition -> known.contains(condition.test())
                        && !condition.test().isLoop()
                        && (condition.test().isInvariant()
                                || Objects.equals(condition.test().scope(), node.scope())))
                .toList();
    }
}
