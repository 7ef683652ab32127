package idem.cluster.store;

import idem.cluster.transport.Sha256;
import idem.engine.ports.SharedBytes;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A blob on its way to the disk. */
record Content(
        RetentionClass retentionClass,
        String sha256,
        byte[] bytes,
        @Nullable ResultLabel label) {
    /** What a slowish disk needs to sync a byte: 25 MB/s. */
    private static final long SYNC_NS_PER_BYTE = 40;

    static Content of(RetentionClass retentionClass, byte[] bytes) {
        return new Content(retentionClass, Sha256.of(bytes), bytes, null);
    }

    static Content ofResult(@Nullable ResultLabel label, byte[] bytes) {
        return new Content(new RetentionClass.Durable(), Sha256.of(bytes), bytes, label);
    }

    static byte[] pieceAt(byte[] bytes, int offset) {
        int length = Math.min(BlobRequest.PIECE_BYTES, bytes.length - offset);
        return length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
    }

    static int checksum(SharedBytes piece) {
        CRC32C crc = new CRC32C();
        crc.update(piece.array(), piece.start(), piece.length());
        return (int) crc.getValue();
    }

    /** Lists the writes of the upload with this random number, whose pieces are cut as they are needed. */
    Iterable<BlobRequest.Write> writes(long upload) {
        return () -> IntStream.range(0, Math.max(1, Math.ceilDiv(bytes.length, BlobRequest.PIECE_BYTES)))
                .mapToObj(piece -> write(upload, piece * BlobRequest.PIECE_BYTES, BlobRequest.PIECE_BYTES))
                .iterator();
    }

    /** Cuts one piece of an upload. An empty blob has one, empty, piece. */
    BlobRequest.Write write(long upload, int offset, int mostBytes) {
        var piece = new SharedBytes(bytes, offset, Math.min(mostBytes, bytes.length - offset), null);
        return new BlobRequest.Write(
                upload,
                retentionClass,
                sha256,
                bytes.length,
                offset,
                checksum(piece),
                offset == 0 ? label : null,
                piece);
    }

    long syncAllowanceNs() {
        return bytes.length * SYNC_NS_PER_BYTE;
    }
}
