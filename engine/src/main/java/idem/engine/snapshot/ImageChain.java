package idem.engine.snapshot;

import java.util.List;

/** An immutable index of the chunks in a run of consecutive blobs, which a new image need not store again. */
public final class ImageChain {
    /** The chain before the first image. */
    public static final ImageChain EMPTY = new ImageChain(List.of());

    private final List<BlobIndex> oldestFirst;

    ImageChain(List<BlobIndex> oldestFirst) {
        this.oldestFirst = List.copyOf(oldestFirst);
    }

    /** Returns the number of blobs. */
    public int length() {
        return oldestFirst.size();
    }

    /** Forgets all but the newest {@code count} blobs, so that the next image stores anew what it needs of the rest. */
    public ImageChain newest(int count) {
        return count >= length() ? this : new ImageChain(oldestFirst.subList(length() - count, length()));
    }

    /** Returns the blob that is {@code age} images older than the next one, from 1. */
    BlobIndex aged(int age) {
        return oldestFirst.get(length() - age);
    }

    List<BlobIndex> oldestFirst() {
        return oldestFirst;
    }
}
