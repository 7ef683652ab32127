package idem.engine.snapshot;

import java.util.ArrayList;
import java.util.List;

/**
 * A finished image. To read it takes the blobs of the previous chain that it has kept, and then its own.
 *
 * @param apart blobs of chunks that are stored again, if they are enough for that, and of those that overflow the last blob
 * @param blob the new chunks and the manifest
 * @param kept a bit for each blob of the previous chain that this image refers to; the lowest is the oldest
 * @param chain what the next image may build on, once this one is stored
 * @param heapBytes a generous guess at the memory that it takes once it is read, zeros and repeats included
 * @param waitingBytes the part of that which is for queued requests and tasks
 */
public record Image(List<byte[]> apart, byte[] blob, int kept, ImageChain chain, long heapBytes, long waitingBytes) {
    /** Counts the bytes that must be stored. */
    public long newBytes() {
        return blob.length + apart.stream().mapToLong(other -> other.length).sum();
    }

    /** Picks the {@code kept} ones from a list that has an element for each blob of the previous chain. */
    public static <T> List<T> select(List<T> oldestFirst, int kept) {
        List<T> selected = new ArrayList<>();
        for (int rest = kept; rest != 0; rest &= rest - 1) {
            selected.add(oldestFirst.get(Integer.numberOfTrailingZeros(rest)));
        }
        return selected;
    }
}
