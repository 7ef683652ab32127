package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.x86.Assembler.K1;
import static idem.verifier.vectorizer.x86.Assembler.R10;
import static idem.verifier.vectorizer.x86.Assembler.R11;
import static idem.verifier.vectorizer.x86.Assembler.RAX;
import static idem.verifier.vectorizer.x86.Assembler.RDI;
import static idem.verifier.vectorizer.x86.Opcode.KMOVW_TO_GENERAL;
import static idem.verifier.vectorizer.x86.Opcode.VBROADCASTSD;
import static idem.verifier.vectorizer.x86.Opcode.VMOVMSKPD;
import static idem.verifier.vectorizer.x86.Opcode.VMOVUPD_LOAD;
import static idem.verifier.vectorizer.x86.Opcode.VMOVUPD_STORE;
import static idem.verifier.vectorizer.x86.Opcode.VPTESTMQ;

import idem.verifier.vectorizer.x86.Assembler.General;
import idem.verifier.vectorizer.x86.Assembler.Jump;
import idem.verifier.vectorizer.x86.Assembler.Label;
import idem.verifier.vectorizer.x86.Instruction.Assigned;
import idem.verifier.vectorizer.x86.Instruction.Form;
import idem.verifier.vectorizer.x86.Operand.Memory;
import idem.verifier.vectorizer.x86.Operand.Register;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;

/**
 * A native function that is being written, with any number of vectors. Its first argument points into a {@code long[]}, in
 * which it also spills. It uses no stack, and only registers that the System V convention lets it change.
 */
final class Routine {
    static final int WORDS = RDI;

    /** The constants lie below the address that this holds. */
    private static final int CODE = R10;

    private static final int SLOTS = R11;
    private static final int CACHE_LINE = 64;

    final Width width;
    final Assembler assembler;

    private final List<Instruction> instructions = new ArrayList<>();
    private final Map<List<Long>, Vector> constants = new HashMap<>();
    private final Deque<Long> pool = new ArrayDeque<>();
    private int slots;
    private int reservedRegisters;

    Routine(Width width) {
        this.width = width;
        this.assembler = new Assembler(width);
    }

    static Memory word(int index) {
        return new Memory(WORDS, index * Long.BYTES);
    }

    /**
     * Ends the function, and returns its address.
     *
     * @param reserve is told how many words the function spills into, and gives the index of the first
     */
    MemorySegment load(IntUnaryOperator reserve) {
        var start = new Label();
        var prologue = new Label();
        // The prologue comes last, since only then is it known where the slots are.
        assembler.jump(Jump.ALWAYS, prologue);
        assembler.bind(start);
        new RegisterAllocator(this, scratch() - reservedRegisters).encode(instructions);
        assembler.bind(prologue);
        int first = reserve.applyAsInt((slots + 1) * width.lanes());
        assembler.general(General.LEA, SLOTS, word(first + width.lanes()));
        assembler.immediate(General.AND, new Register(SLOTS), -width.bytes());
        assembler.loadCodeAddress(CODE);
        assembler.jump(Jump.ALWAYS, start);

        while (pool.size() * Long.BYTES % CACHE_LINE != 0) {
            pool.push(0L);
        }
        byte[] code = assembler.toBytes();
        ByteBuffer image =
                ByteBuffer.allocate(pool.size() * Long.BYTES + code.length).order(ByteOrder.LITTLE_ENDIAN);
        pool.forEach(image::putLong);
        return ExecutableMemory.of(image.put(code).array()).asSlice((long) pool.size() * Long.BYTES);
    }

    /** {@return a register that any one instruction's encoder may use} */
    int scratch() {
        return width == Width.AVX512 ? 31 : 15;
    }

    /** {@return a register that the allocator leaves alone throughout the function} */
    Register reservedRegister(int index) {
        reservedRegisters = Math.max(reservedRegisters, index + 1);
        return new Register(scratch() - 1 - index);
    }

    Memory newSlot() {
        return new Memory(SLOTS, slots++ * width.bytes());
    }

    Vector constant(long bits) {
        return constant(List.of(bits));
    }

    Vector doubleConstant(double value) {
        return constant(Double.doubleToRawLongBits(value));
    }

    /** @param words one for each lane, or one for all */
    Vector constant(List<Long> words) {
        return constants.computeIfAbsent(words, _ -> {
            // No instruction of AVX2 can broadcast its own operand.
            boolean isBroadcast = words.size() == 1 && width == Width.AVX512;
            for (int lane = isBroadcast ? 0 : width.lanes() - 1; lane >= 0; lane--) {
                pool.push(words.get(lane % words.size()));
            }
            var home = new Memory(CODE, -pool.size() * Long.BYTES);
            var constant = new Vector(isBroadcast ? home.broadcast() : home);
            constant.literal = words.size() == 1 ? words.getFirst() : null;
            return constant;
        });
    }

    /** Adds an instruction that is left out if nothing reads its result. */
    Vector compute(Form form, List<Vector> inputs, Consumer<Assigned> encoder) {
        var result = new Vector();
        instructions.add(new Instruction(form, result, inputs, encoder));
        return result;
    }

    /** The same, for one that may take longer than a move. */
    Vector compute(Opcode opcode, Form form, List<Vector> inputs, Consumer<Assigned> encoder) {
        Vector result = compute(form, inputs, encoder);
        result.latency = opcode.latency();
        return result;
    }

    /** Adds straight code that only computes the results which it returns, and has the {@link ListScheduler} order it. */
    void schedule(Supplier<List<Vector>> straightCode) {
        int start = instructions.size();
        List<Vector> results = straightCode.get();
        List<Instruction> added = instructions.subList(start, instructions.size());
        // The other third of the registers is for what the code only reads.
        List<Instruction> ordered = ListScheduler.schedule(added, results, scratch() * 2 / 3);
        added.clear();
        instructions.addAll(ordered);
    }

    Vector unary(Opcode opcode, Vector input, int... immediate) {
        return compute(opcode, Form.LAST_ANYWHERE, List.of(input), at -> {
            assembler.vector(opcode, at.result(), 0, at.last());
            assembler.bytes(immediate);
        });
    }

    Vector binary(Opcode opcode, Vector left, Vector right, int... immediate) {
        return compute(opcode, Form.LAST_ANYWHERE, List.of(left, right), at -> {
            assembler.vector(opcode, at.result(), at.register(0), at.last());
            assembler.bytes(immediate);
        });
    }

    /** Adds code that has its inputs in registers, and no vector as its result. */
    void effect(List<Vector> inputs, Consumer<Assigned> encoder) {
        instructions.add(new Instruction(Form.REGISTERS, null, inputs, encoder));
    }

    /** Adds code that touches no vector. */
    void scalar(Runnable encoder) {
        effect(List.of(), _ -> encoder.run());
    }

    void bind(Label label) {
        instructions.add(new Instruction(Form.LABEL, null, List.of(), _ -> assembler.bind(label)));
    }

    void jump(Label target) {
        scalar(() -> assembler.jump(Jump.ALWAYS, target));
    }

    /** Jumps if any lane of a mask is set, or else if none is. Either way it leaves a bit for each lane in RAX. */
    void jumpIf(boolean any, Vector mask, Label target) {
        effect(List.of(mask), at -> {
            if (width == Width.AVX512) {
                toMaskRegister(at.register(0));
                assembler.vex(KMOVW_TO_GENERAL, 0, RAX, 0, new Register(K1));
            } else {
                assembler.vector(VMOVMSKPD, RAX, 0, at.last());
            }
            assembler.general(General.AND, RAX, RAX);
            assembler.jump(any ? Jump.IF_UNEQUAL : Jump.IF_EQUAL, target);
        });
    }

    /** {@return what a variable holds now} A variable is a slot or a reserved register. */
    Vector read(Operand variable) {
        return compute(Form.REGISTERS, List.of(), at -> move(at.result(), variable));
    }

    void write(Operand variable, Vector value) {
        effect(List.of(value), at -> assembler.vector(VMOVUPD_STORE, at.register(0), 0, variable));
    }

    // The rest is for encoders.

    void move(int register, Operand source) {
        if (source instanceof Memory memory && memory.isBroadcast()) {
            assembler.vector(
                    VBROADCASTSD,
                    register,
                    0,
                    new Memory(memory.base(), memory.index(), memory.scale(), memory.offset(), false));
        } else if (!source.equals(new Register(register))) {
            assembler.vector(VMOVUPD_LOAD, register, 0, source);
        }
    }

    void toMaskRegister(int mask) {
        assembler.vector(VPTESTMQ, K1, mask, new Register(mask));
    }
}
