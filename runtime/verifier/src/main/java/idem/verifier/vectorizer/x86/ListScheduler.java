package idem.verifier.vectorizer.x86;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Orders straight code so that each instruction comes only once its inputs are ready. A processor does the same, but in a
 * queue of about a hundred places, which a few long chains fill with instructions that only wait.
 */
final class ListScheduler {
    private static final int INSTRUCTIONS_PER_CYCLE = 4;

    /** How many instructions one may overtake. */
    private static final int WINDOW = 256;

    private final int registers;
    private final List<Instruction> pending = new ArrayList<>();
    private final Map<Vector, Integer> usesLeft = new HashMap<>();

    /** For each result of this code, the cycle from which it can be read. */
    private final Map<Vector, Integer> readyAt = new HashMap<>();

    private int cycle;
    private int live;

    private ListScheduler(int registers) {
        this.registers = registers;
    }

    /**
     * {@return those of the instructions that the results need, in their new order} They must have no other effects.
     *
     * @param registers no instruction overtakes another if more results than this would then be in use
     */
    static List<Instruction> schedule(List<Instruction> code, Collection<Vector> results, int registers) {
        var scheduler = new ListScheduler(registers);
        scheduler.addNeeded(code, results);
        return scheduler.issueAll();
    }

    private void addNeeded(List<Instruction> code, Collection<Vector> results) {
        results.forEach(result -> usesLeft.put(result, 1));
        List<Instruction> needed = new ArrayList<>();
        for (Instruction instruction : code.reversed()) {
            if (usesLeft.containsKey(resultOf(instruction))) {
                needed.add(instruction);
                readyAt.put(resultOf(instruction), Integer.MAX_VALUE);
                instruction.inputs().stream().distinct().forEach(input -> usesLeft.merge(input, 1, Integer::sum));
            }
        }
        pending.addAll(needed.reversed());
    }

    private List<Instruction> issueAll() {
        List<Instruction> order = new ArrayList<>();
        for (; !pending.isEmpty(); cycle++) {
            int most = order.size() + INSTRUCTIONS_PER_CYCLE;
            for (int at = 0; at < Math.min(pending.size(), WINDOW) && order.size() < most; ) {
                Instruction instruction = pending.get(at);
                if (isReady(instruction) && (at == 0 || liveAfter(instruction) <= Math.max(live, registers))) {
                    issue(instruction);
                    order.add(pending.remove(at));
                } else {
                    at++;
                }
            }
        }
        return order;
    }

    private boolean isReady(Instruction instruction) {
        for (Vector input : instruction.inputs()) {
            if (readyAt.getOrDefault(input, 0) > cycle) {
                return false;
            }
        }
        return true;
    }

    private int liveAfter(Instruction instruction) {
        long freed = instruction.inputs().stream()
                .distinct()
                .filter(input -> readyAt.containsKey(input) && usesLeft.getOrDefault(input, 0) == 1)
                .count();
        return live + 1 - (int) freed;
    }

    private void issue(Instruction instruction) {
        live = liveAfter(instruction);
        instruction.inputs().stream().distinct().forEach(input -> usesLeft.merge(input, -1, Integer::sum));
        readyAt.put(resultOf(instruction), cycle + resultOf(instruction).latency);
    }

    private static Vector resultOf(Instruction instruction) {
        return Objects.requireNonNull(instruction.result());
    }
}
