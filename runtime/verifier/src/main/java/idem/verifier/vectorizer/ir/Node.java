package idem.verifier.vectorizer.ir;

import static idem.verifier.vectorizer.ir.Operation.ADD;
import static idem.verifier.vectorizer.ir.Operation.CONSTANT;
import static idem.verifier.vectorizer.ir.Operation.ITERATION;
import static idem.verifier.vectorizer.ir.Operation.LOCAL;
import static idem.verifier.vectorizer.ir.Operation.LONG_TO_INT;
import static idem.verifier.vectorizer.ir.Operation.LOOP;
import static idem.verifier.vectorizer.ir.Operation.PHI;
import static idem.verifier.vectorizer.ir.Operation.REPEAT;
import static idem.verifier.vectorizer.ir.Operation.RESULT;
import static idem.verifier.vectorizer.ir.Operation.STORE;
import static idem.verifier.vectorizer.ir.Operation.STORE_NEXT;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * An operation and its operands. Nodes are numbered in an order in which they can be computed: only a phi or a loop has a
 * later operand, its last, and all that a loop needs comes before its first result.
 *
 * <p>A node belongs to the innermost loop on which it depends, so whatever can be hoisted out of a loop has been.
 */
public final class Node implements Comparable<Node> {
    private final int number;
    private Operation operation;
    private final Kind kind;
    private final long value;
    private final String symbol;
    private final List<Node> operands;
    private final @Nullable Node scope;
    private final int depth;

    Node(int number, Operation operation, Kind kind, long value, String symbol, List<Node> operands) {
        this.number = number;
        this.operation = operation;
        this.kind = kind;
        this.value = value;
        this.symbol = symbol;
        this.operands = new ArrayList<>(operands);
        if (operation == ITERATION || isLoop()) {
            scope = this;
            depth = operands.isEmpty() ? 1 : operand(0).depth + 1;
            return;
        }
        Node deepest = null;
        for (Node operand : operation == RESULT ? List.of(loop().operand(0)) : operands) {
            if (deepest == null || operand.depth > deepest.depth) {
                deepest = operand;
            }
        }
        scope = deepest == null ? null : deepest.scope;
        depth = deepest == null ? 0 : deepest.depth;
    }

    public int number() {
        return number;
    }

    public Operation operation() {
        return operation;
    }

    public boolean is(Operation other) {
        return operation == other;
    }

    public Kind kind() {
        return kind;
    }

    /** {@return a constant's bits, or a local variable's slot} True is all ones. */
    public long value() {
        return value;
    }

    public String symbol() {
        return symbol;
    }

    public List<Node> operands() {
        return operands;
    }

    public Node operand(int index) {
        return operands.get(index);
    }

    /** {@return the loop or the iteration in which it is computed, or null if it is invariant} A loop is its own. */
    public @Nullable Node scope() {
        return scope;
    }

    /** {@return 0 if it is invariant, 1 if it is computed once in an iteration, and more in inner loops} */
    public int depth() {
        return depth;
    }

    public boolean isInvariant() {
        return depth == 0;
    }

    public boolean isConstant(long bits) {
        return is(CONSTANT) && value == bits;
    }

    public boolean isLoop() {
        return is(LOOP) || is(REPEAT);
    }

    public boolean isStore() {
        return is(STORE) || is(STORE_NEXT) || is(Operation.STORE_FIELD);
    }

    /** {@return whether this quotient or remainder is of longs, with a constant divisor above 1} */
    public boolean dividesByConstant() {
        return kind == Kind.LONG && operand(1).is(CONSTANT) && operand(1).value > 1;
    }

    /** {@return whether this is a variable that the vectorized loop passes from one iteration to the next} */
    public boolean isCarried() {
        return is(PHI) && depth == 1;
    }

    public boolean isInduction() {
        return Induction.of(this) != null;
    }

    /** {@return whether this is a carried variable for which each iteration must wait for the one before} */
    public boolean isRecurrence() {
        return isCarried() && !isInduction();
    }

    /** {@return the loop of which this is a result} */
    public Node loop() {
        return operand(0).operand(0);
    }

    /** {@return the outermost inner loop that this is in or is a result of, and otherwise itself} */
    public Node unit() {
        Node unit = is(RESULT) ? loop() : this;
        while (unit.depth > 2) {
            unit = Objects.requireNonNull(unit.scope).operand(0);
        }
        return unit.depth == 2 ? Objects.requireNonNull(unit.scope) : unit;
    }

    /** {@return a phi's first value} */
    public Node first() {
        return operand(1);
    }

    /** {@return a phi's value in the next iteration} */
    public Node next() {
        return operand(2);
    }

    /** {@return the invariant that each iteration adds to this phi, or null unless it is such an induction variable} */
    public @Nullable Node stride() {
        if (!is(PHI) || kind != Kind.LONG) {
            return null;
        } else if (isCarried()
                && next().is(LONG_TO_INT)
                && first().variableType().getSort() == Type.LONG) {
            // Its first value may be no int, unlike all the later ones.
            return null;
        }
        Node sum = next().unwrapped();
        return sum.is(ADD) && sum.operand(0).equals(this) && sum.operand(1).isInvariant() ? sum.operand(1) : null;
    }

    /** {@return a node with the same low 32 bits} */
    public Node unwrapped() {
        return is(LONG_TO_INT) ? operand(0) : this;
    }

    /** {@return the program's type for this local variable or field} */
    public Type variableType() {
        return is(LOCAL) ? Type.getType(symbol) : FieldName.of(this).type();
    }

    /** {@return the program's type for what this load or store moves} */
    public Type elementType() {
        return Type.getType(symbol.substring(1));
    }

    /** Gives a phi or a loop its last operand. */
    public void close(Node last) {
        operands.add(last);
    }

    /** Gives a phi another form of its next value. */
    public void replaceNext(Node next) {
        operands.set(2, next);
    }

    /** Closes a loop that has turned out to be a {@link Operation#REPEAT}. */
    public void closeAsRepeat(Node count) {
        operation = REPEAT;
        close(count);
    }

    @Override
    public int compareTo(Node other) {
        return Integer.compare(number, other.number);
    }
}
