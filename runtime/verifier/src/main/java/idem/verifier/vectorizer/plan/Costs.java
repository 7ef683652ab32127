package idem.verifier.vectorizer.plan;

import static idem.verifier.vectorizer.ir.Operation.CONSTANT;
import static idem.verifier.vectorizer.ir.Operation.LOAD;
import static idem.verifier.vectorizer.ir.Operation.REPEAT;
import static idem.verifier.vectorizer.ir.Operation.SUM;

import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;

/** Estimates the time that one iteration spends on nodes, in simple scalar instructions, of which a core does 10 to 25 in a nanosecond. */
record Costs(int lanes, boolean isPacked) {
    /** Of writing a value in one stage, or reading it in another. */
    private static final double COLUMN = 2;

    private static final double VECTOR_INSTRUCTION = 2.3;
    private static final double SUMMED_TERM = 6;
    private static final double GATHERED_LANE = 5;
    private static final int MOST_SEARCHED = 24;

    double scalar(Collection<Node> nodes) {
        return nodes.stream()
                .mapToDouble(node -> scalar(node) * frequency(node, false))
                .sum();
    }

    /** {@return what a stage gains by being in vectors} */
    double saving(Stage stage) {
        var own = new Costs(lanes, Packing.suits(stage));
        double inVectors = stage.nodes().stream()
                .mapToDouble(node -> own.vector(node) * frequency(node, true))
                .sum();
        return scalar(stage.nodes()) - inVectors - columns(stage);
    }

    /** {@return what it costs to pass values to a vector stage and from it} */
    static double columns(Stage stage) {
        return COLUMN
                * (stage.inputs().size()
                        + stage.outputs().stream()
                                .filter(output -> !output.is(SUM))
                                .count());
    }

    static double scalar(Node node) {
        return switch (node.operation()) {
            case ITERATION, PHI, RESULT, NOT, STOP, LONG_TO_INT, DOUBLE_TO_FLOAT -> 0;
            case ADD, SUBTRACT, MULTIPLY -> node.kind() == Kind.DOUBLE ? 2 : 1;
            case STORE, STORE_NEXT, STORE_FIELD, FROM_BITS, TO_BITS, LONG_TO_DOUBLE, SMALL_TO_DOUBLE -> 2;
            // A selection stands for a branch, which C2 keeps as one and which may be mispredicted.
            case SELECT -> isByChance(node) ? 60 : 12;
            case LOAD, MIN, MAX, DOUBLE_TO_INT, DOUBLE_TO_LONG -> 4;
            case DIVIDE_INTS -> node.operand(1).is(CONSTANT) ? 4 : 12;
            case DIVIDE, REMAINDER -> 12;
            case SQRT, DRAW -> 24;
            default -> 1;
        };
    }

    /** {@return whether an iteration chooses between whole numbers by a test of what it has just drawn} Every generator has such a shift. */
    private static boolean isByChance(Node selection) {
        if (selection.kind() != Kind.LONG || selection.depth() != 1) {
            return false;
        }
        var pending = new ArrayDeque<>(List.of(selection.operand(0)));
        for (int searched = 0; searched < MOST_SEARCHED && !pending.isEmpty(); searched++) {
            Node source = pending.remove();
            if (source.is(Operation.SHIFT_RIGHT_UNSIGNED)) {
                return true;
            } else if (!source.is(Operation.PHI)) {
                source.operands().stream()
                        .filter(operand -> !operand.isInvariant())
                        .forEach(pending::add);
            }
        }
        return false;
    }

    double vector(Node node) {
        if (isPacked) {
            return packed(node) * VECTOR_INSTRUCTION / (2 * lanes);
        } else if (node.is(LOAD) && !Stage.isUniform(node)) {
            return GATHERED_LANE;
        } else if (node.is(SUM)) {
            return SUMMED_TERM;
        }
        boolean isEmulated = lanes < LoopPlan.MOST_LANES;
        double instructions = switch (node.operation()) {
            case ITERATION, RESULT, FROM_BITS, TO_BITS -> 0;
            case LOAD_NEXT, PHI -> 0.5;
            case MULTIPLY ->
                isEmulated && node.kind() == Kind.LONG ? (node.operand(1).is(CONSTANT) ? 6 : 8) : 1;
            case LONG_TO_DOUBLE -> isEmulated ? 4 : 1;
            case DOUBLE_TO_LONG -> isEmulated ? 16 : 7;
            case EQUAL, LESS, AT_MOST, SMALL_TO_DOUBLE, SHIFT_RIGHT -> 2;
            case MIN, MAX, DOUBLE_TO_FLOAT, OUT_OF_BOUNDS -> 4;
            case DIVIDE, REMAINDER -> node.kind() == Kind.LONG ? 22 : 7;
            case DOUBLE_TO_INT -> 7;
            case DIVIDE_INTS, SQRT -> 14;
            default -> 1;
        };
        return instructions * VECTOR_INSTRUCTION / lanes;
    }

    /** AVX2 takes as many instructions for each lane of a quotient of longs as scalar code does. */
    boolean isFasterInScalars(Node node) {
        return lanes < LoopPlan.MOST_LANES
                && node.kind() == Kind.LONG
                && (node.is(Operation.DIVIDE) || node.is(Operation.REMAINDER));
    }

    private static double packed(Node node) {
        return switch (node.operation()) {
            case LONG_TO_INT, DOUBLE_TO_FLOAT -> 0;
            case MIN, MAX -> 4;
            case DIVIDE, SQRT -> 7;
            default -> 1;
        };
    }

    /** {@return a guess at how often a node runs} A vector stays in a loop for as long as any of its lanes does. */
    private static double frequency(Node node, boolean isVector) {
        Node scope = node.scope();
        if (scope == null || !scope.isLoop()) {
            return scope == null ? 0 : 1;
        }
        double around = frequency(scope.operand(0), isVector);
        if (scope.is(REPEAT)) {
            return 32 * around;
        }
        return scope.next().isConstant(0) ? (isVector ? 1 : 0.7) * around : (isVector ? 6 : 4) * around;
    }
}
