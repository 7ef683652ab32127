package idem.api;

/** Bytes that can be read at any position. It is a value, so it can be sent to an object or a task. */
public sealed interface InputFile permits HeldFile {
    /** {@return a file that holds {@code content} itself, which must not change afterwards} */
    static InputFile of(String name, byte[] content) {
        return new HeldFile(name, content.length, new long[] {0}, new byte[][] {content});
    }

    /** {@return the name that messages give it} */
    String name();

    /** {@return its length in bytes} */
    long size();

    /**
     * Copies {@code length} bytes, from {@code position} on. A read never comes back short.
     *
     * @throws IllegalArgumentException if any of them is beyond the end, or was left out by {@link #only}
     */
    void read(long position, byte[] into, int offset, int length);

    /** {@return the same file without the bytes that {@code split} does not need, which is cheaper to send} */
    InputFile only(Split split);
}
