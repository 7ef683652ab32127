package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.x86.Assembler.R9;
import static idem.verifier.vectorizer.x86.Assembler.RAX;
import static idem.verifier.vectorizer.x86.Assembler.RDX;
import static idem.verifier.vectorizer.x86.Assembler.RSI;
import static idem.verifier.vectorizer.x86.Opcode.VPADDQ;
import static idem.verifier.vectorizer.x86.Opcode.VPCMPGTQ;

import idem.verifier.vectorizer.ir.Induction;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.plan.Layout;
import idem.verifier.vectorizer.plan.Meter;
import idem.verifier.vectorizer.plan.Stage;
import idem.verifier.vectorizer.x86.Assembler.General;
import idem.verifier.vectorizer.x86.Assembler.Jump;
import idem.verifier.vectorizer.x86.Assembler.Label;
import idem.verifier.vectorizer.x86.Operand.Memory;
import idem.verifier.vectorizer.x86.Operand.Register;
import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compiles a vector stage to a function that runs it for {@code count} iterations, and returns how many came before the
 * first that stopped.
 *
 * <p>One vector's chain of operations would leave the processor waiting, so a first loop interleaves several. A second takes
 * one at a time, with a mask. Where a lane stops in a stage that has inner loops or stores, the first hands over to the
 * second, which tries again with fewer lanes.
 */
public final class VectorLoop {
    static final int ITERATION = RDX;
    static final int FUEL = R9;

    static final int COUNT = RSI;

    private static final int MOST_VECTORS = 4;

    /** Longer code than this, in nodes times vectors, would not fit the processor's cache of decoded instructions. */
    private static final int MOST_INTERLEAVED = 2400;

    private final Meter meter;
    private final Stage stage;
    private final Layout layout;
    private final Routine code;
    private final Assembler assembler;
    private final VectorArithmetic arithmetic;
    private final VectorArrays arrays;
    private final Vector laneNumbers;

    /** For each induction variable, its values in the next vector. */
    private final Map<Node, Memory> inductions = new LinkedHashMap<>();

    private final Label outOfFuel = new Label();
    private final Label tail = new Label();
    private final Label done = new Label();

    private VectorLoop(Meter meter, Layout layout, Width width) {
        this.meter = meter;
        this.stage = meter.stage();
        this.layout = layout;
        code = new Routine(width);
        assembler = code.assembler;
        arithmetic = new VectorArithmetic(code);
        arrays = new VectorArrays(code, layout, stage);
        laneNumbers = code.constant(LongStream.range(0, width.lanes()).boxed().toList());
    }

    /** {@return a handle that takes the words, the count and the stage's arrays} The stage's parameters must be in the words. */
    public static MethodHandle compile(Meter meter, Layout layout, Width width) {
        Stage stage = meter.stage();
        var loop = new VectorLoop(meter, layout, width);
        loop.writeStart();
        loop.writeInterleaved(Math.clamp(MOST_INTERLEAVED / stage.nodes().size(), 1, MOST_VECTORS));
        loop.writeTail();
        return ExecutableMemory.link(
                loop.code.load(layout::reserve), stage.arrays().size());
    }

    private void writeStart() {
        code.scalar(() -> {
            assembler.general(General.XOR, ITERATION, ITERATION);
            assembler.general(General.XOR, FUEL, FUEL);
            assembler.immediate(General.ADD, new Register(FUEL), Layout.FULL_TANK);
        });
        if (meter.varies()) {
            code.write(Routine.word(layout.workColumn(meter) - code.width.lanes()), code.constant(0));
        }
        for (Node variable : stage.where(Node::isCarried)) {
            Memory slot = code.newSlot();
            inductions.put(variable, slot);
            code.write(
                    slot,
                    advanced(
                            variable,
                            parameter(variable),
                            IntStream.range(0, code.width.lanes()).toArray()));
        }
    }

    /** @param iterations by how many to advance an induction variable: one number for each lane, or one for all */
    private Vector advanced(Node variable, Vector value, int... iterations) {
        Induction induction = Objects.requireNonNull(Induction.of(variable));
        Node addend = induction.addend();
        Vector added = addend.is(Operation.CONSTANT)
                ? powers(0, induction.factor(), addend.value(), iterations)
                : arithmetic.multiply(parameter(addend), powers(0, 1, 1, iterations));
        return code.binary(
                VPADDQ,
                induction.factor() == 1
                        ? value
                        : arithmetic.multiply(value, powers(1, induction.factor(), 0, iterations)),
                added);
    }

    private Vector powers(long start, long factor, long addend, int[] iterations) {
        return code.constant(IntStream.of(iterations)
                .mapToObj(count -> Induction.advance(start, factor, addend, -1, count))
                .toList());
    }

    private void writeInterleaved(int vectors) {
        var head = new Label();
        var next = new Label();
        code.bind(head);
        code.scalar(() -> {
            assembler.general(General.LEA, RAX, new Memory(ITERATION, vectors * code.width.lanes()));
            assembler.general(General.CMP, RAX, COUNT);
            assembler.jump(Jump.IF_GREATER, next);
        });
        writeBody(new VectorBody(this, vectors, null), tail, head);
        code.bind(next);
    }

    private void writeTail() {
        var stopped = new Label();
        Memory left = code.newSlot();
        code.bind(tail);
        code.scalar(() -> {
            assembler.general(General.CMP, ITERATION, COUNT);
            assembler.jump(Jump.IF_AT_LEAST, done);
            assembler.general(General.LOAD, RAX, COUNT);
            assembler.general(General.SUB, RAX, ITERATION);
            assembler.general(General.STORE, RAX, left);
        });
        writeBody(
                new VectorBody(this, 1, arithmetic.compare(VPCMPGTQ, code.read(left.broadcast()), laneNumbers)),
                stopped,
                tail);
        cutCount(stopped, 0, tail);
        code.scalar(() -> {
            assembler.bind(outOfFuel);
            assembler.general(General.LOAD, COUNT, ITERATION);
            assembler.bind(done);
            assembler.general(General.STORE, FUEL, Routine.word(Layout.FUEL));
            assembler.general(General.LOAD, RAX, COUNT);
            arrays.leave();
        });
    }

    private void writeBody(VectorBody body, Label stopped, Label again) {
        if (!stage.where(Node::isLoop).isEmpty()) {
            requireFuel(0);
        }
        Map<Memory, Vector> following = new LinkedHashMap<>();
        inductions.forEach((variable, slot) -> {
            List<Vector> values = new ArrayList<>(List.of(code.read(slot)));
            while (values.size() < body.vectors()) {
                values.add(advanced(variable, values.getLast(), code.width.lanes()));
            }
            following.put(slot, advanced(variable, values.getFirst(), body.vectors() * code.width.lanes()));
            if (Objects.requireNonNull(Induction.of(variable)).isInt()) {
                values.replaceAll(arithmetic::toInt);
            }
            body.define(variable, values);
        });
        List<Vector> stops = body.write(stopped);
        List<Label> exits = stops.stream().map(_ -> new Label()).toList();
        for (int vector = 0; vector < stops.size(); vector++) {
            code.jumpIf(true, stops.get(vector), exits.get(vector));
        }
        following.forEach(code::write);
        code.scalar(
                () -> assembler.immediate(General.ADD, new Register(ITERATION), body.vectors() * code.width.lanes()));
        code.jump(again);
        for (int vector = 0; vector < stops.size(); vector++) {
            cutCount(exits.get(vector), vector, done);
        }
    }

    /** Writes code that ends the count at the first lane of a vector that has a bit in RAX. */
    private void cutCount(Label start, int vector, Label next) {
        code.scalar(() -> {
            assembler.bind(start);
            assembler.general(General.BSF, COUNT, RAX);
            assembler.general(General.LEA, COUNT, new Memory(COUNT, vector * code.width.lanes()).indexed(ITERATION, 1));
            assembler.jump(Jump.ALWAYS, next);
        });
    }

    Stage stage() {
        return stage;
    }

    Meter meter() {
        return meter;
    }

    Layout layout() {
        return layout;
    }

    Routine code() {
        return code;
    }

    Vector laneNumbers() {
        return laneNumbers;
    }

    VectorArrays arrays() {
        return arrays;
    }

    /** {@return one of the stage's parameters or constants, in every lane} */
    Vector parameter(Node node) {
        return parameter(node, code, layout);
    }

    static Vector parameter(Node node, Routine code, Layout layout) {
        return node.is(Operation.CONSTANT)
                ? code.constant(node.value())
                : new Vector(Routine.word(layout.parameter(node)).broadcast());
    }

    /** Ends the function in front of the current vectors, if less fuel is left than this. */
    void requireFuel(int least) {
        code.scalar(() -> {
            assembler.immediate(General.CMP, new Register(FUEL), least);
            assembler.jump(Jump.IF_LESS, outOfFuel);
        });
    }

    /** Takes the fuel for all the turns of a counted loop. If that would exceed the overdraft, it takes none and ends the function. */
    void spendAhead(Memory turns, int fuelPerTurn) {
        code.scalar(() -> {
            assembler.multiply(RAX, turns, -fuelPerTurn);
            assembler.general(General.ADD, RAX, FUEL);
            assembler.immediate(General.CMP, new Register(RAX), Layout.OVERDRAFT);
            assembler.jump(Jump.IF_LESS, outOfFuel);
            assembler.general(General.LOAD, FUEL, RAX);
        });
    }
}
