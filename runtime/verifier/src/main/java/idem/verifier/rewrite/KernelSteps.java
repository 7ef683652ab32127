package idem.verifier.rewrite;

import static idem.verifier.runtime.kernel.Operation.DOUBLE_CONSTANT;
import static idem.verifier.runtime.kernel.Operation.INT_CONSTANT;
import static idem.verifier.runtime.kernel.Operation.LONG_CONSTANT;

import idem.verifier.runtime.kernel.Operation;
import idem.verifier.runtime.kernel.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.objectweb.asm.Type;

/** The steps of a kernel that is being traced. Arithmetic that is done twice on the same values is one step. */
final class KernelSteps {
    /** The JIT must inline dozens of methods for each step, and leaves vectors as objects if it runs out of room. */
    static final int MOST = 200;

    private final int captures;
    private final Supplier<RuntimeException> tooMany;
    private final List<Step> steps = new ArrayList<>();

    /** @param captures how many numbers are kept for them */
    KernelSteps(int captures, Supplier<RuntimeException> tooMany) {
        this.captures = captures;
        this.tooMany = tooMany;
    }

    List<Step> all() {
        return steps;
    }

    boolean isStep(int value) {
        return value >= captures;
    }

    Step of(int value) {
        return steps.get(value - captures);
    }

    /** {@return the value, and all that it is computed from} */
    SortedSet<Integer> neededFor(int result) {
        SortedSet<Integer> needed = new TreeSet<>(Set.of(result));
        for (int value = result; isStep(value); value--) {
            if (needed.contains(value)) {
                needed.addAll(of(value).operands());
            }
        }
        return needed;
    }

    Symbol add(Operation operation, Symbol... operands) {
        return add(new Step(operation, Stream.of(operands).map(Symbol::number).toList(), 0));
    }

    Symbol intConstant(int value) {
        return add(new Step(INT_CONSTANT, List.of(), value));
    }

    Symbol longConstant(long value) {
        return add(new Step(LONG_CONSTANT, List.of(), value));
    }

    Symbol doubleConstant(double value) {
        return add(new Step(DOUBLE_CONSTANT, List.of(), Double.doubleToLongBits(value)));
    }

    OptionalInt literalInt(Symbol value) {
        return isStep(value.number()) && of(value.number()).operation() == INT_CONSTANT
                ? OptionalInt.of((int) of(value.number()).bits())
                : OptionalInt.empty();
    }

    /** {@return an int as a long} */
    Symbol widen(Symbol value) {
        if (value.equals(Symbol.LANE)) {
            return add(Operation.LANE);
        } else if (value.isWidened()) {
            return new Symbol(value.number(), Type.LONG_TYPE);
        }
        OptionalInt literal = literalInt(value);
        return literal.isPresent() ? longConstant(literal.getAsInt()) : add(Operation.INT_TO_LONG, value);
    }

    /** {@return a long that is in the range of ints, as an int} */
    static Symbol asInt(Symbol value) {
        return new Symbol(value.number(), Type.INT_TYPE, true);
    }

    /** {@return one of two values in each lane, or {@link Symbol#UNSET} if they are not numbers of one type} */
    Symbol select(Symbol condition, Symbol ifTrue, Symbol ifFalse) {
        if (ifTrue.equals(ifFalse)) {
            return ifTrue;
        } else if (ifTrue.is(Type.INT_TYPE) && ifFalse.is(Type.INT_TYPE)) {
            return asInt(add(Operation.SELECT_LONG, condition, widen(ifTrue), widen(ifFalse)));
        } else if (ifTrue.is(Type.LONG_TYPE) && ifFalse.is(Type.LONG_TYPE)) {
            return add(Operation.SELECT_LONG, condition, ifTrue, ifFalse);
        } else if (ifTrue.is(Type.DOUBLE_TYPE) && ifFalse.is(Type.DOUBLE_TYPE)) {
            return add(Operation.SELECT_DOUBLE, condition, ifTrue, ifFalse);
        }
        return Symbol.UNSET;
    }

    private Symbol add(Step step) {
        boolean touchesArray = Stream.of(step.operation().operands()).anyMatch(type -> type.getSort() == Type.ARRAY);
        int index = touchesArray ? -1 : steps.indexOf(step);
        if (index < 0) {
            if (steps.size() == MOST) {
                throw tooMany.get();
            }
            index = steps.size();
            steps.add(step);
        }
        return new Symbol(captures + index, step.operation().result());
    }
}
