package idem.verifier.rewrite;

import org.objectweb.asm.Type;
import org.objectweb.asm.tree.analysis.Value;

/**
 * A value that the {@link KernelTracer} has met.
 *
 * @param number as in {@link idem.verifier.runtime.kernel.Step}, or negative if no capture or step holds it
 * @param type as the program sees it
 * @param isWidened whether this is an int that the kernel holds as a long, as it does all that may differ between lanes
 */
record Symbol(int number, Type type, boolean isWidened) implements Value {
    static final Symbol LANE = new Symbol(-1, Type.INT_TYPE, true);

    /** The lambda, or the object whose method has the loop. */
    static final Symbol THIS = new Symbol(-2, Type.getType(Object.class));

    /** Anything that a kernel can't use. */
    static final Symbol UNSET = new Symbol(-3, Type.getType(Object.class));

    /** What {@link OpaqueOperands} adds. The loops that are written from the steps have their own remedy. */
    static final Symbol INT_ZERO = new Symbol(-4, Type.INT_TYPE);

    static final Symbol LONG_ZERO = new Symbol(-5, Type.LONG_TYPE);

    Symbol(int number, Type type) {
        this(number, type, false);
    }

    boolean is(Type other) {
        return type.equals(other) && (number >= 0 || equals(LANE));
    }

    @Override
    public int getSize() {
        return Math.max(1, type.getSize());
    }
}
