package idem.engine.snapshot;

import idem.verifier.heap.RawFields;
import idem.verifier.heap.StaticObjects;
import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads one image, by the calls that match those that wrote it. */
public final class ImageReader {
    private final StaticObjects statics;
    private final Paging paging;
    private final boolean isFiltered;
    private final ChunkReader chunks;
    private final StreamReader in;
    private final GraphReader graphs;
    private final List<String> symbols = new ArrayList<>();

    /**
     * Opens the image whose blob comes last. Blobs before those that it needs are ignored.
     *
     * @throws ImageException if a blob that it needs is missing or damaged; every byte is checked here
     */
    public ImageReader(StaticObjects statics, List<byte[]> blobsOldestFirst) {
        this(statics, blobsOldestFirst, Paging.on(1));
    }

    /** Does the same, and treats large graphs as {@code paging} says. */
    public ImageReader(StaticObjects statics, List<byte[]> blobsOldestFirst, Paging paging) {
        this(statics, blobsOldestFirst, paging, false);
    }

    private ImageReader(StaticObjects statics, List<byte[]> blobsOldestFirst, Paging paging, boolean isFiltered) {
        this.isFiltered = isFiltered;
        this.paging = paging;
        this.statics = statics;
        chunks = new ChunkReader(blobsOldestFirst);
        in = new StreamReader(chunks);
        graphs = new GraphReader(statics, this, in, isFiltered);
    }

    /** Opens an image that a client has written. Reading it may throw {@link ImageFilter.Rejected}. */
    public static ImageReader fromClient(StaticObjects statics, byte[] blob) {
        return new ImageReader(statics, List.of(blob), Paging.on(1), true);
    }

    /** Returns the chain that this image's writer ended with. */
    public ImageChain chain() {
        return chunks.chain();
    }

    /** Guesses the memory of all that the image holds, once it has been read. */
    public long sizeBytes() {
        return chunks.sizeBytes();
    }

    /** Comes before the reading of something that only a node writes. */
    public void rejectIfFromClient(String what) {
        if (isFiltered) {
            throw new ImageFilter.Rejected(what);
        }
    }

    public int readInt() {
        return (int) in.readNumber();
    }

    public long readLong() {
        return in.readNumber();
    }

    public boolean readBoolean() {
        return in.readCount() != 0;
    }

    public String readString() {
        return in.readString();
    }

    public String readSymbol() {
        int number = in.readLength();
        if (number == symbols.size()) {
            symbols.add(in.readString());
        }
        return symbols.get(number);
    }

    public int[] readInts() {
        int[] values = new int[in.readLength()];
        in.readArray(values, (long) values.length * Integer.BYTES);
        return values;
    }

    public long[] readLongs() {
        long[] values = new long[in.readLength()];
        in.readArray(values, (long) values.length * Long.BYTES);
        return values;
    }

    public byte[] readBytes() {
        byte[] values = new byte[in.readLength()];
        in.readArray(values, values.length);
        return values;
    }

    /** Returns the parts of a {@link SealedInts}, end to end. */
    public int[] readSealedInts() {
        return chunks.nextInts();
    }

    public Sealed readSealed() {
        return chunks.nextWhole();
    }

    /** Returns a way to make an object like the one that was written, in which all is zero or null. */
    public Supplier<Object> readBlank() {
        Class<?> type = ClassNames.find(readSymbol(), statics.loader());
        if (!type.isArray()) {
            return () -> RawFields.allocate(type);
        }
        int length = in.readLength();
        return () -> Array.newInstance(type.componentType(), length);
    }

    public Object readPrimitives() {
        Object array = readBlank().get();
        in.readArray(array, ArrayBytes.size(array));
        return array;
    }

    /**
     * Reads a graph. The program's classes are initialized as they are met. Its only other code that may run is the
     * {@code hashCode} of a key whose hash depends on the JVM.
     */
    public @Nullable Object readGraph(Externals externals) {
        return graphs.read(externals);
    }

    /** Reads a graph that was written with a tracker, and sets up a new {@code tracker} to go on from there. */
    public @Nullable Object readGraph(Externals externals, Tracker tracker) {
        Object root = graphs.read(externals);
        if (!graphs.wasAbandoned()) {
            return root;
        }
        tracker.graph = new PagedGraph(statics, paging);
        return tracker.graph.read(externals, this, in);
    }

    /** Has {@code content} read a {@link Section}. */
    public void readSection(Runnable content) {
        forgetNames();
        content.run();
        forgetNames();
    }

    private void forgetNames() {
        symbols.clear();
        graphs.forgetClasses();
    }
}
