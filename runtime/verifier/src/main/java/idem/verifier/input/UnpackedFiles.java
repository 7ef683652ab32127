package idem.verifier.input;

import idem.api.spi.Gzip;

/** One input's gzip files, unpacked one after another into one {@link SpillFile}. So any number of them take little heap, and one descriptor. It is thread-safe. */
public final class UnpackedFiles {
    private final SpillFile joined = new SpillFile("the unpacked input");

    private record Part(SpillFile joined, long start, long size) implements FileContent {
        @Override
        public void read(long position, byte[] into, int offset, int length) {
            joined.read(start + position, into, offset, length);
        }
    }

    /** Returns what a gzip file holds, and runs {@code onProgress} as that comes. */
    public synchronized FileContent add(String name, FileContent zipped, Runnable onProgress) {
        long start = joined.size();
        joined.rename(name);
        Gzip.unpack(name, zipped.size(), zipped::read, (bytes, offset, length) -> {
            joined.append(bytes, offset, length);
            onProgress.run();
        });
        return new Part(joined, start, joined.size() - start);
    }
}
