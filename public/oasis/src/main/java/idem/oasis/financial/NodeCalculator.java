package idem.oasis.financial;

/** Applies one node's terms to the sum of its inputs, and shares the result back among them. */
interface NodeCalculator {
    /** Prepares for the losses that have just been loaded. */
    void reset();

    /** Works on some columns of the struck inputs that are in {@code members} from {@code start} up to {@code end}. */
    void apply(Level level, int node, int[] members, int start, int end, int columns);
}
