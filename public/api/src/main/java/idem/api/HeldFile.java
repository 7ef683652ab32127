package idem.api;

/** A file in memory. */
record HeldFile(String name, byte[] content) implements InputFile {
    @Override
    public long size() {
        return content.length;
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
        FileBounds.require(this, position, into, offset, length);
        System.arraycopy(content, (int) position, into, offset, length);
    }

    @Override
    public InputFile range(long position, long length) {
        FileBounds.require(this, position, length);
        return new HeldFile(name, read(position, (int) length));
    }
}
