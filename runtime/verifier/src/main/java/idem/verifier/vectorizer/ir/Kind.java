package idem.verifier.vectorizer.ir;

import org.objectweb.asm.Type;

/** The type of a node. Every lane has 64 bits, so an int is held as the equal long, and a float as the equal double. */
public enum Kind {
    LONG,
    DOUBLE,
    BOOLEAN,
    REFERENCE,
    VOID;

    /** {@return the kind that holds a variable of this type} The JVM's booleans are ints. */
    public static Kind of(Type type) {
        return switch (type.getSort()) {
            case Type.FLOAT, Type.DOUBLE -> DOUBLE;
            case Type.ARRAY, Type.OBJECT -> REFERENCE;
            default -> LONG;
        };
    }
}
