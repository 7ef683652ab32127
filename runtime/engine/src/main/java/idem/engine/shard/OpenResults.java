package idem.engine.shard;

import idem.engine.ports.ChunkedBlob;
import idem.engine.serving.Services;
import idem.engine.snapshot.ImageReader;
import idem.engine.snapshot.ImageWriter;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Cuts what a shard's objects append into chunks, until they publish it. A result is known by the hash of all its bytes, so a replay
 * may cut it elsewhere.
 */
final class OpenResults {
    /** Up to this size, what is published at once stays one blob, which is saved by one entry of the log. */
    private static final int MOST_WHOLE_BYTES = 4 * ChunkedBlob.CHUNK_BYTES;

    /** Beyond this much in all, the longer tails are cut short. That keeps thousands of open results within the heap. */
    private static final int TAIL_BYTES_PER_QUEUE_BYTE = 8;

    /** Tapes get less, since every shard of a node has them. */
    private static final int TAPES_DIVISOR = 5;

    private final ChunkUploader uploader;
    private final int chunkBytes;
    private final long mostTailBytes;
    private final SortedMap<String, Open> byName = new TreeMap<>();
    private long tailBytes;

    private static final class Open {
        final long object;
        final RunningSha256 sha256;
        final List<ResultChunk> chunks;

        /** What follows the chunks. */
        ByteArrayOutputStream tail = new ByteArrayOutputStream();

        Open(long object, RunningSha256 sha256, List<ResultChunk> chunks) {
            this.object = object;
            this.sha256 = sha256;
            this.chunks = chunks;
        }
    }

    OpenResults(ChunkUploader uploader, Tuning tuning) {
        this.uploader = uploader;
        chunkBytes = tuning.chunkBytes();
        mostTailBytes = TAIL_BYTES_PER_QUEUE_BYTE * tuning.queueBytes();
    }

    void append(long object, String name, byte[] piece) {
        Open open = open(object, name);
        open.sha256.add(piece);
        fill(name, open, piece);
        long mostBytes = object == Services.ResultSink.TAPES ? mostTailBytes / TAPES_DIVISOR : mostTailBytes;
        if (tailBytes > mostBytes && open.tail.size() > mostBytes / byName.size()) {
            cut(name, open);
        }
    }

    /** Ends a result, to which nothing need have been appended. */
    ResultContent close(long object, String name, byte[] lastPiece) {
        Open open = open(object, name);
        byName.remove(name);
        open.sha256.add(lastPiece);
        if (open.chunks.isEmpty() && lastPiece.length <= MOST_WHOLE_BYTES - open.tail.size()) {
            tailBytes -= open.tail.size();
            open.chunks.add(new ResultChunk(name, true, joined(open.tail, lastPiece)));
        } else {
            fill(name, open, lastPiece);
            if (open.tail.size() > 0) {
                cut(name, open);
            }
        }
        return new ResultContent(open.sha256.finish(), open.chunks);
    }

    List<String> namesOf(long object) {
        return byName.entrySet().stream()
                .filter(open -> open.getValue().object == object)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns the first name of each object's open results. */
    Map<Long, String> firstByObject() {
        return byName.entrySet().stream()
                .collect(Collectors.toMap(open -> open.getValue().object, Map.Entry::getKey, (first, _) -> first));
    }

    void write(ImageWriter out) {
        out.writeInt(byName.size());
        byName.forEach((name, open) -> {
            out.writeString(name);
            out.writeLong(open.object);
            open.sha256.write(out);
            ChunkUploader.writeChunks(open.chunks, out);
            out.writeBytes(open.tail.toByteArray());
        });
    }

    void read(ImageReader in) {
        for (int left = in.readInt(); left > 0; left--) {
            String name = in.readString();
            var open = new Open(in.readLong(), RunningSha256.read(in), uploader.readChunks(name, in));
            byName.put(name, open);
            fill(name, open, in.readBytes());
        }
    }

    private Open open(long object, String name) {
        return byName.computeIfAbsent(name, _ -> new Open(object, new RunningSha256(), new ArrayList<>(1)));
    }

    private void fill(String name, Open open, byte[] piece) {
        for (int done = 0; done < piece.length; ) {
            int length = Math.min(piece.length - done, chunkBytes - open.tail.size());
            open.tail.write(piece, done, length);
            tailBytes += length;
            done += length;
            if (open.tail.size() == chunkBytes) {
                cut(name, open);
            }
        }
    }

    private void cut(String name, Open open) {
        var chunk = new ResultChunk(name, false, open.tail.toByteArray());
        open.chunks.add(chunk);
        uploader.add(chunk);
        tailBytes -= open.tail.size();
        open.tail = new ByteArrayOutputStream();
    }

    private static byte[] joined(ByteArrayOutputStream start, byte[] end) {
        if (start.size() == 0) {
            return end;
        }
        start.writeBytes(end);
        return start.toByteArray();
    }
}
