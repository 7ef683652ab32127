package idem.verifier.runtime.kernel;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One operation of a kernel. A kernel's values are numbered: what it captures comes first, and then each step's result.
 *
 * @param operands their numbers
 * @param bits a constant's, and otherwise 0
 */
public record Step(Operation operation, List<Integer> operands, long bits) {
    /** {@return the steps as a constant for a class file} */
    public static String encode(List<Step> steps) {
        return steps.stream()
                .map(step -> step.operation + " " + step.bits
                        + step.operands.stream().map(operand -> " " + operand).collect(Collectors.joining()) + "\n")
                .collect(Collectors.joining());
    }

    static List<Step> decode(String text) {
        return text.lines()
                .map(line -> line.split(" ", -1))
                .map(words -> new Step(
                        Operation.valueOf(words[0]),
                        Stream.of(words).skip(2).map(Integer::valueOf).toList(),
                        Long.parseLong(words[1])))
                .toList();
    }

    /** {@return this step with a new number for each of its operands} */
    public Step renumbered(IntUnaryOperator numbers) {
        return new Step(operation, operands.stream().map(numbers::applyAsInt).toList(), bits);
    }

    Object constant() {
        return switch (operation) {
            case INT_CONSTANT -> Integer.valueOf((int) bits);
            case DOUBLE_CONSTANT -> Double.valueOf(Double.longBitsToDouble(bits));
            default -> Long.valueOf(bits);
        };
    }
}
