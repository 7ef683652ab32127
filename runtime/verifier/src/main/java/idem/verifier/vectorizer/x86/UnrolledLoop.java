package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.x86.Assembler.R8;
import static idem.verifier.vectorizer.x86.Opcode.VPADDQ;
import static idem.verifier.vectorizer.x86.Opcode.VPANDN;

import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.plan.Stage;
import idem.verifier.vectorizer.x86.Assembler.General;
import idem.verifier.vectorizer.x86.Assembler.Jump;
import idem.verifier.vectorizer.x86.Assembler.Label;
import idem.verifier.vectorizer.x86.Operand.Register;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;

/**
 * Takes the whole strips of a short counted loop whose iterations hardly wait for each other, such as one that sums samples.
 * It runs for one vector at a time, and the {@link ListScheduler} overlaps a strip's iterations.
 */
final class UnrolledLoop {
    static final int STRIP = 16;

    /** Holds how many iterations an innermost counted loop has left. */
    static final Register LEFT = new Register(R8);

    /** Fewer would not repay the table of a {@link CounterHash}. */
    private static final int FEWEST_ITERATIONS = 4 * STRIP;

    private static final int MOST_NODES = 48;
    private static final int LONGEST_RECURRENCE = 3;

    private final Routine code;
    private final Node loop;
    private final List<Node> nodes;
    private final List<Node> phis;
    private final VectorBody values;
    private final Map<Node, CounterHash> hashes = new LinkedHashMap<>();

    /** @param values those of one vector, in front of the loop */
    UnrolledLoop(VectorLoop function, Node loop, VectorBody values) {
        this.code = function.code();
        this.loop = loop;
        this.values = values;
        nodes = function.stage().bodyOf(loop);
        phis = function.stage().phisOf(loop);
        phis.forEach(phi -> define(phi, values.only(phi.first())));
        for (Node node : nodes) {
            if (CounterHash.matches(node)) {
                hashes.put(node, new CounterHash(code, node, values));
            }
        }
    }

    /** Interleaved vectors do better where a variable takes long to update, or where they share loads and other uniform work. */
    static boolean suits(Stage stage, Node loop) {
        List<Node> nodes = stage.bodyOf(loop);
        return nodes.size() <= MOST_NODES
                && !(loop.next().is(Operation.CONSTANT) && loop.next().value() < FEWEST_ITERATIONS)
                && nodes.stream().noneMatch(node -> node.is(Operation.RESULT) || node.is(Operation.LOAD))
                && nodes.stream().filter(Stage::isUniform).count() <= nodes.size() / 4
                && stage.phisOf(loop).stream().allMatch(phi -> recurrenceOf(phi, nodes) <= LONGEST_RECURRENCE);
    }

    /** {@return the most operations on a path from a variable to its next value} */
    private static int recurrenceOf(Node phi, List<Node> nodes) {
        Map<Node, Integer> distances = new HashMap<>(Map.of(phi, 0));
        for (Node node : nodes) {
            for (Node operand : node.operands()) {
                if (distances.containsKey(operand)) {
                    distances.merge(node, distances.get(operand) + 1, Math::max);
                }
            }
        }
        return distances.getOrDefault(phi.next(), 0);
    }

    /** Writes the tests of whether it can run for the lanes that have entered. */
    void jumpIfUnfit(Vector entered, Label unfit) {
        jumpIfLeft(Jump.IF_LESS, FEWEST_ITERATIONS, unfit);
        for (CounterHash hash : hashes.values()) {
            code.jumpIf(true, code.binary(VPANDN, hash.holdsFor(values.only(loop.next())), entered), unfit);
        }
    }

    /** Writes the loop, which leaves the rest of the count in {@link #LEFT}, and returns the slots that hold its variables. */
    Map<Node, Operand> write() {
        Map<Node, Operand> slots = new LinkedHashMap<>();
        phis.forEach(phi -> slots.put(phi, code.newSlot()));
        slots.forEach((phi, slot) -> code.write(slot, values.only(phi)));
        hashes.values().forEach(CounterHash::writeStart);
        Operand count = Objects.requireNonNull(values.only(loop.next()).home);
        code.scalar(() -> code.assembler.general(General.LOAD, LEFT.number(), count));
        var head = new Label();
        code.bind(head);
        Map<Node, IntFunction<Vector>> products = new HashMap<>();
        hashes.forEach((product, hash) -> products.put(product, hash.beginStrip()));
        code.schedule(() -> {
            slots.forEach((phi, slot) -> define(phi, code.read(slot)));
            writeStrip(products);
            return phis.stream().map(values::only).toList();
        });
        slots.forEach((phi, slot) -> code.write(slot, values.only(phi)));
        code.scalar(() -> code.assembler.immediate(General.SUB, LEFT, STRIP));
        jumpIfLeft(Jump.IF_AT_LEAST, STRIP, head);
        return slots;
    }

    private void writeStrip(Map<Node, IntFunction<Vector>> products) {
        Map<Node, Vector> firsts = new HashMap<>();
        phis.forEach(phi -> firsts.put(phi, values.only(phi)));
        for (int place = 0; place < STRIP; place++) {
            for (Node node : nodes) {
                if (products.containsKey(node)) {
                    define(node, products.get(node).apply(place));
                } else {
                    values.compute(node);
                }
            }
            Map<Node, Vector> nexts = new HashMap<>();
            for (Node phi : phis) {
                nexts.put(phi, nextOf(phi, Objects.requireNonNull(firsts.get(phi)), place + 1));
            }
            nexts.forEach(this::define);
        }
    }

    /** A counter goes on from its first value in the strip, so that those which nothing reads are left out. */
    private Vector nextOf(Node phi, Vector first, int iterations) {
        Node stride = phi.stride();
        return stride != null && stride.is(Operation.CONSTANT) && phi.next().is(Operation.ADD)
                ? code.binary(VPADDQ, first, code.constant(iterations * stride.value()))
                : values.only(phi.next());
    }

    private void define(Node node, Vector value) {
        values.define(node, List.of(value));
    }

    private void jumpIfLeft(Jump relation, int iterations, Label target) {
        code.scalar(() -> {
            code.assembler.immediate(General.CMP, LEFT, iterations);
            code.assembler.jump(relation, target);
        });
    }
}
