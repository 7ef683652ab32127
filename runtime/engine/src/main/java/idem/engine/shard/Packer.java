package idem.engine.shard;

import idem.engine.ports.BlobRef;
import idem.engine.ports.PackedResult;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Gathers small results into one blob, so that they share its syncs, its file and its repair. Which results share a pack depends on
 * timing, so a replay may pack them otherwise. A result is known by its own hash.
 */
final class Packer {
    static final int MOST_RESULTS = 1024;

    /** Beyond this, a blob's fixed cost is small beside that of its bytes. */
    private static final int MOST_RESULT_BYTES = PackedResult.MOST_PACK_BYTES / 8;

    private final List<UnsavedResult> gathered = new ArrayList<>();
    private int gatheredBytes;

    /** Says whether a result is small, and its storing has not begun. */
    static boolean takes(ResultContent content) {
        ResultChunk first = content.chunks().getFirst();
        return content.packed() == null
                && first.isWholeResult()
                && first.isUnsent()
                && first.bytesInMemory() <= MOST_RESULT_BYTES;
    }

    boolean hasRoomFor(UnsavedResult result) {
        return gathered.size() < MOST_RESULTS && gatheredBytes + result.content.bytes() <= PackedResult.MOST_PACK_BYTES;
    }

    void add(UnsavedResult result) {
        gathered.add(result);
        gatheredBytes += result.content.bytes();
    }

    boolean hasOnlyOne() {
        return gathered.size() == 1;
    }

    boolean beginsWith(UnsavedResult result) {
        return !gathered.isEmpty() && gathered.getFirst().equals(result);
    }

    /** Moves what has been gathered into a pack, which it returns, and begins anew. A lone result stays a blob of its own. */
    ResultChunk seal() {
        ResultChunk pack =
                gathered.size() == 1 ? gathered.getFirst().content.chunks().getFirst() : pack();
        gathered.clear();
        gatheredBytes = 0;
        return pack;
    }

    /** A checkpoint has only a result's own bytes, which are packed anew, unless only the store has them. */
    static void write(String name, ResultContent content, ImageWriter out) {
        PackedResult packed = content.packed();
        ResultChunk first = content.chunks().getFirst();
        out.writeString(content.sha256());
        out.writeBoolean(packed != null && !first.isInMemory());
        if (packed == null) {
            ChunkUploader.writeChunks(content.chunks(), out);
        } else if (first.isInMemory()) {
            byte[] own = Arrays.copyOfRange(first.content(), packed.offset(), packed.offset() + packed.size());
            ChunkUploader.writeChunks(List.of(new ResultChunk(name, true, own)), out);
        } else {
            first.write(out);
            out.writeInt(packed.offset());
            out.writeInt(packed.size());
        }
    }

    /** Takes the {@code packs} that earlier results of the checkpoint lie in, and adds to them. */
    static ResultContent read(String name, ImageReader in, ChunkUploader uploader, Map<BlobRef, ResultChunk> packs) {
        String sha256 = in.readString();
        if (!in.readBoolean()) {
            return new ResultContent(sha256, uploader.readChunks(name, in));
        }
        ResultChunk found = ResultChunk.read(name, in);
        return enter(
                new PackedResult(name, sha256, in.readInt(), in.readInt()),
                packs.computeIfAbsent(found.blob(), _ -> found));
    }

    private ResultChunk pack() {
        var bytes = new ByteArrayOutputStream(gatheredBytes);
        gathered.forEach(
                result -> bytes.writeBytes(result.content.chunks().getFirst().content()));
        var pack = new ResultChunk(gathered.getFirst().name, true, bytes.toByteArray());
        int offset = 0;
        for (UnsavedResult result : gathered) {
            int size = result.content.bytes();
            result.content = enter(new PackedResult(result.name, result.content.sha256(), offset, size), pack);
            offset += size;
        }
        return pack;
    }

    private static ResultContent enter(PackedResult result, ResultChunk pack) {
        pack.holds(result);
        return new ResultContent(result.sha256(), List.of(pack), result);
    }
}
