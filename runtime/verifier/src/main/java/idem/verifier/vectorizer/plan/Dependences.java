package idem.verifier.vectorizer.plan;

import static idem.verifier.vectorizer.ir.Operation.ITERATION;
import static idem.verifier.vectorizer.ir.Operation.LOAD;
import static idem.verifier.vectorizer.ir.Operation.LOAD_NEXT;
import static idem.verifier.vectorizer.ir.Operation.STORE;

import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.LoopBody;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.objectweb.asm.Type;

/** What the units of a loop's body need of each other. A unit is an inner loop with all that is in it and its results, or any other node. */
final class Dependences {
    private final SortedMap<Node, List<Node>> members = new TreeMap<>();
    private final Map<Node, Set<Node>> needs = new HashMap<>();
    private final Map<Node, Set<Node>> users = new HashMap<>();
    private final List<Node> stores;
    private final List<Node> accesses;

    Dependences(LoopBody body) {
        stores = body.where(Node::isStore);
        accesses = body.where(node -> node.isStore() || node.is(LOAD) || node.is(LOAD_NEXT) || isScattered(node));
        for (Node node : body.where(Dependences::varies)) {
            members.computeIfAbsent(node.unit(), _ -> new ArrayList<>()).add(node);
            for (Node operand : node.operands()) {
                if (varies(operand) && !node.isInduction()) {
                    needsOf(node.unit()).add(operand.unit());
                    users.computeIfAbsent(operand.unit(), _ -> new HashSet<>()).add(node.unit());
                }
            }
        }
    }

    static boolean varies(Node node) {
        return !node.isInvariant() && !node.is(ITERATION);
    }

    Set<Node> units() {
        return members.keySet();
    }

    List<Node> membersOf(Node unit) {
        return Objects.requireNonNull(members.get(unit));
    }

    Set<Node> needsOf(Node unit) {
        return needs.computeIfAbsent(unit, _ -> new HashSet<>());
    }

    /** {@return whether each stage that needs a unit computes it for itself} Counters are cheap, and no column can hold a reference. */
    boolean isRecomputed(Node unit) {
        return switch (unit.operation()) {
            case PHI -> unit.isInduction();
            case CONGRUENCE -> true;
            case LONG_TO_INT -> isRecomputed(unit.operand(0));
            case ADD -> unit.kind() == Kind.LONG && unit.operand(1).isInvariant() && isRecomputed(unit.operand(0));
            case LOAD_NEXT -> unit.kind() == Kind.REFERENCE || (hasVectorForm(unit) && !isOrdered(unit));
            default -> unit.kind() == Kind.REFERENCE;
        };
    }

    /** {@return the units that must run for one iteration after another} */
    Set<Node> serialUnits() {
        Set<Node> serial = new HashSet<>();
        for (Node unit : units()) {
            if (unit.isRecurrence()) {
                Set<Node> cycle = closure(unit, needs);
                cycle.retainAll(closure(unit, users));
                serial.addAll(cycle);
            } else if (!membersOf(unit).stream().allMatch(Dependences::hasVectorForm)) {
                serial.add(unit);
            }
        }
        return serial;
    }

    /** {@return the units that touch an element which another iteration may store, and all that need them} */
    Set<Node> unitsOrderedByMemory() {
        Set<Node> ordered = new HashSet<>();
        accesses.stream().filter(this::isOrdered).forEach(access -> ordered.addAll(closure(access.unit(), users)));
        return ordered;
    }

    private static boolean isScattered(Node access) {
        return access.is(Operation.STORE_FIELD)
                || (access.is(Operation.FIELD) && access.operands().size() > 1);
    }

    private boolean isOrdered(Node access) {
        if (isScattered(access)) {
            return true;
        }
        Node array = access.operand(0);
        return stores.stream().anyMatch(store -> store.operand(0).equals(array))
                && accesses.stream()
                        .filter(other -> other.operand(0).equals(array))
                        .anyMatch(other -> other.is(LOAD)
                                || other.is(STORE)
                                || !other.operand(1).equals(access.operand(1)));
    }

    private static boolean hasVectorForm(Node node) {
        return switch (node.operation()) {
            case FIELD, OWN_STATIC, LENGTH, SAME, INSTANCE_OF, HAS_CLASS, DRAW, STORE, STORE_FIELD -> false;
            case DIVIDE -> node.kind() == Kind.DOUBLE || node.dividesByConstant();
            case REMAINDER -> node.dividesByConstant();
            // Native code can't be handed an array of booleans.
            case LOAD, LOAD_NEXT ->
                node.operand(0).isInvariant()
                        && node.kind() != Kind.REFERENCE
                        && node.elementType().getSort() != Type.BOOLEAN;
            case STORE_NEXT -> node.elementType().getSort() >= Type.INT;
            default -> true;
        };
    }

    private static Set<Node> closure(Node start, Map<Node, Set<Node>> edges) {
        Set<Node> reached = new HashSet<>(Set.of(start));
        for (var pending = new ArrayDeque<>(reached); !pending.isEmpty(); ) {
            edges.getOrDefault(pending.pop(), Set.of()).stream()
                    .filter(reached::add)
                    .forEach(pending::push);
        }
        return reached;
    }
}
