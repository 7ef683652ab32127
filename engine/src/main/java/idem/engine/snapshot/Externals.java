package idem.engine.snapshot;

/** The objects in a graph that belong to the engine and are written by name: references, futures and publishers. */
public interface Externals {
    /** Says whether instances of exactly {@code type} are external. An image asks once for each class. */
    boolean isExternal(Class<?> type);

    /** Writes an external, once for each graph that holds it. It may write anything but another graph. */
    void write(Object external, ImageWriter out);

    /** Reads what {@link #write} wrote. */
    Object read(ImageReader in);
}
