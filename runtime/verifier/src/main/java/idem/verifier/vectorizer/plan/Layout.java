package idem.verifier.vectorizer.plan;

import idem.verifier.vectorizer.ir.LoopBody;
import idem.verifier.vectorizer.ir.Node;
import java.util.HashMap;
import java.util.Map;

/**
 * Hands out places in the one {@code long[]} through which a kernel's Java and native code talk.
 *
 * <pre>
 * | fuel | first block | spent | replaced | cut | results | parameters and columns, as they are asked for, and spills |
 * </pre>
 */
public final class Layout {
    /** The most iterations that a stage runs at a time. */
    public static final int BLOCK = 512;

    /**
     * What a stage has left of the {@link #FULL_TANK} with which it began a block, in the units of its {@link Meter}. Once that is
     * negative, a stage with inner loops begins no further vector.
     */
    public static final int FUEL = 0;

    /** This is about a millisecond. No safepoint can be reached meanwhile, so a collection would wait for it. */
    public static final int FULL_TANK = 3 << 22;

    /** An inner loop that has taken the fuel down to this is abandoned. It may belong to an iteration that never happens. */
    public static final int OVERDRAFT = -6 * FULL_TANK;

    /** A kernel is told here how many iterations it should begin with. */
    public static final int FIRST_BLOCK = 1;

    /** It reports here all the work that it has spent, and what the program would have spent on the iterations that it took. */
    public static final int SPENT = 2;

    public static final int REPLACED = 3;

    /** This is not zero if a stage has discarded iterations that an earlier one had run. */
    public static final int CUT = 4;

    public static final int FIRST_RESULT = 5;

    /** The last vector of a block may be written whole, and a recurrence leaves its final value behind the others. */
    private static final int PADDING = 8;

    private final Map<Node, Integer> parameters = new HashMap<>();
    private final Map<Node, Integer> columns = new HashMap<>();
    private final Map<Meter, Integer> workColumns = new HashMap<>();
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

    /**
     * {@return the column in which a stage counts the work that it has replaced, if that {@linkplain Meter#varies varies}} Each entry
     * is a running total for one lane, so the entries just before an iteration add up to all the work before it. A scalar stage has one lane.
     */
    public int workColumn(Meter meter) {
        return workColumns.computeIfAbsent(meter, _ -> reserve(PADDING + BLOCK + PADDING) + PADDING);
    }

    public int reserve(int words) {
        size += words;
        return size - words;
    }

    public int size() {
        return size;
    }
}
