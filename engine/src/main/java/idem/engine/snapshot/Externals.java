package idem.engine.snapshot;

/** The objects in a graph that belong to the engine and are written by name: references, futures and publishers. */
public interface Externals {
    /** Says whether instances of exactly {@code type} are external. An image asks once for each class. */
    boolean isExternal(Class<?> type);

    /** Writes an external, perhaps more than once for a graph that holds it. It may write anything but another graph. */
    void write(Object external, ImageWriter out);

    /** Reads what {@link #write} wrote. */
    Object read(ImageReader in);

    /** Says whether the elements of a large array of primitives can be had from elsewhere, and need not be written. */
    default boolean isBorrowed(Object array) {
        return false;
    }

    /** Writes where they can be had. */
    default void writeBorrowed(Object array, ImageWriter out) {
        throw new InternalError("no array is borrowed");
    }

    /** Reads what {@link #writeBorrowed} wrote, and returns an array whose elements may come later. */
    default Object readBorrowed(Class<?> elementType, int length, ImageReader in) {
        throw new InternalError("no array is borrowed");
    }
}
