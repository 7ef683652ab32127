package idem.verifier.vectorizer.x86;

import idem.verifier.vectorizer.x86.Operand.Memory;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A virtual register, which is set once. Its place is the {@link RegisterAllocator}'s. */
final class Vector {
    static final int NO_REGISTER = -1;

    /** Where it can be loaded from. */
    @Nullable
    Memory home;

    /** What every lane holds, if that is a constant. */
    @Nullable
    Long literal;

    /** About how many cycles its instruction takes. */
    int latency = Opcode.LEAST_LATENCY;

    boolean isSpilled;
    int register = NO_REGISTER;

    /** The instructions that have yet to read it. */
    final Deque<Integer> uses = new ArrayDeque<>();

    Vector() {}

    Vector(Memory home) {
        this.home = home;
    }
}
