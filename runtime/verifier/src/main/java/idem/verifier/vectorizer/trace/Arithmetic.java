package idem.verifier.vectorizer.trace;

import static idem.verifier.vectorizer.ir.Operation.ADD;
import static idem.verifier.vectorizer.ir.Operation.AND;
import static idem.verifier.vectorizer.ir.Operation.AT_MOST;
import static idem.verifier.vectorizer.ir.Operation.CONSTANT;
import static idem.verifier.vectorizer.ir.Operation.DIVIDE;
import static idem.verifier.vectorizer.ir.Operation.DIVIDE_INTS;
import static idem.verifier.vectorizer.ir.Operation.DOUBLE_TO_FLOAT;
import static idem.verifier.vectorizer.ir.Operation.DOUBLE_TO_INT;
import static idem.verifier.vectorizer.ir.Operation.DOUBLE_TO_LONG;
import static idem.verifier.vectorizer.ir.Operation.EQUAL;
import static idem.verifier.vectorizer.ir.Operation.LESS;
import static idem.verifier.vectorizer.ir.Operation.LONG_TO_DOUBLE;
import static idem.verifier.vectorizer.ir.Operation.LONG_TO_INT;
import static idem.verifier.vectorizer.ir.Operation.MULTIPLY;
import static idem.verifier.vectorizer.ir.Operation.MULTIPLY_INTS;
import static idem.verifier.vectorizer.ir.Operation.NEGATE;
import static idem.verifier.vectorizer.ir.Operation.NOT;
import static idem.verifier.vectorizer.ir.Operation.OR;
import static idem.verifier.vectorizer.ir.Operation.REMAINDER;
import static idem.verifier.vectorizer.ir.Operation.SELECT;
import static idem.verifier.vectorizer.ir.Operation.SHIFT_LEFT;
import static idem.verifier.vectorizer.ir.Operation.SHIFT_RIGHT;
import static idem.verifier.vectorizer.ir.Operation.SHIFT_RIGHT_UNSIGNED;
import static idem.verifier.vectorizer.ir.Operation.SMALL_TO_DOUBLE;
import static idem.verifier.vectorizer.ir.Operation.SUBTRACT;
import static idem.verifier.vectorizer.ir.Operation.XOR;
import static org.objectweb.asm.Type.BYTE_TYPE;
import static org.objectweb.asm.Type.CHAR_TYPE;
import static org.objectweb.asm.Type.DOUBLE_TYPE;
import static org.objectweb.asm.Type.FLOAT_TYPE;
import static org.objectweb.asm.Type.INT_TYPE;
import static org.objectweb.asm.Type.LONG_TYPE;
import static org.objectweb.asm.Type.SHORT_TYPE;

import idem.verifier.vectorizer.ir.Graph;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.trace.Symbol.Comparison;
import idem.verifier.vectorizer.trace.Symbol.Computed;
import java.util.List;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * The JVM's arithmetic, in longs and doubles. A double has more than twice a float's digits, so rounding the sum, product,
 * quotient or root of floats first to a double does not change how it rounds to a float.
 */
record Arithmetic(Graph graph) {
    /** In the order of their opcodes. */
    private static final List<Type> TYPES = List.of(INT_TYPE, LONG_TYPE, FLOAT_TYPE, DOUBLE_TYPE);

    private static final int DOUBLE_DIGITS = 53;

    /** Takes an opcode from {@code IADD} to {@code LXOR} that has two operands. A divisor of zero is for the caller to stop at. */
    Symbol binary(int opcode, Node left, Node right) {
        if (opcode < Opcodes.INEG) {
            Type type = TYPES.get(opcode % TYPES.size());
            return narrowed(type, basic(opcode - opcode % TYPES.size(), type, left, right));
        }
        boolean isInt = opcode % 2 == 0;
        Type type = isInt ? INT_TYPE : LONG_TYPE;
        int counts = (isInt ? Integer.SIZE : Long.SIZE) - 1;
        return switch (opcode - opcode % 2) {
            case Opcodes.ISHL -> narrowed(type, graph.apply(SHIFT_LEFT, left, graph.apply(AND, right, counts)));
            case Opcodes.ISHR -> new Computed(type, graph.apply(SHIFT_RIGHT, left, graph.apply(AND, right, counts)));
            case Opcodes.IUSHR -> {
                Node unsigned = isInt ? graph.apply(AND, left.unwrapped(), 0xFFFF_FFFFL) : left;
                yield narrowed(type, graph.apply(SHIFT_RIGHT_UNSIGNED, unsigned, graph.apply(AND, right, counts)));
            }
            case Opcodes.IAND -> new Computed(type, graph.apply(AND, left, right));
            case Opcodes.IOR -> new Computed(type, graph.apply(OR, left, right));
            default -> new Computed(type, graph.apply(XOR, left, right));
        };
    }

    /** Takes a negation or a cast. */
    Symbol unary(int opcode, Node value) {
        return switch (opcode) {
            case Opcodes.INEG -> binary(Opcodes.ISUB, graph.constant(0), value);
            case Opcodes.LNEG -> binary(Opcodes.LSUB, graph.constant(0), value);
            case Opcodes.FNEG -> new Computed(FLOAT_TYPE, graph.apply(NEGATE, value));
            case Opcodes.DNEG -> new Computed(DOUBLE_TYPE, graph.apply(NEGATE, value));
            case Opcodes.I2L -> new Computed(LONG_TYPE, value);
            case Opcodes.I2F -> narrowed(FLOAT_TYPE, graph.apply(SMALL_TO_DOUBLE, value));
            case Opcodes.I2D -> new Computed(DOUBLE_TYPE, graph.apply(SMALL_TO_DOUBLE, value));
            case Opcodes.L2I -> narrowed(INT_TYPE, value);
            case Opcodes.L2F -> narrowed(FLOAT_TYPE, graph.apply(LONG_TO_DOUBLE, roundedToOdd(value)));
            case Opcodes.L2D -> new Computed(DOUBLE_TYPE, graph.apply(LONG_TO_DOUBLE, value));
            case Opcodes.F2I, Opcodes.D2I -> new Computed(INT_TYPE, graph.apply(DOUBLE_TO_INT, value));
            case Opcodes.F2L, Opcodes.D2L -> new Computed(LONG_TYPE, graph.apply(DOUBLE_TO_LONG, value));
            case Opcodes.F2D -> new Computed(DOUBLE_TYPE, value);
            case Opcodes.D2F -> narrowed(FLOAT_TYPE, value);
            case Opcodes.I2B -> narrowed(BYTE_TYPE, value);
            case Opcodes.I2C -> narrowed(CHAR_TYPE, value);
            case Opcodes.I2S -> narrowed(SHORT_TYPE, value);
            default -> throw new IllegalArgumentException("opcode " + opcode + " is no negation or cast");
        };
    }

    /** {@return a long or a double, cut or rounded to fit a variable of the type} */
    Symbol narrowed(Type type, Node value) {
        return new Computed(
                type,
                switch (type.getSort()) {
                    case Type.BOOLEAN -> graph.apply(AND, value, 1);
                    case Type.BYTE -> signExtended(value, Byte.SIZE);
                    case Type.SHORT -> signExtended(value, Short.SIZE);
                    case Type.CHAR -> graph.apply(AND, value, Character.MAX_VALUE);
                    case Type.INT -> graph.apply(LONG_TO_INT, value);
                    case Type.FLOAT -> graph.apply(DOUBLE_TO_FLOAT, value);
                    default -> value;
                });
    }

    /** {@return what the JVM makes of a value that is stored or returned as the type} It cuts ints to the smaller types. */
    Symbol assigned(Type type, Symbol value) {
        boolean fits = type.getSort() >= Type.INT || isZeroOrOne(value.node(), 4);
        return fits ? value : narrowed(type, value.node());
    }

    Symbol zeroOrOne(Node condition) {
        return new Computed(INT_TYPE, graph.apply(SELECT, condition, graph.constant(1), graph.constant(0)));
    }

    /** {@return where a jump from {@code IFEQ} to {@code IFLE} is taken} */
    Node test(int opcode, Comparison comparison) {
        Node left = comparison.left();
        Node right = comparison.right();
        return switch (opcode) {
            case Opcodes.IFEQ -> compare(EQUAL, left, right);
            case Opcodes.IFLT -> less(left, right, comparison.unordered() < 0);
            case Opcodes.IFGT -> less(right, left, comparison.unordered() > 0);
            // Each of the others follows its opposite.
            default -> graph.apply(NOT, test(opcode - 1, comparison));
        };
    }

    private Node less(Node low, Node high, boolean orUnordered) {
        return orUnordered ? graph.apply(NOT, compare(AT_MOST, high, low)) : compare(LESS, low, high);
    }

    /** Deciding a test of two constants here leaves out most of {@code pow(x, 2)}. */
    private Node compare(Operation test, Node left, Node right) {
        if (left.kind() != Kind.DOUBLE || !left.is(CONSTANT) || !right.is(CONSTANT)) {
            return graph.apply(test, left, right);
        }
        double first = Double.longBitsToDouble(left.value());
        double second = Double.longBitsToDouble(right.value());
        return graph.constant((test != EQUAL && first < second) || (test != LESS && first == second));
    }

    private Node basic(int opcodeForInts, Type type, Node left, Node right) {
        boolean isInt = type.equals(INT_TYPE);
        return switch (opcodeForInts) {
            case Opcodes.IADD, Opcodes.ISUB ->
                graph.apply(
                        opcodeForInts == Opcodes.IADD ? ADD : SUBTRACT,
                        isInt ? left.unwrapped() : left,
                        isInt ? right.unwrapped() : right);
            case Opcodes.IMUL -> graph.apply(isInt ? MULTIPLY_INTS : MULTIPLY, left, right);
            case Opcodes.IDIV -> graph.apply(isInt || areInts(left, right) ? DIVIDE_INTS : DIVIDE, left, right);
            default ->
                isInt
                        ? graph.apply(
                                SUBTRACT,
                                left,
                                graph.apply(MULTIPLY_INTS, graph.apply(DIVIDE_INTS, left, right), right))
                        : graph.apply(REMAINDER, left, right);
        };
    }

    private static boolean areInts(Node left, Node right) {
        return left.kind() == Kind.LONG && Math.max(Graph.bitsOf(left), Graph.bitsOf(right)) <= Integer.SIZE;
    }

    private static boolean isZeroOrOne(Node value, int depth) {
        return (value.is(SELECT) && depth > 0)
                ? isZeroOrOne(value.operand(1), depth - 1) && isZeroOrOne(value.operand(2), depth - 1)
                : value.isConstant(0) || value.isConstant(1);
    }

    private Node signExtended(Node value, int bits) {
        return graph.apply(SHIFT_RIGHT, graph.apply(SHIFT_LEFT, value, Long.SIZE - bits), Long.SIZE - bits);
    }

    /** {@return a long that a double holds exactly, and that rounds to the same float} One bit stands for all that are dropped. */
    private Node roundedToOdd(Node value) {
        if (Graph.bitsOf(value) <= DOUBLE_DIGITS + 1) {
            return value;
        }
        long dropped = -1L >>> DOUBLE_DIGITS;
        Node sticky = graph.apply(ADD, graph.apply(AND, value, dropped), dropped);
        Node excess =
                graph.apply(SHIFT_RIGHT_UNSIGNED, graph.apply(ADD, value, 1L << DOUBLE_DIGITS), DOUBLE_DIGITS + 1);
        return graph.apply(
                SELECT,
                graph.apply(EQUAL, excess, 0),
                value,
                graph.apply(AND, graph.apply(OR, value, sticky), ~dropped));
    }
}
