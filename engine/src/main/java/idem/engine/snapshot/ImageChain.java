package idem.engine.snapshot;

import java.util.ArrayList;
import java.util.List;

/** An immutable index of the chunks in the blobs that an image needs, which a new image need not store again. */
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

    /** Forgets what one blob holds, counting from the oldest, so that the next image stores anew what it needs of it. */
    public ImageChain without(int position) {
        return with(position, oldestFirst.get(position).emptied());
    }

    /** Notes that one blob is stored with other bytes, which keeping it would keep too, in {@code bytes} altogether. */
    public ImageChain storedIn(int position, int bytes) {
        return with(position, oldestFirst.get(position).storedIn(bytes));
    }

    /** Returns the blob of an age: 1 is the newest. */
    BlobIndex aged(int age) {
        return oldestFirst.get(length() - age);
    }

    List<BlobIndex> oldestFirst() {
        return oldestFirst;
    }

    private ImageChain with(int position, BlobIndex blob) {
        List<BlobIndex> blobs = new ArrayList<>(oldestFirst);
        blobs.set(position, blob);
        return new ImageChain(blobs);
    }
}
