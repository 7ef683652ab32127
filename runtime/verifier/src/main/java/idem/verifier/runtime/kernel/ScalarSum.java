package idem.verifier.runtime.kernel;

import java.lang.invoke.MethodHandles.Lookup;
import java.lang.invoke.MethodType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;
import org.objectweb.asm.commons.GeneratorAdapter;

/**
 * Writes {@code double run(double sum, int first, int count, long[] captures)}, which adds one term at a time. It stands in
 * for the program's own loop in a {@link SumTrial}. So it does not compute what only the other way of a branch needs.
 */
final class ScalarSum extends ScalarLoop {
    static final MethodType TYPE =
            MethodType.methodType(double.class, double.class, int.class, int.class, long[].class);

    /** For each step, the ways that a turn has taken if it needs it, outermost first. */
    private final Map<Integer, List<Way>> ways = new HashMap<>();

    /** One of the two choices of a selection, by its place among the operands. */
    private record Way(Step selection, int operand) {}

    ScalarSum(Lookup home, Type[] captures, List<Step> steps) {
        super(home, VectorSum.CLASS, captures, steps);
        int term = captures.length + steps.size() - 1;
        ways.put(term, List.of());
        for (int value = term; value >= captures.length; value--) {
            Step step = stepOf(value);
            for (int operand = 0; operand < step.operands().size(); operand++) {
                boolean isChoice = step.operation().isSelection() && operand > 0;
                ways.merge(
                        step.operands().get(operand),
                        isChoice ? waysInto(value, operand) : waysTo(value),
                        ScalarSum::commonStart);
            }
        }
    }

    @Override
    void writeBody(GeneratorAdapter code) {
        VectorLoop.forbidInlining(code);
        code.loadArg(1);
        int lane = keepInt(code);
        code.loadArg(1);
        code.loadArg(2);
        code.visitInsn(Opcodes.IADD);
        writeLoop(code, lane, keepInt(code), 1);
        code.loadArg(0);
    }

    @Override
    void writeSteps(GeneratorAdapter code, int lane) {
        writeSteps(code, List.of(), lane);
    }

    @Override
    void writeStep(GeneratorAdapter code, Step step, int lane) {
        if (step.operation().isCondition()) {
            loadOperand(code, step, 0);
            loadOperand(code, step, 1);
            int test = switch (step.operation()) {
                case EQUAL_LONGS, EQUAL_DOUBLES -> GeneratorAdapter.EQ;
                case AT_MOST_DOUBLE -> GeneratorAdapter.LE;
                default -> GeneratorAdapter.LT;
            };
            writeChoice(code, yes -> code.ifCmp(step.operation().operands()[0], test, yes), way -> code.push(way == 1));
        } else if (step.operation().isSelection()) {
            loadOperand(code, step, 0);
            writeChoice(code, yes -> code.ifZCmp(GeneratorAdapter.NE, yes), way -> {
                writeSteps(code, waysInto(captures.length + steps.indexOf(step), way), lane);
                loadOperand(code, step, way);
            });
        } else {
            super.writeStep(code, step, lane);
        }
    }

    @Override
    void endTurn(GeneratorAdapter code, int lane) {
        code.loadArg(0);
        loadLastResult(code);
        code.visitInsn(Opcodes.DADD);
        code.storeArg(0);
    }

    @Override
    void loadCapture(GeneratorAdapter code, int capture) {
        unpackCapture(code, capture);
    }

    private void writeSteps(GeneratorAdapter code, List<Way> taken, int lane) {
        for (int value = captures.length; value < captures.length + steps.size(); value++) {
            if (waysTo(value).equals(taken)) {
                compute(code, value, lane);
            }
        }
    }

    /** Writes way 1 for where the test jumps, and way 2 for where it does not. */
    private static void writeChoice(GeneratorAdapter code, Consumer<Label> test, IntConsumer way) {
        Label yes = code.newLabel();
        Label done = code.newLabel();
        test.accept(yes);
        way.accept(2);
        code.goTo(done);
        code.mark(yes);
        way.accept(1);
        code.mark(done);
    }

    private List<Way> waysTo(int value) {
        return Objects.requireNonNull(ways.get(value));
    }

    private List<Way> waysInto(int selection, int operand) {
        return Stream.concat(waysTo(selection).stream(), Stream.of(new Way(stepOf(selection), operand)))
                .toList();
    }

    private static List<Way> commonStart(List<Way> first, List<Way> second) {
        int length = 0;
        while (length < Math.min(first.size(), second.size())
                && first.get(length).equals(second.get(length))) {
            length++;
        }
        return first.subList(0, length);
    }
}
