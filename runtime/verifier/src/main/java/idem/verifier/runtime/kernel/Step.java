package idem.verifier.runtime.kernel;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One operation of a kernel. A kernel's values are numbered: what it captures comes first, and then each step's result.
 *
 * @param first the number of its first operand, or a constant's bits
 * @param second the number of its second operand, if it has one
 */
public record Step(Operation operation, long first, int second) {
    /** {@return the steps as a constant for a class file} */
    public static String encode(List<Step> steps) {
        return steps.stream()
                .map(step -> step.operation + " " + step.first + " " + step.second + "\n")
                .collect(Collectors.joining());
    }

    static List<Step> decode(String text) {
        return text.lines()
                .map(line -> line.split(" ", -1))
                .map(words ->
                        new Step(Operation.valueOf(words[0]), Long.parseLong(words[1]), Integer.parseInt(words[2])))
                .toList();
    }

    public List<Integer> operands() {
        return Stream.of((int) first, second).limit(operation.operands().length).toList();
    }

    /** {@return this step with a new number for each of its operands} */
    public Step renumbered(IntUnaryOperator numbers) {
        List<Integer> operands = operands();
        return operands.isEmpty()
                ? this
                : new Step(operation, numbers.applyAsInt(operands.getFirst()), numbers.applyAsInt(operands.getLast()));
    }

    Object constant() {
        return switch (operation) {
            case INT_CONSTANT -> Integer.valueOf((int) first);
            case DOUBLE_CONSTANT -> Double.valueOf(Double.longBitsToDouble(first));
            default -> Long.valueOf(first);
        };
    }
}
