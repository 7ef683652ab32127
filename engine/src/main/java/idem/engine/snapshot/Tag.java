package idem.engine.snapshot;

/**
 * The count that starts each reference in a graph. A graph is its root's reference, then the bodies of its objects in
 * the order first met, so neither side recurses.
 *
 * <pre>
 * reference = 0                        null
 *           | 4(n+1) [count]           the nth static object; the image's first says how many there are
 *           | 4n+1                     the graph's nth object
 *           | 4n+2                     the object met n objects ago
 *           | 4n+3 [class] head        a new object of the image's nth class, which follows the first time
 * class     = 1 if external | 0 name fingerprint
 * head      = a box's or string's value, an ordinal, a name, an external, an array's length, and the elements if primitive
 * body      = the primitive fields and then the references; or a reference array's elements
 * </pre>
 *
 * An object met before goes by the shorter distance, which an insertion elsewhere is less likely to change.
 */
final class Tag {
    static final int BITS = 2;
    static final int MASK = 3;

    static final int CONSTANT = 0;
    static final int FROM_START = 1;
    static final int FROM_HERE = 2;
    static final int NEW = 3;

    private Tag() {}
}
