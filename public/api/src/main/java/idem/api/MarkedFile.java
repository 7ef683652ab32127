package idem.api;

/** A file whose decimal mark has been declared. */
record MarkedFile(InputFile file, byte decimalMark) implements InputFile {
    /** {@return the mark that is declared for a file, or {@link NumberStyle#UNKNOWN}} */
    static byte markOf(InputFile file) {
        return file instanceof MarkedFile marked ? marked.decimalMark : NumberStyle.UNKNOWN;
    }

    @Override
    public String name() {
        return file.name();
    }

    @Override
    public long size() {
        return file.size();
    }

    @Override
    public void read(long position, byte[] into, int offset, int length) {
        file.read(position, into, offset, length);
    }

    @Override
    public InputFile range(long position, long length) {
        return new MarkedFile(file.range(position, length), decimalMark);
    }
}
