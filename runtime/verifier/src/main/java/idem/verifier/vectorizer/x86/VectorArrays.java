package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.x86.Assembler.R8;
import static idem.verifier.vectorizer.x86.Assembler.R9;
import static idem.verifier.vectorizer.x86.Assembler.RAX;
import static idem.verifier.vectorizer.x86.Assembler.RCX;
import static idem.verifier.vectorizer.x86.Assembler.RDX;
import static idem.verifier.vectorizer.x86.Assembler.RSP;
import static idem.verifier.vectorizer.x86.Opcode.VALIGNQ;
import static idem.verifier.vectorizer.x86.Opcode.VCVTPD2PS;
import static idem.verifier.vectorizer.x86.Opcode.VCVTPS2PD;
import static idem.verifier.vectorizer.x86.Opcode.VMASKMOVPD_LOAD;
import static idem.verifier.vectorizer.x86.Opcode.VMASKMOVPD_STORE;
import static idem.verifier.vectorizer.x86.Opcode.VMASKMOVPS_STORE;
import static idem.verifier.vectorizer.x86.Opcode.VMOVUPD_LOAD;
import static idem.verifier.vectorizer.x86.Opcode.VMOVUPD_STORE;
import static idem.verifier.vectorizer.x86.Opcode.VMOVUPS_STORE;
import static idem.verifier.vectorizer.x86.Opcode.VPAND;
import static idem.verifier.vectorizer.x86.Opcode.VPBLENDD;
import static idem.verifier.vectorizer.x86.Opcode.VPMOVSXBQ;
import static idem.verifier.vectorizer.x86.Opcode.VPMOVSXDQ;
import static idem.verifier.vectorizer.x86.Opcode.VPMOVSXWQ;
import static idem.verifier.vectorizer.x86.Opcode.VPMOVZXWQ;
import static idem.verifier.vectorizer.x86.Opcode.VPOR;

import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.Operation;
import idem.verifier.vectorizer.plan.Layout;
import idem.verifier.vectorizer.plan.Stage;
import idem.verifier.vectorizer.x86.Assembler.General;
import idem.verifier.vectorizer.x86.Assembler.Masking;
import idem.verifier.vectorizer.x86.Instruction.Form;
import idem.verifier.vectorizer.x86.Operand.Memory;
import idem.verifier.vectorizer.x86.Operand.Register;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;

/**
 * Loads from and stores into the program's arrays. This is all of the heap that native code touches, besides its own words.
 *
 * <p>Contiguous accesses stay within the loop's limits. Any other load checks each lane's index itself, since a lane that
 * has stopped or has taken another branch holds anything. It reads the eight bytes that end with the element, which at worst
 * begin in the array's header.
 */
final class VectorArrays {
    /** Where the System V convention has the arguments that follow the words and the count. The rest are on the stack. */
    private static final int[] ARGUMENTS = {RDX, RCX, R8, R9};

    /** RBX and R12 to R15, which a function must leave as it has found them. */
    private static final int[] SPARE = {3, 12, 13, 14, 15};

    private final Routine code;
    private final Assembler assembler;
    private final VectorArithmetic arithmetic;
    private final Layout layout;

    /** Where that of each array is kept, and that of each contiguous access's first element. */
    private final Map<Node, Memory> addresses = new HashMap<>();

    /**
     * The registers that hold those of the first few contiguous accesses, by array and index. If a store's address had to be loaded,
     * each later load would wait for that on a processor that does not speculate past stores.
     */
    private final Map<List<Node>, Integer> registers = new HashMap<>();

    /** Where those registers' own values are meanwhile. */
    private final Map<Integer, Memory> saved = new TreeMap<>();

    /** Where a vector of indexes is taken apart. */
    private final Memory indexes;

    /** Saves the arrays' addresses, which must be the first thing that the function does. */
    VectorArrays(Routine code, Layout layout, Stage stage) {
        this.code = code;
        this.assembler = code.assembler;
        this.arithmetic = new VectorArithmetic(code);
        this.layout = layout;
        this.indexes = code.newSlot();
        for (Node array : stage.arrays().keySet()) {
            int place = addresses.size();
            Operand argument = place < ARGUMENTS.length
                    ? new Register(ARGUMENTS[place])
                    : new Memory(RSP, (1 + place - ARGUMENTS.length) * Long.BYTES);
            Memory slot = code.newSlot();
            addresses.put(array, slot);
            code.scalar(() -> {
                assembler.general(General.LOAD, RAX, argument);
                assembler.general(General.STORE, RAX, slot);
            });
        }
        stage.where(node -> node.is(Operation.LOAD_NEXT) || node.is(Operation.STORE_NEXT))
                .forEach(this::saveFirstAddress);
        stage.where(Node::isStore).forEach(this::keepInRegister);
        if (!registers.isEmpty()) {
            stage.where(node -> node.is(Operation.LOAD_NEXT)).forEach(this::keepInRegister);
        }
    }

    private void keepInRegister(Node access) {
        if (registers.size() == SPARE.length || registers.containsKey(placeOf(access))) {
            return;
        }
        int register = SPARE[registers.size()];
        Memory slot = code.newSlot();
        registers.put(placeOf(access), register);
        saved.put(register, slot);
        code.scalar(() -> {
            assembler.general(General.STORE, register, slot);
            assembler.general(General.LOAD, register, Objects.requireNonNull(addresses.get(access)));
        });
    }

    private static List<Node> placeOf(Node access) {
        return access.operands().subList(0, 2);
    }

    /** Writes code that restores the caller's registers, and returns. */
    void leave() {
        saved.forEach((register, slot) -> assembler.general(General.LOAD, register, slot));
        assembler.leave();
    }

    private void saveFirstAddress(Node access) {
        Memory slot = code.newSlot();
        addresses.put(access, slot);
        code.scalar(() -> {
            loadAddress(access);
            assembler.general(General.LOAD, RCX, Routine.word(layout.parameter(access.operand(1))));
            assembler.general(General.LEA, RAX, new Memory(RAX, 0).indexed(RCX, bytesOf(access)));
            assembler.general(General.STORE, RAX, slot);
        });
    }

    /** Loads a whole vector, {@code ahead} iterations past the current one. */
    Vector loadNext(Node load, int ahead) {
        Opcode opcode = switch (load.elementType().getSort()) {
            case Type.BYTE -> VPMOVSXBQ;
            case Type.SHORT -> VPMOVSXWQ;
            case Type.CHAR -> VPMOVZXWQ;
            case Type.INT -> VPMOVSXDQ;
            case Type.FLOAT -> VCVTPS2PD;
            default -> VMOVUPD_LOAD;
        };
        return code.compute(
                Form.REGISTERS, List.of(), at -> assembler.vector(opcode, at.result(), 0, next(load, ahead)));
    }

    /** Loads the lanes of a last vector that are in the mask. */
    Vector loadLast(Node load, Vector laneNumbers, Vector mask) {
        if (bytesOf(load) < Long.BYTES) {
            return gather(
                    load,
                    code.binary(VPAND, mask, laneNumbers),
                    () -> assembler.general(General.LEA, RAX, next(load, 0)));
        }
        return code.compute(Form.REGISTERS, List.of(mask), at -> {
            if (code.width == Width.AVX512) {
                code.toMaskRegister(at.register(0));
                assembler.evex(VMOVUPD_LOAD, code.width.bytes(), Masking.ZERO, at.result(), 0, next(load, 0));
            } else {
                assembler.vector(VMASKMOVPD_LOAD, at.result(), at.register(0), next(load, 0));
            }
        });
    }

    /** An index that is out of bounds becomes -1, here and in the next method. */
    Vector load(Node load, Vector index, Vector length) {
        return gather(load, code.binary(VPOR, index, arithmetic.isOutOfBounds(index, length)), () -> loadAddress(load));
    }

    /** Loads one element for all lanes, which have the same index. */
    Vector loadUniform(Node load, Vector index) {
        return widen(load, code.compute(Form.REGISTERS, List.of(index), at -> {
            assembler.moveFirstLane(RCX, at.register(0));
            assembler.general(General.XOR, RAX, RAX);
            assembler.immediate(General.SUB, new Register(RAX), 1);
            assembler.general(General.CMP, RCX, Routine.word(layout.parameter(load.operand(2))));
            assembler.general(General.CMOVAE, RCX, RAX);
            loadAddress(load);
            code.move(at.result(), endingWithElement(load));
        }));
    }

    /** @param mask the lanes to store, or null for all */
    void storeNext(Node store, int ahead, Vector value, @Nullable Vector mask) {
        boolean isNarrow = bytesOf(store) < Long.BYTES;
        Vector elements = switch (store.elementType().getSort()) {
            case Type.INT -> arithmetic.pack(value, 0);
            case Type.FLOAT -> code.unary(VCVTPD2PS, value);
            default -> value;
        };
        int bytes = bytesOf(store) * code.width.lanes();
        Opcode plain = isNarrow ? VMOVUPS_STORE : VMOVUPD_STORE;
        if (code.width == Width.AVX512) {
            code.effect(mask == null ? List.of(elements) : List.of(elements, mask), at -> {
                if (mask != null) {
                    code.toMaskRegister(at.register(1));
                }
                assembler.evex(
                        plain,
                        bytes,
                        mask == null ? Masking.NONE : Masking.KEEP,
                        at.register(0),
                        0,
                        next(store, ahead));
            });
        } else if (mask == null) {
            code.effect(List.of(elements), at -> assembler.vex(plain, bytes, at.register(0), 0, next(store, ahead)));
        } else {
            Opcode masked = isNarrow ? VMASKMOVPS_STORE : VMASKMOVPD_STORE;
            code.effect(
                    List.of(elements, isNarrow ? arithmetic.pack(mask, 0) : mask),
                    at -> assembler.vex(masked, bytes, at.register(0), at.register(1), next(store, ahead)));
        }
    }

    /**
     * Loads each lane by itself, which is faster than the instruction for gathering.
     *
     * @param base writes code that puts the address of element 0 into RAX
     */
    private Vector gather(Node load, Vector index, Runnable base) {
        return widen(load, code.compute(Form.REGISTERS, List.of(index), at -> {
            assembler.vector(VMOVUPD_STORE, at.register(0), 0, indexes);
            base.run();
            int last = code.width.lanes() - 1;
            for (int lane = last; lane >= 0; lane--) {
                assembler.general(General.LOAD, RCX, new Memory(indexes.base(), indexes.offset() + lane * Long.BYTES));
                if (lane == last) {
                    code.move(at.result(), endingWithElement(load));
                } else if (code.width == Width.AVX512) {
                    // This moves the lanes up by one.
                    assembler.vector(VALIGNQ, at.result(), at.result(), endingWithElement(load));
                    assembler.bytes(last);
                } else {
                    code.move(code.scratch(), endingWithElement(load));
                    assembler.vector(VPBLENDD, at.result(), at.result(), new Register(code.scratch()));
                    assembler.bytes(0b11 << (2 * lane));
                }
            }
        }));
    }

    /** {@return the elements that are at the top of the lanes} */
    private Vector widen(Node load, Vector words) {
        int below = Long.SIZE - Byte.SIZE * bytesOf(load);
        return switch (load.elementType().getSort()) {
            case Type.LONG, Type.DOUBLE -> words;
            case Type.FLOAT -> arithmetic.fromFloats(arithmetic.pack(words, 1));
            case Type.CHAR -> arithmetic.shift(Operation.SHIFT_RIGHT_UNSIGNED, words, below);
            default -> arithmetic.shift(Operation.SHIFT_RIGHT, words, below);
        };
    }

    /** Writes code that finds the address of a contiguous access. */
    Memory next(Node access, int ahead) {
        int base = registers.getOrDefault(placeOf(access), RAX);
        if (base == RAX) {
            assembler.general(General.LOAD, RAX, Objects.requireNonNull(addresses.get(access)));
        }
        return new Memory(base, ahead * bytesOf(access)).indexed(VectorLoop.ITERATION, bytesOf(access));
    }

    private void loadAddress(Node access) {
        assembler.general(General.LOAD, RAX, Objects.requireNonNull(addresses.get(access.operand(0))));
    }

    /** The array is in RAX, and the index in RCX. */
    private static Memory endingWithElement(Node load) {
        return new Memory(RAX, bytesOf(load) - Long.BYTES)
                .indexed(RCX, bytesOf(load))
                .broadcast();
    }

    private static int bytesOf(Node access) {
        return switch (access.elementType().getSort()) {
            case Type.BYTE -> Byte.BYTES;
            case Type.SHORT, Type.CHAR -> Short.BYTES;
            case Type.INT, Type.FLOAT -> Integer.BYTES;
            default -> Long.BYTES;
        };
    }
}
