package idem.verifier.vectorizer.x86;

import static idem.verifier.vectorizer.x86.Vector.NO_REGISTER;

import idem.verifier.vectorizer.x86.Instruction.Form;
import idem.verifier.vectorizer.x86.Operand.Memory;
import idem.verifier.vectorizer.x86.Operand.Register;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Gives registers to vectors from one label to the next, and encodes the instructions. It evicts the vector that is needed last. */
final class RegisterAllocator {
    private final Routine routine;
    private final @Nullable Vector[] registers;
    private final Deque<Memory> freeSlots = new ArrayDeque<>();
    private int nextLabel;

    RegisterAllocator(Routine routine, int registers) {
        this.routine = routine;
        this.registers = new Vector[registers];
    }

    void encode(List<Instruction> instructions) {
        for (int at = instructions.size() - 1; at >= 0; at--) {
            for (Vector input : isDead(instructions.get(at))
                    ? List.<Vector>of()
                    : instructions.get(at).inputs()) {
                input.uses.push(at);
            }
        }
        for (int at = 0; at < instructions.size(); at++) {
            while (nextLabel <= at
                    || (nextLabel < instructions.size()
                            && instructions.get(nextLabel).form() != Form.LABEL)) {
                nextLabel++;
            }
            if (!isDead(instructions.get(at))) {
                encode(instructions.get(at));
            }
        }
    }

    private static boolean isDead(Instruction instruction) {
        return instruction.result() != null && instruction.result().uses.isEmpty();
    }

    private void encode(Instruction instruction) {
        List<Vector> inputs = instruction.inputs();
        inputs.forEach(input -> input.uses.pop());
        List<Operand> operands = new ArrayList<>();
        for (Vector input : inputs) {
            boolean mayBeMemory = instruction.form() != Form.REGISTERS && operands.size() == inputs.size() - 1;
            operands.add(locate(input, mayBeMemory, inputs));
        }
        Vector result = instruction.result();
        int target = result == null ? NO_REGISTER : targetOf(instruction);
        instruction.encoder().accept(new Instruction.Assigned(target, operands));
        for (Vector input : inputs) {
            if (nextUse(input) > nextLabel) {
                release(input);
            }
        }
        if (result != null) {
            occupy(target, result);
            if (result.uses.getLast() > nextLabel) {
                // A loop may read it again after what looks like its last use, so it keeps this slot.
                store(result, routine.newSlot());
            }
            if (nextUse(result) > nextLabel) {
                release(result);
            }
        }
    }

    private Operand locate(Vector input, boolean mayBeMemory, List<Vector> needed) {
        if (input.register == NO_REGISTER) {
            Memory home = Objects.requireNonNull(input.home);
            boolean isWorthLoading =
                    nextUse(input) < nextLabel && Arrays.asList(registers).contains(null);
            if (mayBeMemory && !isWorthLoading && (routine.width == Width.AVX512 || !home.isBroadcast())) {
                return home;
            }
            occupy(vacate(needed), input);
            routine.move(input.register, home);
        }
        return new Register(input.register);
    }

    private int targetOf(Instruction instruction) {
        if (instruction.form() != Form.OVERWRITES_FIRST) {
            return vacate(instruction.inputs());
        }
        Vector first = instruction.inputs().getFirst();
        int target = nextUse(first) > nextLabel ? first.register : vacate(instruction.inputs());
        routine.move(target, new Register(first.register));
        return target;
    }

    /** {@return a free register} */
    private int vacate(List<Vector> needed) {
        Vector victim = null;
        for (int register = 0; register < registers.length; register++) {
            Vector occupant = registers[register];
            if (occupant == null) {
                return register;
            } else if (!needed.contains(occupant) && (victim == null || nextUse(occupant) > nextUse(victim))) {
                victim = occupant;
            }
        }
        int register = Objects.requireNonNull(victim).register;
        if (victim.home == null) {
            store(victim, freeSlots.isEmpty() ? routine.newSlot() : freeSlots.pop());
            victim.isSpilled = true;
        }
        release(victim);
        return register;
    }

    private void store(Vector vector, Memory slot) {
        vector.home = slot;
        routine.assembler.vector(Opcode.VMOVUPD_STORE, vector.register, 0, slot);
    }

    private void occupy(int register, Vector vector) {
        registers[register] = vector;
        vector.register = register;
    }

    private void release(Vector vector) {
        if (vector.register != NO_REGISTER) {
            registers[vector.register] = null;
            vector.register = NO_REGISTER;
        }
        if (vector.isSpilled && vector.uses.isEmpty()) {
            freeSlots.push(Objects.requireNonNull(vector.home));
            vector.isSpilled = false;
        }
    }

    private static int nextUse(Vector vector) {
        return vector.uses.isEmpty() ? Integer.MAX_VALUE : vector.uses.getFirst();
    }
}
