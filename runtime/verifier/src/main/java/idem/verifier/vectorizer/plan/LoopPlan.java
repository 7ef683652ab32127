package idem.verifier.vectorizer.plan;

import static idem.verifier.vectorizer.ir.Operation.LIMIT;

import idem.verifier.vectorizer.ir.Budget;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.LoopBody;
import idem.verifier.vectorizer.ir.Operation;
import java.util.List;

/**
 * How a loop runs on vectors of one width. Times are {@link Costs estimates} for one iteration.
 *
 * @param cost the time of the program's own loop
 * @param saving how much less a kernel takes
 */
public record LoopPlan(LoopBody body, List<Stage> stages, double cost, double saving) {
    public static final int MOST_LANES = 8;

    /** The cost of entering a kernel, and of each call of native code. */
    public static final int CALL = 400;

    /** The cost of {@code exp} or {@code log}, which the JIT leaves in a loop even if its argument is invariant. */
    private static final int LONG_FUNCTION = 120;

    /** The cost of a turn of a scalar stage's own loop, which decides only for the shortest iterations. */
    private static final int SCALAR_STAGE = 2;

    /** The estimates are too rough to act on a smaller share. */
    private static final double LEAST_SAVING = 0.2;

    /** They all go into one method, with a local variable each. */
    private static final int MOST_SCALAR_NODES = 700;

    /** How many times longer than the estimates assume a loop may well be, if its count is not in the code. */
    private static final int UNKNOWN_COUNT_FACTOR = 1024;

    public static LoopPlan of(LoopBody body, int lanes, Budget budget) {
        var costs = new Costs(lanes, false);
        LoopBody repeated =
                LoopBody.of(body.where(node -> node.isCarried() || (node.kind() == Kind.VOID && !node.is(LIMIT))));
        List<Stage> stages = new Distribution(repeated, costs, budget).stages();
        double saving = stages.stream()
                .mapToDouble(stage -> stage.isVector() ? costs.saving(stage) : -SCALAR_STAGE)
                .sum();
        int hoisted = hoistedWork(body);
        return new LoopPlan(body, stages, costs.scalar(repeated.nodes()) + hoisted, saving + hoisted);
    }

    /** {@return the work that the program does in each iteration, and a kernel once in a call} */
    public static int hoistedWork(LoopBody body) {
        return LONG_FUNCTION * body.where(node -> node.is(Operation.HOISTED)).size();
    }

    /** {@return whether all of a loop could run in one vector stage} */
    public static boolean isLaneWise(LoopBody body) {
        var dependences = new Dependences(body);
        return dependences.serialUnits().isEmpty()
                && dependences.unitsOrderedByMemory().isEmpty();
    }

    public boolean isProfitable() {
        int scalarNodes = body.where(node -> node.isInvariant() && !node.is(Operation.CONSTANT))
                        .size()
                + stages.stream()
                        .filter(stage -> !stage.isVector())
                        .mapToInt(stage -> stage.nodes().size())
                        .sum();
        return !stages.isEmpty() && saving > LEAST_SAVING * cost && scalarNodes <= MOST_SCALAR_NODES;
    }

    /** {@return the cost by which to judge when compiling is due} It errs on the high side, since waiting loses more. */
    public int likelyMostCost() {
        boolean hasUnknownCount = !body.where(
                        node -> node.is(Operation.REPEAT) && !node.next().is(Operation.CONSTANT))
                .isEmpty();
        return (int) (hasUnknownCount ? UNKNOWN_COUNT_FACTOR * cost : cost);
    }

    /** {@return how many iterations repay the calls, and a vector that is mostly empty} */
    public int fewestIterations() {
        long calls = 1 + stages.stream().filter(Stage::isVector).count();
        return 3 + (int) ((double) calls * CALL / saving);
    }

    /** {@return a meter for each stage, in order} */
    public List<Meter> meters(int lanes) {
        var branches = new Branches(body);
        // A packed stage adds up its whole block, so no later one may cut that short.
        return stages.stream()
                .map(stage -> new Meter(
                        stage,
                        new Costs(lanes, stage.isVector() && stage.equals(stages.getLast()) && Packing.suits(stage)),
                        branches))
                .toList();
    }
}
