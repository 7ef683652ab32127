package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.x86.Assembler.RAX;
import static idem.verifier.vectorizer.x86.Assembler.RCX;
import static idem.verifier.vectorizer.x86.Opcode.VMASKMOVPS_LOAD;
import static idem.verifier.vectorizer.x86.Opcode.VMASKMOVPS_STORE;
import static idem.verifier.vectorizer.x86.Opcode.VMOVUPS_LOAD;
import static idem.verifier.vectorizer.x86.Opcode.VMOVUPS_STORE;
import static idem.verifier.vectorizer.x86.Opcode.VPADDD;
import static idem.verifier.vectorizer.x86.Opcode.VPAND;
import static idem.verifier.vectorizer.x86.Opcode.VPCMPGTD;
import static idem.verifier.vectorizer.x86.Opcode.VPTESTMD;
import static idem.verifier.vectorizer.x86.VectorLoop.COUNT;
import static idem.verifier.vectorizer.x86.VectorLoop.ITERATION;

import idem.verifier.vectorizer.ir.Kind;
import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.plan.Layout;
import idem.verifier.vectorizer.plan.Meter;
import idem.verifier.vectorizer.plan.Stage;
import idem.verifier.vectorizer.x86.Assembler.General;
import idem.verifier.vectorizer.x86.Assembler.Jump;
import idem.verifier.vectorizer.x86.Assembler.Label;
import idem.verifier.vectorizer.x86.Assembler.Masking;
import idem.verifier.vectorizer.x86.Instruction.Form;
import idem.verifier.vectorizer.x86.Operand.Memory;
import idem.verifier.vectorizer.x86.Operand.Register;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Compiles a short stage that never stops and whose arrays have elements of one size, to a function like a {@link VectorLoop}'s.
 * Loads and stores are most of its time. So its lanes are as wide as the elements, and a first, partial vector brings its last
 * access to the start of a cache line.
 */
public final class ElementwiseLoop {
    private static final int UNROLLED = 4;

    private final Meter meter;
    private final Stage stage;
    private final Routine code;
    private final Assembler assembler;
    private final VectorArithmetic wide;
    private final PackedArithmetic packed;
    private final VectorArrays arrays;
    private final Map<Node, Vector> invariants = new HashMap<>();
    private final Map<Node, Register> sums = new LinkedHashMap<>();
    private final int elementBytes;
    private final int lanes;

    private ElementwiseLoop(Meter meter, Layout layout, Width width) {
        this.meter = meter;
        stage = meter.stage();
        code = new Routine(width);
        assembler = code.assembler;
        wide = new VectorArithmetic(code);
        packed = new PackedArithmetic(code);
        arrays = new VectorArrays(code, layout, stage);
        elementBytes = meter.isPacked() ? Integer.BYTES : Long.BYTES;
        lanes = width.bytes() / elementBytes;
    }

    public static boolean suits(Meter meter) {
        return meter.isPacked() || (meter.stage().isElementwise() && !meter.varies());
    }

    public static MethodHandle compile(Meter meter, Layout layout, Width width) {
        var loop = new ElementwiseLoop(meter, layout, width);
        loop.writeStart(layout);
        loop.writeVectors();
        loop.writeEnd(layout);
        return ExecutableMemory.link(
                loop.code.load(layout::reserve), meter.stage().arrays().size());
    }

    private void writeStart(Layout layout) {
        for (Node node : stage.invariants()) {
            if (node.kind() != Kind.REFERENCE) {
                Vector value = VectorLoop.parameter(node, code, layout);
                invariants.put(node, meter.isPacked() ? packed.narrowed(node, value) : value);
            }
        }
        for (Node sum : stage.outputs()) {
            Register total = code.reservedRegister(sums.size());
            sums.put(sum, total);
            code.write(total, code.constant(0));
        }
    }

    /** RCX has the length of the next partial vector. */
    private void writeVectors() {
        Node aligned = stage.where(node -> node.is(Operation.LOAD_NEXT) || node.isStore())
                .getLast();
        var partial = new Label();
        code.scalar(() -> {
            assembler.general(General.XOR, ITERATION, ITERATION);
            assembler.general(General.LEA, RAX, arrays.next(aligned, 0));
            assembler.general(General.XOR, RCX, RCX);
            assembler.general(General.SUB, RCX, RAX);
            assembler.immediate(General.AND, new Register(RCX), code.width.bytes() - 1);
            assembler.shiftRight(RCX, Integer.numberOfTrailingZeros(elementBytes));
            assembler.general(General.CMP, RCX, COUNT);
            assembler.general(General.CMOVAE, RCX, COUNT);
        });
        code.bind(partial);
        writePartial();
        writeWhole(UNROLLED);
        writeWhole(1);
        code.scalar(() -> {
            assembler.general(General.LOAD, RCX, COUNT);
            assembler.general(General.SUB, RCX, ITERATION);
            assembler.jump(Jump.IF_GREATER, partial);
        });
    }

    private void writePartial() {
        Memory length = code.newSlot();
        code.scalar(() -> assembler.general(General.STORE, RCX, length));
        // Each 32 bits of this have the number of the lane that they are in.
        List<Long> numbers = LongStream.range(0, code.width.lanes())
                .mapToObj(word ->
                        meter.isPacked() ? 2 * word + ((2 * word + 1) << Integer.SIZE) : word + (word << Integer.SIZE))
                .toList();
        writeBody(
                0,
                packed.compare(VPCMPGTD, wide.permute(code.read(length.broadcast()), _ -> 0), code.constant(numbers)));
        code.scalar(() -> assembler.general(General.ADD, ITERATION, length));
    }

    private void writeWhole(int vectors) {
        var head = new Label();
        var end = new Label();
        code.bind(head);
        code.scalar(() -> {
            assembler.general(General.LEA, RAX, new Memory(ITERATION, vectors * lanes));
            assembler.general(General.CMP, RAX, COUNT);
            assembler.jump(Jump.IF_GREATER, end);
        });
        for (int vector = 0; vector < vectors; vector++) {
            writeBody(vector * lanes, null);
        }
        code.scalar(() -> assembler.immediate(General.ADD, new Register(ITERATION), vectors * lanes));
        code.jump(head);
        code.bind(end);
    }

    /** @param present the lanes that hold iterations, or null if all do */
    private void writeBody(int ahead, @Nullable Vector present) {
        Map<Node, Vector> values = new HashMap<>(invariants);
        for (Node node : stage.where(other -> other.kind() != Kind.VOID)) {
            if (node.is(Operation.LOAD_NEXT)) {
                values.put(node, load(node, ahead, present));
            } else {
                List<Vector> operands = node.operands().stream()
                        .map(operand -> valueOf(operand, values))
                        .toList();
                values.put(node, meter.isPacked() ? packed.compute(node, operands) : wide.compute(node, operands));
            }
        }
        sums.forEach((sum, total) -> code.write(
                total, code.binary(VPADDD, code.read(total), within(present, valueOf(sum.operand(1), values)))));
        for (Node store : stage.where(Node::isStore)) {
            Node condition = store.operand(3);
            store(
                    store,
                    ahead,
                    valueOf(store.operand(2), values),
                    condition.isConstant(-1) ? present : within(present, valueOf(condition, values)));
        }
    }

    private Vector load(Node load, int ahead, @Nullable Vector mask) {
        return code.compute(Form.REGISTERS, mask == null ? List.of() : List.of(mask), at -> {
            Memory elements = arrays.next(load, ahead);
            if (mask == null) {
                code.move(at.result(), elements);
            } else if (code.width == Width.AVX512) {
                assembler.vector(VPTESTMD, Assembler.K1, at.register(0), at.last());
                assembler.evex(VMOVUPS_LOAD, code.width.bytes(), Masking.ZERO, at.result(), 0, elements);
            } else {
                assembler.vector(VMASKMOVPS_LOAD, at.result(), at.register(0), elements);
            }
        });
    }

    private void store(Node store, int ahead, Vector value, @Nullable Vector mask) {
        code.effect(mask == null ? List.of(value) : List.of(value, mask), at -> {
            Memory elements = arrays.next(store, ahead);
            if (mask == null) {
                assembler.vector(VMOVUPS_STORE, at.register(0), 0, elements);
            } else if (code.width == Width.AVX512) {
                assembler.vector(VPTESTMD, Assembler.K1, at.register(1), at.last());
                assembler.evex(VMOVUPS_STORE, code.width.bytes(), Masking.KEEP, at.register(0), 0, elements);
            } else {
                assembler.vector(VMASKMOVPS_STORE, at.register(0), at.register(1), elements);
            }
        });
    }

    private void writeEnd(Layout layout) {
        sums.forEach((sum, total) -> {
            Vector ints = code.read(total);
            code.write(
                    Routine.word(layout.column(sum)),
                    code.binary(VPADDD, ints, wide.shift(Operation.SHIFT_RIGHT_UNSIGNED, ints, Integer.SIZE)));
        });
        code.scalar(() -> {
            assembler.multiply(RCX, new Register(COUNT), meter.ofIteration().spent());
            assembler.shiftRight(RCX, Integer.numberOfTrailingZeros(code.width.lanes()));
            assembler.general(General.XOR, RAX, RAX);
            assembler.immediate(General.ADD, new Register(RAX), Layout.FULL_TANK);
            assembler.general(General.SUB, RAX, RCX);
            assembler.general(General.STORE, RAX, Routine.word(Layout.FUEL));
            assembler.general(General.LOAD, RAX, COUNT);
            arrays.leave();
        });
    }

    private Vector within(@Nullable Vector present, Vector value) {
        return present == null ? value : code.binary(VPAND, present, value);
    }

    private static Vector valueOf(Node node, Map<Node, Vector> values) {
        return Objects.requireNonNull(values.get(node));
    }
}
