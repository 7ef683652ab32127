package idem.verifier.vectorizer.ir;

import static idem.verifier.vectorizer.ir.Kind.BOOLEAN;
import static idem.verifier.vectorizer.ir.Kind.DOUBLE;
import static idem.verifier.vectorizer.ir.Kind.LONG;
import static idem.verifier.vectorizer.ir.Kind.VOID;

import org.jspecify.annotations.Nullable;

/**
 * All that a kernel can do. No operation throws: where Java would, its result is arbitrary, and a {@link #STOP} or a
 * {@link #SELECT} discards it. Otherwise each has Java's result, apart from which NaN it is.
 */
public enum Operation {
    /** The scope of all that may differ between iterations. */
    ITERATION(VOID),
    CONSTANT,
    /** A local variable as the kernel is entered. The value is its slot, and the symbol its descriptor. */
    LOCAL,
    /** (object) A {@link FieldName field} as the kernel is entered. With the iteration too, it is one that has a {@link #STORE_FIELD}, as that iteration begins. */
    FIELD,
    STATIC,
    /** (real value, {@code StaticField}) The running object's own value of a static field. */
    OWN_STATIC,
    /** (array) The symbol is the array's descriptor, here and in loads and stores. */
    LENGTH(LONG),
    /** (array, index, length), and the iteration if the loop stores into the array. */
    LOAD,
    /** (array, index) The index rises by one with each iteration, and a {@link #LIMIT} keeps it in bounds. */
    LOAD_NEXT,
    /** (index, length) */
    OUT_OF_BOUNDS(BOOLEAN),
    SAME(BOOLEAN),
    /** (object) The symbol is a class's internal name. */
    INSTANCE_OF(BOOLEAN),
    HAS_CLASS(BOOLEAN),

    /** (scope, entered, again) An inner loop that runs while any lane is in it. Its value says which are. */
    LOOP(BOOLEAN),
    /** (scope, entered, count) An inner loop that runs equally often in every lane. Its value is {@code entered}. */
    REPEAT(BOOLEAN),
    /** (scope, first, next) What one iteration passes to the next. In {@link #ITERATION}, the first is its variable. */
    PHI,
    /** (phi) Its value once its loop has ended. */
    RESULT,
    /** (phi, factor, addend, mask) Describes an {@link Induction}'s step, and is never computed. */
    CONGRUENCE,

    ADD,
    SUBTRACT,
    MULTIPLY,
    /** The whole product of two ints. */
    MULTIPLY_INTS,
    DIVIDE,
    DIVIDE_INTS,
    REMAINDER,
    /** (seed, gamma) The symbol is a method of {@code SplittableDraws}. */
    DRAW,
    AND,
    OR,
    XOR,
    NOT,
    /** The count is from 0 to 63, in all three shifts. */
    SHIFT_LEFT,
    SHIFT_RIGHT,
    SHIFT_RIGHT_UNSIGNED,
    NEGATE,
    ABS,
    SQRT,
    FLOOR,
    CEIL,
    RINT,
    MIN,
    MAX,
    FMA,
    LONG_TO_INT,
    LONG_TO_DOUBLE(DOUBLE),
    /** The same for a long whose magnitude is under 2^51. */
    SMALL_TO_DOUBLE(DOUBLE),
    DOUBLE_TO_INT(LONG),
    DOUBLE_TO_LONG(LONG),
    DOUBLE_TO_FLOAT,
    FROM_BITS(DOUBLE),
    TO_BITS(LONG),
    FLOAT_FROM_BITS(DOUBLE),
    FLOAT_TO_BITS(LONG),
    EQUAL(BOOLEAN),
    LESS(BOOLEAN),
    /** Only for doubles. */
    AT_MOST(BOOLEAN),
    /** (condition, if true, if false) */
    SELECT,

    /** (condition) The kernel leaves this iteration, and all after it, to the program's own loop. */
    STOP(VOID),
    /** (value) An invariant for which the program's own loop calls a long function in every iteration. It serves only for estimates. */
    HOISTED(VOID),
    /** (count) The kernel takes at most as many iterations as this says in the first. */
    LIMIT(VOID),
    /** (array, index, value, condition, iteration) Stores take effect in their order, as the iteration ends. */
    STORE(VOID),
    /** The same, with an index like that of {@link #LOAD_NEXT}. */
    STORE_NEXT(VOID),
    /** The same for a field, with an object for the array, and 0 for the index. */
    STORE_FIELD(VOID),
    /** (variable, term, iteration) Adds to a variable that nothing else in the loop reads. */
    SUM(VOID);

    /** Null if it is that of the last operand, or is given with each node. */
    final @Nullable Kind kind;

    Operation() {
        this(null);
    }

    Operation(@Nullable Kind kind) {
        this.kind = kind;
    }
}
