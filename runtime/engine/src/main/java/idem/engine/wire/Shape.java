package idem.engine.wire;

import org.jspecify.annotations.Nullable;

/** How the values of one declared type are written. {@code depth} counts the records around the value. */
interface Shape {
    void write(Object value, ByteSink out, int depth);

    Object read(ByteSource in, int depth);

    /** Reads only which kind of a sealed interface comes next. */
    default Class<?> kindIn(ByteSource in) {
        throw new UnsupportedOperationException("only a sealed interface has kinds");
    }

    /** Returns what a stored field reads as when it is left out. */
    default @Nullable Object absent() {
        return null;
    }

    /** Says whether a value equals {@link #absent}, so that it need not be stored. */
    default boolean isAbsent(Object value) {
        return false;
    }

    /** A place that holds a shape's values: a component, an element or a key. Only a primitive one can't be null. */
    record Slot(Shape shape, boolean nullable) {
        void write(@Nullable Object value, ByteSink out, int depth) {
            if (nullable) {
                out.putUnsigned(value == null ? 0 : 1);
            }
            if (value != null) {
                shape.write(value, out, depth);
            }
        }

        @Nullable
        Object read(ByteSource in, int depth) {
            return nullable && in.below(2) == 0 ? null : shape.read(in, depth);
        }
    }
}
