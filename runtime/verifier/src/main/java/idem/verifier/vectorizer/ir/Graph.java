package idem.verifier.vectorizer.ir;

import static idem.verifier.vectorizer.ir.Operation.ADD;
import static idem.verifier.vectorizer.ir.Operation.AND;
import static idem.verifier.vectorizer.ir.Operation.CONSTANT;
import static idem.verifier.vectorizer.ir.Operation.EQUAL;
import static idem.verifier.vectorizer.ir.Operation.ITERATION;
import static idem.verifier.vectorizer.ir.Operation.NOT;
import static idem.verifier.vectorizer.ir.Operation.SELECT;
import static idem.verifier.vectorizer.ir.Operation.SHIFT_LEFT;
import static idem.verifier.vectorizer.ir.Operation.SMALL_TO_DOUBLE;
import static idem.verifier.vectorizer.ir.Operation.SUBTRACT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes nodes. It folds what it can, and the same operation on the same operands is one node. No rule touches a double's value. */
public final class Graph {
    /** Of finding or making a node. */
    private static final int STEPS = 32;

    /** All who work on this graph spend from it. */
    public final Budget budget;

    private final Map<List<Object>, Node> known = new HashMap<>();
    private int size;

    public Graph(Budget budget) {
        this.budget = budget;
    }

    public Node iteration() {
        return node(ITERATION, Kind.VOID, 0, "", List.of());
    }

    public Node constant(Kind kind, long bits) {
        return node(CONSTANT, kind, bits, "", List.of());
    }

    public Node constant(long value) {
        return constant(Kind.LONG, value);
    }

    public Node constant(boolean value) {
        return constant(Kind.BOOLEAN, value ? -1 : 0);
    }

    public Node doubleConstant(double value) {
        return constant(Kind.DOUBLE, Double.doubleToLongBits(value));
    }

    /** {@return a new phi or loop, which must be {@link Node#close closed}} */
    public Node open(Operation operation, Node scope, Node first) {
        return append(operation, first.kind(), 0, "", List.of(scope, first));
    }

    /** {@return a node that is shared with no other, and so comes after all that have been made} */
    public Node append(Operation operation, Kind kind, long value, String symbol, List<Node> operands) {
        return new Node(size++, operation, kind, value, symbol, operands);
    }

    /** {@return just this node, with no folding} */
    public Node node(Operation operation, Kind kind, long value, String symbol, List<Node> operands) {
        budget.spend(STEPS);
        return known.computeIfAbsent(
                List.of(operation, kind, value, symbol, operands),
                _ -> append(operation, kind, value, symbol, operands));
    }

    /** {@return a node with the value of an operation that needs no symbol} */
    public Node apply(Operation operation, Node... operands) {
        budget.spend(1);
        if (isCommutative(operation) && rank(operands[0]) < rank(operands[1])) {
            return apply(operation, operands[1], operands[0]);
        }
        Node folded = fold(operation, operands);
        Kind kind = Objects.requireNonNullElse(operation.kind, operands[operands.length - 1].kind());
        return folded != null ? folded : node(operation, kind, 0, "", List.of(operands));
    }

    public Node apply(Operation operation, Node left, long right) {
        return apply(operation, left, constant(right));
    }

    public Node all(List<Node> conditions) {
        Node all = constant(true);
        for (Node condition : conditions) {
            all = apply(AND, all, condition);
        }
        return all;
    }

    private static boolean isCommutative(Operation operation) {
        return switch (operation) {
            case ADD, MULTIPLY, MULTIPLY_INTS, AND, OR, XOR, EQUAL, SAME -> true;
            default -> false;
        };
    }

    /** What changes least often goes on the right. */
    private static int rank(Node node) {
        return node.is(CONSTANT) ? -1 : node.depth();
    }

    private @Nullable Node fold(Operation operation, Node[] operands) {
        Node first = operands[0];
        if (operation == SELECT) {
            return foldSelection(first, operands[1], operands[2]);
        } else if (operation.kind == Kind.VOID || first.kind() == Kind.DOUBLE) {
            return null;
        } else if (operands.length == 1) {
            return foldUnary(operation, first);
        }
        return first.is(CONSTANT) && operands[1].is(CONSTANT)
                ? foldConstants(operation, first.kind(), first.value(), operands[1].value())
                : foldBinary(operation, first, operands[1]);
    }

    private @Nullable Node foldSelection(Node condition, Node ifTrue, Node ifFalse) {
        if (ifTrue.equals(ifFalse) || condition.isConstant(0)) {
            return ifFalse;
        } else if (condition.is(CONSTANT)) {
            return ifTrue;
        } else if (condition.is(NOT)) {
            return apply(SELECT, condition.operand(0), ifFalse, ifTrue);
        } else if (ifTrue.kind() == Kind.BOOLEAN && ifTrue.is(CONSTANT) && ifFalse.is(CONSTANT)) {
            return ifFalse.isConstant(0) ? condition : apply(NOT, condition);
        }
        return null;
    }

    private @Nullable Node foldUnary(Operation operation, Node operand) {
        boolean isConstant = operand.is(CONSTANT);
        return switch (operation) {
            case NOT -> {
                if (operand.is(NOT)) {
                    yield operand.operand(0);
                }
                yield isConstant ? constant(operand.value() == 0) : null;
            }
            case LONG_TO_INT -> {
                if (bitsOf(operand) <= Integer.SIZE) {
                    yield operand;
                }
                yield isConstant ? constant(operand.value() << Integer.SIZE >> Integer.SIZE) : null;
            }
            case LONG_TO_DOUBLE -> bitsOf(operand) <= 51 ? apply(SMALL_TO_DOUBLE, operand) : null;
            case SMALL_TO_DOUBLE -> isConstant ? doubleConstant((double) operand.value()) : null;
            default -> null;
        };
    }

    private @Nullable Node foldConstants(Operation operation, Kind kind, long left, long right) {
        return switch (operation) {
            case ADD -> constant(left + right);
            case SUBTRACT -> constant(left - right);
            case MULTIPLY, MULTIPLY_INTS -> constant(left * right);
            case AND -> constant(kind, left & right);
            case OR -> constant(kind, left | right);
            case EQUAL, SAME -> constant(left == right);
            case LESS -> constant(left < right);
            default -> null;
        };
    }

    private @Nullable Node foldBinary(Operation operation, Node left, Node right) {
        return switch (operation) {
            case ADD -> foldSum(left, right);
            case SUBTRACT ->
                right.isInvariant() && rank(right) < rank(left)
                        ? apply(ADD, left, apply(SUBTRACT, constant(0), right))
                        : null;
            case MULTIPLY, MULTIPLY_INTS -> {
                boolean isShift = right.is(CONSTANT) && Long.bitCount(right.value()) == 1;
                yield isShift ? apply(SHIFT_LEFT, left, Long.numberOfTrailingZeros(right.value())) : null;
            }
            case SHIFT_LEFT, SHIFT_RIGHT, SHIFT_RIGHT_UNSIGNED -> right.isConstant(0) ? left : null;
            case AND -> foldLogic(left, right, 0);
            case OR -> foldLogic(left, right, -1);
            // This undoes the ints that the JVM makes of booleans.
            case EQUAL ->
                left.is(SELECT) && left.operand(1).is(CONSTANT) && right.is(CONSTANT)
                        ? apply(
                                SELECT,
                                left.operand(0),
                                apply(EQUAL, left.operand(1), right),
                                apply(EQUAL, left.operand(2), right))
                        : null;
            default -> null;
        };
    }

    /** Adds up first whatever changes less often. */
    private @Nullable Node foldSum(Node left, Node right) {
        if (right.isConstant(0)) {
            return left;
        }
        return left.is(ADD) && rank(left) > Math.max(rank(left.operand(1)), rank(right))
                ? apply(ADD, left.operand(0), apply(ADD, left.operand(1), right))
                : null;
    }

    /** @param absorbing the constant that decides the result by itself */
    private @Nullable Node foldLogic(Node left, Node right, long absorbing) {
        if (left.equals(right) || right.isConstant(~absorbing)) {
            return left;
        }
        boolean areOpposite = (left.is(NOT) && left.operand(0).equals(right))
                || (right.is(NOT) && right.operand(0).equals(left));
        return areOpposite || right.isConstant(absorbing) ? constant(left.kind(), absorbing) : null;
    }

    /** {@return how many bits surely hold a long and its sign} */
    public static int bitsOf(Node node) {
        return switch (node.operation()) {
            case CONSTANT -> Long.SIZE + 1 - Long.numberOfLeadingZeros(node.value() ^ (node.value() >> 63));
            case LONG_TO_INT, DOUBLE_TO_INT, LENGTH -> Integer.SIZE;
            case AND ->
                node.operand(1).is(CONSTANT) && node.operand(1).value() >= 0 ? bitsOf(node.operand(1)) : Long.SIZE;
            case SHIFT_RIGHT_UNSIGNED ->
                node.operand(1).is(CONSTANT)
                        ? Long.SIZE + 1 - (int) node.operand(1).value()
                        : Long.SIZE;
            default -> Long.SIZE;
        };
    }
}
