package idem.api;

/** Checks a read's arguments before any byte is copied, so that a bad one fails alike wherever the bytes are. */
final class FileBounds {
    private FileBounds() {}

    static void require(InputFile file, long position, long length) {
        requireWithin(file.name(), file.size(), position, length);
    }

    static void require(InputFile file, long position, byte[] into, int offset, int length) {
        require(file, position, length);
        requireWithin("the array", into.length, offset, length);
    }

    private static void requireWithin(String what, long size, long position, long length) {
        if (position < 0 || length < 0 || length > size - position) {
            throw new IllegalArgumentException(
                    what + " has " + size + " bytes, so not " + length + " from position " + position + " on");
        }
    }
}
