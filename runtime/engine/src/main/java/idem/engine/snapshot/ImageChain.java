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

    /**
     * Notes how one blob, counting from the oldest, is stored.
     *
     * @param bytes what keeping it costs, along with anything that was stored with it
     * @param reliable if not, the next image stores anew what it needs of it
     */
    public ImageChain stored(int position, int bytes, boolean reliable) {
        List<BlobIndex> blobs = new ArrayList<>(oldestFirst);
        blobs.set(position, blobs.get(position).stored(bytes, reliable));
        return new ImageChain(blobs);
    }

    /** Returns the blob of an age: 1 is the newest. */
    BlobIndex aged(int age) {
        return oldestFirst.get(length() - age);
    }

    List<BlobIndex> oldestFirst() {
        return oldestFirst;
    }
}
