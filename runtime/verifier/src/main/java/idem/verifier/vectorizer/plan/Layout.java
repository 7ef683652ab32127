package idem.verifier.vectorizer.plan;

import idem.verifier.vectorizer.ir.LoopBody;
import idem.verifier.vectorizer.ir.Node;
import java.util.HashMap;
import java.util.Map;

/**
 * Hands out places in the one {@code long[]} through which a kernel's Java and native code talk.
 *
 * <pre>
 * | fuel | results | parameters and columns, as they are asked for | each vector stage's spills, among those |
 * </pre>
 */
public final class Layout {
    /** The most iterations that a stage runs at a time. */
    public static final int BLOCK = 512;

    /** How much more the inner loops may do, in nodes. Once it is negative, no further vector is begun. */
    public static final int FUEL = 0;

    /** This is about a millisecond. No safepoint can be reached meanwhile, so a collection would wait for it. */
    public static final int FULL_TANK = 1 << 22;

    /** An inner loop that has taken the fuel down to this is abandoned. It may belong to an iteration that never happens. */
    public static final int OVERDRAFT = -(1 << 25);

    public static final int FIRST_RESULT = 1;

    /** The last vector of a block may be written whole, and a recurrence leaves its final value behind the others. */
    private static final int PADDING = 8;

    private final Map<Node, Integer> parameters = new HashMap<>();
    private final Map<Node, Integer> columns = new HashMap<>();
    private int size;

    public Layout(LoopBody body) {
        size = FIRST_RESULT + body.results().size();
    }

    /** {@return the place of an invariant, or of a counter's value as a block begins} */
    public int parameter(Node node) {
        return parameters.computeIfAbsent(node, _ -> reserve(1));
    }

    public int column(Node node) {
        return columns.computeIfAbsent(node, _ -> reserve(BLOCK + PADDING));
    }

    public int reserve(int words) {
        size += words;
        return size - words;
    }

    public int size() {
        return size;
    }
}
