package idem.verifier.suspension;

import java.util.ArrayList;
import java.util.List;
import org.objectweb.asm.Label;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * A local or an operand.
 *
 * @param slot its index among the locals, or on the stack
 * @param verified its type in ASM's notation for frames: a constant such as {@link Opcodes#LONG}, an internal name, or
 *     the label of a {@code new} whose constructor has not run yet
 */
record Value(int slot, Object verified) {
    /** Leaves out unset slots, which include the second halves of longs and doubles. */
    static List<Value> of(List<Object> slots) {
        List<Value> values = new ArrayList<>();
        for (int slot = 0; slot < slots.size(); slot++) {
            if (!Opcodes.TOP.equals(slots.get(slot))) {
                values.add(new Value(slot, slots.get(slot)));
            }
        }
        return values;
    }

    /** {@return int, float, long, double or Object} */
    Type kind() {
        return switch (verified) {
            case Integer tag when tag.equals(Opcodes.INTEGER) -> Type.INT_TYPE;
            case Integer tag when tag.equals(Opcodes.FLOAT) -> Type.FLOAT_TYPE;
            case Integer tag when tag.equals(Opcodes.LONG) -> Type.LONG_TYPE;
            case Integer tag when tag.equals(Opcodes.DOUBLE) -> Type.DOUBLE_TYPE;
            default -> Type.getObjectType(Hierarchy.OBJECT);
        };
    }

    /** {@return whether it is known to be null} So is an object not yet constructed: see {@link Construction}. */
    boolean isNull() {
        return Opcodes.NULL.equals(verified) || verified instanceof Label;
    }
}
