package idem.api;

import idem.api.spi.Activity;

/** The {@code size} bytes from {@code start} on, in a file of the run's input. Whoever runs the program has the bytes. */
record StoredFile(String name, long start, long size) implements InputFile {
    @Override
    public void read(long position, byte[] into, int offset, int length) {
        FileBounds.require(this, position, into, offset, length);
        Activity.current().input().read(name, start + position, into, offset, length);
    }

    @Override
    public InputFile range(long position, long length) {
        FileBounds.require(this, position, length);
        return new StoredFile(name, start + position, length);
    }
}
