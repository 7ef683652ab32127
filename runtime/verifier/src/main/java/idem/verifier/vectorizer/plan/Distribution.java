package idem.verifier.vectorizer.plan;

import static idem.verifier.vectorizer.ir.Operation.ITERATION;
import static idem.verifier.vectorizer.ir.Operation.SUM;

import idem.verifier.vectorizer.ir.Budget;
import idem.verifier.vectorizer.ir.Induction;
import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.LoopBody;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Loop distribution: puts each unit into the earliest stage that follows all it needs. Even stages are scalar, and have the
 * recurrences, such as a random generator's state. Odd ones are in vectors.
 *
 * <p>A stop in any stage cancels iterations that the earlier ones have run. So only the last stage stores into arrays.
 */
final class Distribution {
    private static final long STEPS_PER_UNIT = 64;

    private final Dependences dependences;
    private final Costs costs;
    private final Budget budget;
    private final Set<Node> serial;
    private final Set<Node> last;
    private final Map<Node, Integer> levels = new HashMap<>();

    Distribution(LoopBody body, Costs costs, Budget budget) {
        this.budget = budget;
        // Each access of an array, and each recurrence, may start a search of the whole body. Each takes several nodes.
        budget.spend((long) body.nodes().size() * body.nodes().size() / 4);
        this.dependences = new Dependences(body);
        this.costs = costs;
        serial = dependences.serialUnits();
        body.where(node -> Dependences.varies(node) && costs.isFasterInScalars(node))
                .forEach(node -> serial.add(node.unit()));
        last = dependences.unitsOrderedByMemory();
        serial.addAll(last);
        last.addAll(body.where(Node::isStore));
    }

    /** {@return the stages, none of which is in vectors unless that saves more than its columns cost} */
    List<Stage> stages() {
        while (true) {
            List<Stage> stages = distribute();
            budget.spend((STEPS_PER_UNIT + stages.size()) * dependences.units().size());
            Optional<Stage> loss = stages.stream()
                    .filter(stage -> stage.isVector() && costs.saving(stage) <= 0)
                    .findFirst();
            if (loss.isEmpty()) {
                return stages;
            }
            serial.addAll(loss.get().nodes());
        }
    }

    private List<Stage> distribute() {
        levels.clear();
        for (boolean changed = true; changed; ) {
            changed = false;
            for (Node unit : dependences.units()) {
                int level = earliestLevel(unit);
                changed |= level != levelOf(unit);
                levels.put(unit, level);
            }
        }
        int highest = levels.values().stream().reduce(0, Math::max);
        int lastLevel = Collections.disjoint(last, serial) ? highest : highest + highest % 2;
        SortedMap<Integer, Set<Node>> byLevel = new TreeMap<>();
        for (Node unit : dependences.units()) {
            if (!dependences.isRecomputed(unit)) {
                byLevel.computeIfAbsent(last.contains(unit) ? lastLevel : levelOf(unit), _ -> new HashSet<>())
                        .add(unit);
            }
        }
        List<Stage> stages = new ArrayList<>();
        byLevel.forEach((level, units) -> {
            Stage stage = stageOf(level % 2 == 1, units);
            stages.forEach(earlier -> earlier.outputs().addAll(earlier.where(stage.inputs()::contains)));
            stages.add(stage);
        });
        return stages;
    }

    private int earliestLevel(Node unit) {
        int level =
                dependences.needsOf(unit).stream().mapToInt(this::levelOf).max().orElse(0);
        if (dependences.isRecomputed(unit)) {
            return level;
        } else if (serial.contains(unit)) {
            return level + level % 2;
        }
        // What has no result is not worth a stage of its own.
        boolean staysWithOperand =
                unit.kind() == Kind.VOID && !dependences.needsOf(unit).stream().allMatch(dependences::isRecomputed);
        return staysWithOperand ? level : level | 1;
    }

    private int levelOf(Node unit) {
        return levels.getOrDefault(unit, 0);
    }

    /** Vectors need only the first index of a contiguous access, which is one of their parameters. */
    private static List<Node> operandsOf(Node node, boolean isVector) {
        List<Node> operands = new ArrayList<>(node.operands());
        if (isVector && (node.is(Operation.LOAD_NEXT) || node.is(Operation.STORE_NEXT))) {
            operands.remove(1);
        }
        Induction induction = Induction.of(node);
        return induction == null ? operands : List.of(induction.addend());
    }

    private Stage stageOf(boolean isVector, Set<Node> units) {
        SortedSet<Node> nodes = new TreeSet<>();
        units.forEach(unit -> nodes.addAll(dependences.membersOf(unit)));
        SortedSet<Node> invariants = new TreeSet<>();
        SortedSet<Node> inputs = new TreeSet<>();
        for (var pending = new ArrayDeque<>(nodes); !pending.isEmpty(); ) {
            Node node = pending.pop();
            for (Node operand : operandsOf(node, isVector)) {
                if (operand.isInvariant()) {
                    invariants.add(operand);
                } else if (dependences.isRecomputed(operand) && nodes.add(operand)) {
                    pending.push(operand);
                } else if (!operand.is(ITERATION) && !nodes.contains(operand)) {
                    inputs.add(operand);
                }
            }
        }
        SortedSet<Node> outputs = new TreeSet<>(nodes);
        outputs.removeIf(node -> !node.is(SUM));
        return new Stage(isVector, List.copyOf(nodes), List.copyOf(invariants), List.copyOf(inputs), outputs);
    }
}
