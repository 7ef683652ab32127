package idem.verifier.vectorizer.trace;

import idem.verifier.vectorizer.ir.Node;
import idem.verifier.vectorizer.ir.NotVectorizable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.analysis.Value;

/** What the tracer knows of a variable or an operand. */
sealed interface Symbol extends Value {
    /** A value that the kernel computes, with the type that the program gives it. */
    record Computed(Type type, Node node) implements Symbol {
        public Computed {
            type = type.getSort() < Type.INT ? Type.INT_TYPE : type;
        }
    }

    /** An object that the iteration makes and that does not outlive it, so the kernel has only its fields. */
    record Temporary(Type type, int serial) implements Symbol {}

    /** The {@code Class} of a type. */
    record ClassLiteral(Type named) implements Symbol {}

    /**
     * The result of comparing two longs, floats or doubles, which only a jump can use.
     *
     * @param unordered what it is if either is NaN
     */
    record Comparison(Node left, Node right, int unordered) implements Symbol {}

    /** What no kernel can use: an unset variable, or one that holds different objects on different paths. */
    enum Unknown implements Symbol {
        VALUE
    }

    default Type type() {
        return Type.getType(Object.class);
    }

    default Node node() {
        throw new NotVectorizable("it keeps a new object, or chooses between objects");
    }

    @Override
    default int getSize() {
        return type().getSize();
    }
}
