package idem.engine.wire;

import idem.engine.ports.SharedBytes;
import idem.verifier.stored.Tag;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record, or any record of a sealed interface, as its declared types dictate. No class name is sent, so bytes
 * can only ever build the types that the root declares. A codec is safe to share between threads.
 *
 * <pre>
 * integer, float, double   a zigzag varint of the value, or of its bits
 * boolean, char            a varint of the value
 * enum                     the constant's {@link Tag}, or else its ordinal
 * String, byte[]           length, bytes (UTF-8)
 * SharedBytes              the same; decoding leaves them where they are
 * int[], long[]            length, elements
 * List, Set                size, elements in iteration order; but see {@link Paged}
 * Map, SortedMap           size, then each key and value (a SortedMap is in natural order)
 * sealed interface         the kind's tag, or else its place in {@link #kindsOf}; then the record or enum
 * record without tags      its components in order
 * record with tags         a varint in which bit N is set if field N follows; then those fields, lowest first
 * </pre>
 *
 * An element, key, value or untagged component of reference type starts with a byte: 0 if it is null, and otherwise 1.
 *
 * <p>Messages need no tags, since only builds of one protocol meet. Whatever is stored must have them throughout. A
 * tagged field is left out if it is zero, empty or null, and so a tagged string, array or collection can't be null. A
 * field that the reader does not know is refused rather than skipped, so that no build silently drops a later one's data.
 */
public final class RecordCodec<T> {
    private final Class<T> type;
    private final Shape shape;

    private RecordCodec(Class<T> type) {
        this.type = type;
        this.shape = Shapes.of(type);
    }

    /** {@return the codec for {@code type}} A component of an unsupported type is reported at its record's first use. */
    public static <T> RecordCodec<T> of(Class<T> type) {
        return new RecordCodec<>(type);
    }

    /** {@return the records and enums of a sealed interface, in order of name} */
    public static List<Class<?>> kindsOf(Class<?> sealed) {
        return leavesOf(sealed)
                .distinct()
                .sorted(Comparator.comparing(Class::getName))
                .toList();
    }

    public byte[] encode(T value) {
        ByteSink out = new ByteSink();
        shape.write(value, out, 0);
        return out.toArray();
    }

    /** Writes the same bytes, and never holds many of them. */
    public void encode(T value, OutputStream stream) throws IOException {
        try {
            ByteSink out = new ByteSink(stream);
            shape.write(value, out, 0);
            out.flush();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    /** An encoding that is its {@code head}, and then any {@code rest}. */
    public record Parts(byte[] head, @Nullable SharedBytes rest) {}

    /** As {@link #encode}, but a large array that ends the value is not copied. */
    public Parts encodeInParts(T value) {
        ByteSink out = new ByteSink();
        shape.write(value, out, 0);
        SharedBytes rest = out.takeLastInsertion();
        return new Parts(out.toArray(), rest);
    }

    /**
     * Decodes bytes from anyone, in memory proportional to their length.
     *
     * @throws MalformedException if they aren't exactly one value, or a record's constructor refuses them
     */
    public T decode(byte[] bytes) {
        return decode(new ByteSource(bytes));
    }

    /** Does the same for the next {@code length} bytes of a stream, and never holds many of them. */
    public T decode(InputStream stream, long length) throws IOException {
        try {
            return decode(new ByteSource(stream, length));
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private T decode(ByteSource in) {
        Object value = shape.read(in, 0);
        in.expectEnd();
        return type.cast(value);
    }

    /** Says whether some bytes begin as one {@code kind} of a sealed interface does. It reads no further. */
    public boolean isOfKind(byte[] bytes, Class<? extends T> kind) {
        try {
            return shape.kindIn(new ByteSource(bytes)) == kind;
        } catch (MalformedException _) {
            return false;
        }
    }

    /** {@return the first component of an untagged kind that begins with an int} It decodes no more than that. */
    public int firstIntIn(byte[] bytes) {
        var in = new ByteSource(bytes);
        var _ = shape.kindIn(in);
        return (int) in.signed();
    }

    private static Stream<Class<?>> leavesOf(Class<?> type) {
        return type.isSealed() && !type.isEnum()
                ? Stream.of(type.getPermittedSubclasses()).flatMap(RecordCodec::leavesOf)
                : Stream.of(type);
    }
}
