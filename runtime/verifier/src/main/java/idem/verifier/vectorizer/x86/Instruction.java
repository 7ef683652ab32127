package idem.verifier.vectorizer.x86;

import idem.verifier.vectorizer.x86.Operand.Register;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Machine code that waits for its registers. The result never shares one with an input, unless the form says so. */
record Instruction(Form form, @Nullable Vector result, List<Vector> inputs, Consumer<Assigned> encoder) {
    enum Form {
        REGISTERS,
        /** The last input may be in memory. */
        LAST_ANYWHERE,
        /** The same, and the first input is in the result's register. */
        OVERWRITES_FIRST,
        /** A jump may lead here, so nothing stays in a register. */
        LABEL
    }

    /** Where the result and the inputs are. */
    record Assigned(int result, List<Operand> inputs) {
        int register(int input) {
            return ((Register) inputs.get(input)).number();
        }

        Operand last() {
            return inputs.getLast();
        }
    }
}
