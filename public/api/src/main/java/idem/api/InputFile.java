package idem.api;

import java.io.InputStream;

/**
 * Bytes that can be read at any position. It is a value, so an object can keep it, and send it to another or to a task. A file
 * of the run's {@link Input} holds only its name and its bounds, so that costs the same whatever its size.
 */
public sealed interface InputFile permits HeldFile, MarkedFile, StoredFile {
    /** {@return a file that holds {@code content} itself, which must not change afterwards} */
    static InputFile of(String name, byte[] content) {
        return new HeldFile(name, content);
    }

    /** {@return the name that messages give it} */
    String name();

    /** {@return its length in bytes} */
    long size();

    /**
     * Copies {@code length} bytes, from {@code position} on. A read never comes back short.
     *
     * @throws IllegalArgumentException if any of them is beyond the end of the file or of the array
     */
    void read(long position, byte[] into, int offset, int length);

    /** {@return a new array with what {@link #read(long, byte[], int, int)} would copy} */
    default byte[] read(long position, int length) {
        FileBounds.require(this, position, length);
        byte[] bytes = new byte[length];
        read(position, bytes, 0, length);
        return bytes;
    }

    /**
     * {@return a file of the same name that has only {@code length} bytes, from {@code position} on}
     *
     * @throws IllegalArgumentException if any of them is beyond the end
     */
    InputFile range(long position, long length);

    /**
     * {@return the same file, whose numbers a {@link Table} of CSV reads with this decimal mark and no other}
     *
     * @param mark a point or a comma
     * @throws InvalidInputException if the other one has been declared, as whoever runs the program can do
     */
    default InputFile withDecimalMark(char mark) {
        if (mark != NumberStyle.POINT && mark != NumberStyle.COMMA) {
            throw new IllegalArgumentException("a decimal mark is a point or a comma, not " + mark);
        } else if (MarkedFile.markOf(this) == NumberStyle.UNKNOWN) {
            return new MarkedFile(this, (byte) mark);
        } else if (MarkedFile.markOf(this) != mark) {
            throw new InvalidInputException(
                    name(),
                    "is read with a decimal " + NumberStyle.nameOf((byte) mark)
                            + ", but the other mark is declared for it");
        }
        return this;
    }

    /** {@return a buffered stream of its bytes} Its reads come back short only at the end, and it need not be closed. */
    default InputStream stream() {
        return new FileStream(this);
    }
}
