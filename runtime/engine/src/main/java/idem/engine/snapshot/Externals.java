package idem.engine.snapshot;

/** The objects in a graph that belong to the engine and are written by name: references, futures, publishers and shared values. */
public interface Externals {
    /** Says whether instances of exactly {@code type} are external. An image asks once for each class. */
    boolean isExternal(Class<?> type);

    /** Writes an external, perhaps more than once for a graph that holds it. It may write anything but another graph. */
    void write(Object external, ImageWriter out);

    /** Reads what {@link #write} wrote. */
    Object read(ImageReader in);

    /**
     * Says whether other graphs may hold this very object, which then never changes, and is written as an external whatever its
     * class. The answer for an object never changes, and is no if it has yet to be asked for its identity hash.
     */
    default boolean isShared(Object object) {
        return false;
    }

    /** Estimates the memory that an external or shared object keeps alive now, if that may be much. Of any other it is zero. */
    default long heldBytes(Object object) {
        return 0;
    }
}
