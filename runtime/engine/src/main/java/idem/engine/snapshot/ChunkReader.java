package idem.engine.snapshot;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Checks a chain of blobs, and hands out the newest one's chunks in the order written. */
final class ChunkReader {
    private final List<Blob> newestFirst = new ArrayList<>();
    private final Blob newest;
    private int nextStream;
    private int nextArray;
    private int zerosLeft;
    private long filledBytes;

    ChunkReader(List<byte[]> blobsOldestFirst) {
        if (blobsOldestFirst.isEmpty()) {
            throw ImageException.damaged("it has no blobs");
        }
        newest = new Blob(blobsOldestFirst.getLast());
        newest.verify();
        newestFirst.add(newest);
        int keeps = newest.keptSeals.length;
        if (blobsOldestFirst.size() <= keeps) {
            throw ImageException.damaged("it needs " + (keeps + 1) + " blobs but has " + blobsOldestFirst.size());
        }
        for (int age = 1; age <= keeps; age++) {
            Blob blob = new Blob(blobsOldestFirst.reversed().get(age));
            if (blob.seal() != newest.keptSeals[keeps - age]) {
                throw ImageException.damaged("the blob " + age + " before its last is not the one it was built on");
            }
            blob.verify();
            newestFirst.add(blob);
        }
    }

    ImageChain chain() {
        List<BlobIndex> chain = new ArrayList<>();
        for (Blob blob : newestFirst.reversed()) {
            chain.add(blob.index());
        }
        return new ImageChain(chain);
    }

    /** Arrays may be far larger than their blobs, which leave out zeros and repeats. */
    long sizeBytes() {
        return Math.max(
                filledBytes,
                newestFirst.stream().mapToLong(blob -> blob.bytes.length).sum());
    }

    /** Returns the place of the stream's next chunk. */
    int nextStreamPlace() {
        if (nextStream == newest.streamPlaces.length) {
            throw ImageException.misread("a read goes past its end");
        }
        return newest.streamPlaces[nextStream++];
    }

    Blob holderOf(int place) {
        return newestFirst.get(Blob.ageOf(place));
    }

    /** Returns a copy of the next chunk that is not part of the stream. */
    Sealed nextWhole() {
        int place = nextWholePlace();
        Blob blob = holderOf(place);
        return new Sealed(Arrays.copyOfRange(blob.bytes, blob.start(place), blob.end(place)), blob.name(place));
    }

    /** Does the same for one that holds ints. */
    int[] nextInts() {
        int place = nextWholePlace();
        Blob blob = holderOf(place);
        int[] ints = new int[(blob.end(place) - blob.start(place)) / Integer.BYTES];
        ArrayBytes.copy(blob.bytes, blob.start(place), ints, 0, ArrayBytes.size(ints));
        return ints;
    }

    /** Fills a primitive array that is still all zeros. */
    void fill(Object array, long lengthBytes) {
        filledBytes += lengthBytes;
        for (long done = 0; done < lengthBytes; done += Chunk.ARRAY_BYTES) {
            if (zerosLeft > 0) {
                zerosLeft--;
                continue;
            }
            if (nextArray == newest.arrayPlaces.length) {
                throw ImageException.misread("it has no more large arrays");
            }
            int place = newest.arrayPlaces[nextArray++];
            if (place < 0) {
                zerosLeft = -place - 1;
                continue;
            }
            Blob blob = holderOf(place);
            int length = blob.end(place) - blob.start(place);
            if (length > Math.min(Chunk.ARRAY_BYTES, lengthBytes - done)) {
                throw ImageException.misread("a large array is shorter");
            }
            ArrayBytes.copy(blob.bytes, blob.start(place), array, done, length);
        }
    }

    private int nextWholePlace() {
        if (zerosLeft > 0 || nextArray == newest.arrayPlaces.length || newest.arrayPlaces[nextArray] < 0) {
            throw ImageException.misread("it has no sealed bytes here");
        }
        return newest.arrayPlaces[nextArray++];
    }
}
