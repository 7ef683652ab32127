package idem.engine.snapshot;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of one image. Numbers are big-endian, except inside chunks.
 *
 * <pre>
 * blob     = chunk bytes | manifest | manifest's length:4 | seal:8 | "IMG2"
 * manifest = count:4 (name:32 length:4)*    this blob's chunks, in order
 *            count:4 (seal:8)*              the earlier blobs that it needs, oldest first
 *            count:4 (place:4)*             the chunks of the stream
 *            count:4 (place:4)*             the chunks of the large arrays, and sealed bytes
 * place    = age:1 number:3                 age 0 is this blob; -n stands for n chunks of zeros
 * </pre>
 *
 * The seal is a hash of the manifest, which holds the hash of everything else.
 */
final class Blob {

    private static final int MAGIC = 0x494D4732;
    private static final int TRAILER_BYTES = 16;
    private static final int ENTRY_BYTES = ChunkName.BYTES + Integer.BYTES;
    private static final int NUMBER_BITS = 24;
    private static final int MAX_BYTES = Integer.MAX_VALUE - 16;

    final byte[] bytes;
    final long[] keptSeals;
    final int[] streamPlaces;
    final int[] arrayPlaces;
    private final long seal;
    private final List<ChunkName> names = new ArrayList<>();
    private final int[] starts;

    /** Reads a blob's manifest, and throws if it is damaged. */
    Blob(byte[] bytes) {
        this.bytes = bytes;
        ByteBuffer in = ByteBuffer.wrap(bytes);
        int trailer = bytes.length - TRAILER_BYTES;
        if (trailer < 0 || in.getInt(trailer + 12) != MAGIC) {
            throw ImageException.damaged("a blob of " + bytes.length + " bytes is cut short, or is no image");
        }
        int manifestBytes = in.getInt(trailer);
        int manifest = trailer - manifestBytes;
        seal = in.getLong(trailer + 4);
        if (manifestBytes < 0 || manifest < 0 || sealOf(bytes, manifest, manifestBytes) != seal) {
            throw ImageException.damaged("the manifest of a blob of " + bytes.length + " bytes fails its checksum");
        }
        starts = new int[in.position(manifest).getInt() + 1];
        for (int i = 1; i < starts.length; i++) {
            names.add(ChunkName.read(in));
            starts[i] = starts[i - 1] + in.getInt();
        }
        if (starts[names.size()] != manifest) {
            throw ImageException.damaged("a blob of " + bytes.length + " bytes has lost or gained some");
        }
        keptSeals = new long[in.getInt()];
        for (int i = 0; i < keptSeals.length; i++) {
            keptSeals[i] = in.getLong();
        }
        streamPlaces = readPlaces(in);
        arrayPlaces = readPlaces(in);
    }

    /** Lays out a blob that holds {@code fresh}. In {@code arrays}, null is a chunk of zeros. */
    static Blob assemble(List<Chunk> fresh, ImageChain kept, List<Chunk> stream, List<@Nullable Chunk> arrays) {
        int[] streamPlaces = placesOf(stream);
        int[] arrayPlaces = placesOf(arrays);
        int manifestBytes =
                ENTRY_BYTES * fresh.size() + 8 * kept.length() + 4 * (4 + streamPlaces.length + arrayPlaces.length);
        long total = (long) manifestBytes + TRAILER_BYTES;
        for (Chunk chunk : fresh) {
            total += chunk.length;
        }
        if (total > MAX_BYTES) {
            throw new ImageException("a checkpoint holds " + total + " new bytes, and the limit is 2 GiB;"
                    + " spread the state over more objects and nodes");
        }
        byte[] bytes = new byte[(int) total];
        int manifest = 0;
        for (Chunk chunk : fresh) {
            chunk.copyTo(bytes, manifest);
            manifest += chunk.length;
        }
        ByteBuffer out = ByteBuffer.wrap(bytes).position(manifest).putInt(fresh.size());
        for (Chunk chunk : fresh) {
            chunk.name.write(out);
            out.putInt(chunk.length);
        }
        out.putInt(kept.length());
        for (BlobIndex blob : kept.oldestFirst()) {
            out.putLong(blob.seal());
        }
        writePlaces(streamPlaces, out);
        writePlaces(arrayPlaces, out);
        out.putInt(manifestBytes)
                .putLong(sealOf(bytes, manifest, manifestBytes))
                .putInt(MAGIC);
        return new Blob(bytes);
    }

    static int ageOf(int place) {
        return place >> NUMBER_BITS;
    }

    int start(int place) {
        return starts[numberOf(place)];
    }

    int end(int place) {
        return starts[numberOf(place) + 1];
    }

    ChunkName name(int place) {
        return names.get(numberOf(place));
    }

    long seal() {
        return seal;
    }

    BlobIndex index() {
        return new BlobIndex(seal, bytes.length, names);
    }

    /** Throws unless every chunk is intact: also those that nothing needs now, since a later image may. */
    void verify() {
        for (int i = 0; i < names.size(); i++) {
            if (!ChunkName.of(bytes, start(i), end(i) - start(i)).equals(names.get(i))) {
                throw ImageException.damaged(
                        "the chunk at byte " + start(i) + " of a blob of " + bytes.length + " fails its checksum");
            }
        }
    }

    private static int numberOf(int place) {
        return place & ((1 << NUMBER_BITS) - 1);
    }

    private static long sealOf(byte[] bytes, int manifest, int manifestBytes) {
        return ChunkName.of(bytes, manifest, manifestBytes).first();
    }

    private static int[] placesOf(List<? extends @Nullable Chunk> chunks) {
        int[] places = new int[chunks.size()];
        int count = 0;
        for (Chunk chunk : chunks) {
            if (chunk != null) {
                places[count++] = chunk.age << NUMBER_BITS | chunk.number;
            } else if (count > 0 && places[count - 1] < 0) {
                places[count - 1]--;
            } else {
                places[count++] = -1;
            }
        }
        return Arrays.copyOf(places, count);
    }

    private static void writePlaces(int[] places, ByteBuffer out) {
        out.putInt(places.length);
        for (int place : places) {
            out.putInt(place);
        }
    }

    private static int[] readPlaces(ByteBuffer in) {
        int[] places = new int[in.getInt()];
        for (int i = 0; i < places.length; i++) {
            places[i] = in.getInt();
        }
        return places;
    }
}
