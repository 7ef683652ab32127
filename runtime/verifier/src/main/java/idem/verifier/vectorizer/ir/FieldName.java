package idem.verifier.vectorizer.ir;

import org.objectweb.asm.Type;

/** A field, with the internal name of the class that declares it. */
public record FieldName(String owner, String name, Type type) {
    /** In which a {@code Random} keeps its state. */
    public static final FieldName ATOMIC_VALUE =
            new FieldName("java/util/concurrent/atomic/AtomicLong", "value", Type.LONG_TYPE);

    public static FieldName of(Node access) {
        String[] parts = access.symbol().split("\\.", -1);
        return new FieldName(parts[0], parts[1], Type.getType(parts[2]));
    }

    /** The JVM allows no dot in any of the parts. */
    public String symbol() {
        return owner + '.' + name + '.' + type.getDescriptor();
    }
}
