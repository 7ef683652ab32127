package idem.engine.snapshot;

/**
 * The count that starts each reference in a graph. A graph is its root's reference, then the bodies of its objects in
 * the order first met, so neither side recurses.
 *
 * <pre>
 * reference = 0                        null
 *           | 4                        the graph is abandoned, and a {@link PagedGraph} follows this body
 *           | 4(n+2) [count]           the nth static object; the image's first says how many there are
 *           | 4n+1                     the graph's nth object
 *           | 4n+2                     the object n (zigzag-coded) from the one whose body this is
 *           | 4n+3 [class] head        a new object of the image's nth class, which follows the first time
 * class     = 1 if external | 0 name fingerprint
 * head      = a box's or string's value, an ordinal, a name, an external, or an array's length and any primitives
 * body      = the primitive fields and then the references; or a reference array's elements
 * </pre>
 *
 * {@link SmallArrays} and {@link RecentStrings} have the forms of those heads. An object met before goes by the shorter distance, which an insertion elsewhere is less likely to change. A {@code
 * StableMap}'s body starts with references to its nodes and a null. That numbers them in linked order, which is
 * roughly their order in memory; in the order of their buckets, every step would miss the cache.
 */
final class Tag {
    static final int BITS = 2;
    static final int MASK = 3;

    static final int CONSTANT = 0;
    static final int FROM_START = 1;
    static final int FROM_HERE = 2;
    static final int NEW = 3;

    static final int NULL = 0;
    static final int ABANDONED = 1;
    static final int FIRST_STATIC = 2;

    private Tag() {}
}
