package idem.verifier.suspension;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A place where a frame can be saved, and what it holds there.
 *
 * @param number counts the method's sites from 0
 * @param instruction an index into the original code
 * @param line in the source file, or -1 if the class has no line numbers
 * @param stack bottom first
 * @param locals only the live ones
 * @param counter for a poll that happens only in some turns of its loop
 * @param kernel for the poll of a vectorized loop
 */
record Site(
        int number,
        Kind kind,
        int instruction,
        int line,
        List<Value> stack,
        List<Value> locals,
        Loops.@Nullable Counter counter,
        @Nullable KernelCall kernel) {
    enum Kind {
        /** Stops in front of the instruction, and resumes there without polling again. */
        POLL,
        /** A call that waits, and is made again on resuming. The stack includes its operand. */
        LEAF,
        /** A call to program code, which will have ended on resuming. The stack is what lies below its arguments. */
        CALL
    }
}
