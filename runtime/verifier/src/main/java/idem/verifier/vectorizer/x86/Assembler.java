package idem.verifier.vectorizer.x86;

import idem.verifier.vectorizer.x86.Operand.Memory;
import idem.verifier.vectorizer.x86.Operand.Register;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Encodes the few x86-64 instructions that kernels use. Every offset has 32 bits, since EVEX would scale a shorter one.
 *
 * <pre>
 * VEX:   C4 | R X B map    | W source L prefix |                          opcode | ModRM | SIB | offset
 * EVEX:  62 | R X B R' map | W source 1 prefix | z L'L broadcast V' mask | opcode | ModRM | SIB | offset
 * </pre>
 */
final class Assembler {
    static final int RAX = 0;
    static final int RCX = 1;
    static final int RDX = 2;
    static final int RSP = 4;
    static final int RSI = 6;
    static final int RDI = 7;
    static final int R8 = 8;
    static final int R9 = 9;
    static final int R10 = 10;
    static final int R11 = 11;

    /** The one mask register that is used. */
    static final int K1 = 1;

    /** Instructions on 64-bit general registers, of the form {@code register, operand}. */
    enum General {
        LOAD(0x8B),
        STORE(0x89),
        LEA(0x8D),
        ADD(0x03),
        AND(0x23),
        SUB(0x2B),
        XOR(0x33),
        CMP(0x3B),
        CMOVAE(0x0F43),
        BSF(0x0FBC);

        private final int opcode;

        General(int opcode) {
            this.opcode = opcode;
        }
    }

    enum Jump {
        ALWAYS(0xE9),
        IF_EQUAL(0x0F84),
        IF_UNEQUAL(0x0F85),
        IF_LESS(0x0F8C),
        IF_AT_LEAST(0x0F8D),
        IF_GREATER(0x0F8F);

        private final int opcode;

        Jump(int opcode) {
            this.opcode = opcode;
        }
    }

    /** What AVX-512 does with the lanes that are not in {@link #K1}. */
    enum Masking {
        NONE(0),
        KEEP(K1),
        ZERO(0x80 | K1);

        private final int bits;

        Masking(int bits) {
            this.bits = bits;
        }
    }

    static final class Label {
        private int position = -1;
    }

    private final Width width;
    private final ByteArrayOutputStream code = new ByteArrayOutputStream();

    /** By the position of each jump's end. */
    private final Map<Integer, Label> jumps = new HashMap<>();

    Assembler(Width width) {
        this.width = width;
    }

    byte[] toBytes() {
        ByteBuffer bytes = ByteBuffer.wrap(code.toByteArray()).order(ByteOrder.LITTLE_ENDIAN);
        jumps.forEach((end, label) ->
                bytes.putInt(end - Integer.BYTES, Objects.checkIndex(label.position, code.size()) - end));
        return bytes.array();
    }

    void bind(Label label) {
        label.position = code.size();
    }

    void jump(Jump jump, Label target) {
        opcode(jump.opcode);
        int32(0);
        jumps.put(code.size(), target);
    }

    /** Clears the vectors' upper halves, as callers expect, and returns. */
    void leave() {
        bytes(0xC5, 0xF8, 0x77, 0xC3);
    }

    /** Puts the address of the code's first byte into a register. */
    void loadCodeAddress(int register) {
        bytes(0x48 | (register >> 3) << 2, General.LEA.opcode, (register & 7) << 3 | 5);
        int32(-(code.size() + Integer.BYTES));
    }

    void general(General instruction, int register, int other) {
        general(instruction, register, new Register(other));
    }

    void general(General instruction, int register, Operand operand) {
        general(instruction.opcode, register, operand);
    }

    /** Takes an instruction from {@code ADD} to {@code CMP}. */
    void immediate(General instruction, Operand operand, int value) {
        general(0x81, instruction.opcode >> 3, operand);
        int32(value);
    }

    void shiftRight(int register, int count) {
        general(0xC1, 5, new Register(register));
        bytes(count);
    }

    void multiply(int register, Operand operand, int factor) {
        general(0x69, register, operand);
        int32(factor);
    }

    /** Writes an instruction on whole vectors. One that has no {@code source} takes 0. */
    void vector(Opcode opcode, int register, int source, Operand operand) {
        if (width == Width.AVX512) {
            evex(opcode, width.bytes(), Masking.NONE, register, source, operand);
        } else {
            vex(opcode, width.bytes(), register, source, operand);
        }
    }

    void moveFirstLane(int general, int vector) {
        if (width == Width.AVX512) {
            evex(Opcode.VMOVQ_TO_GENERAL, 0, Masking.NONE, vector, 0, new Register(general));
        } else {
            vex(Opcode.VMOVQ_TO_GENERAL, 0, vector, 0, new Register(general));
        }
    }

    /** This encoding can't name the registers that AVX-512 has added. */
    void vex(Opcode opcode, int vectorBytes, int register, int source, Operand operand) {
        Objects.checkIndex(register | source, 16);
        bytes(0xC4, (~extensions(register, operand) & 7) << 5 | opcode.map());
        bytes(
                (opcode.vexW() ? 0x80 : 0) | (~source & 15) << 3 | (vectorBytes / 32) << 2 | opcode.prefix,
                opcode.lastByte());
        modRm(register, operand);
    }

    void evex(Opcode opcode, int vectorBytes, Masking masking, int register, int source, Operand operand) {
        int broadcast = operand instanceof Memory memory && memory.isBroadcast() ? 0x10 : 0;
        bytes(0x62, (~extensions(register, operand) & 7) << 5 | (~register & 16) | opcode.map());
        bytes((opcode.evexW ? 0x80 : 0) | (~source & 15) << 3 | 4 | opcode.prefix);
        bytes(masking.bits | (vectorBytes / 32) << 5 | broadcast | (~source & 16) >> 1, opcode.lastByte());
        modRm(register, operand);
    }

    void bytes(int... values) {
        for (int value : values) {
            code.write(value);
        }
    }

    private void general(int opcode, int register, Operand operand) {
        bytes(0x48 | extensions(register, operand));
        opcode(opcode);
        modRm(register, operand);
    }

    /** {@return the bits R, X and B} */
    private static int extensions(int register, Operand operand) {
        int ofOperand = switch (operand) {
            case Register other -> other.number() >> 3;
            case Memory memory -> (memory.index() & 8) >> 2 | memory.base() >> 3;
        };
        return (register & 8) >> 1 | ofOperand;
    }

    private void modRm(int register, Operand operand) {
        switch (operand) {
            case Register other -> fields(3, register, other.number());
            case Memory memory -> {
                // The stack pointer's number announces a SIB byte, and there says that no index follows.
                fields(2, register, RSP);
                fields(
                        Integer.numberOfTrailingZeros(memory.scale()) & 3,
                        memory.scale() == 0 ? RSP : memory.index(),
                        memory.base());
                int32(memory.offset());
            }
        }
    }

    private void fields(int twoBits, int middle, int low) {
        code.write(twoBits << 6 | (middle & 7) << 3 | (low & 7));
    }

    private void opcode(int opcode) {
        if (opcode > 0xFF) {
            code.write(opcode >> Byte.SIZE);
        }
        code.write(opcode);
    }

    private void int32(int value) {
        bytes(value, value >> 8, value >> 16, value >> 24);
    }
}
