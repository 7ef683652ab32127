package idem.cluster.upgrade;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Converts a disk's list of runs and results, record by record. Old and new files are framed alike.
 *
 * <pre>
 * | mark (4) | length of the content (4) | CRC-32C of the content (4) | content |   and so on
 * </pre>
 */
final class OldIndex {
    private static final int MARK = 0xF11D_E8A5;
    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    /** These positions stood for doubts about a record's results. */
    private static final long STRANDED = -1;

    private static final long DISPUTED = -2;

    private static final Struct START = Struct.of("IndexUpdate.Position");

    private OldIndex() {}

    static void convert(Path file, Draft draft) throws IOException {
        if (Files.notExists(file)) {
            return;
        }
        byte[] old = Files.readAllBytes(file);
        ByteBuffer in = ByteBuffer.wrap(old);
        var out = new ByteArrayOutputStream();
        long soundBytes = 0;
        for (int at = 0; at + HEADER_BYTES <= old.length; ) {
            int start = at + HEADER_BYTES;
            int length = in.getInt(at + Integer.BYTES);
            if (in.getInt(at) == MARK
                    && length > 0
                    && length <= old.length - start
                    && in.getInt(at + 2 * Integer.BYTES) == Draft.checksum(old, start, length)) {
                append(
                        converted(OldDecoder.decode("IndexUpdate", Arrays.copyOfRange(old, start, start + length))),
                        out);
                soundBytes += HEADER_BYTES + length;
                at = start + length;
            } else {
                at++;
            }
        }
        if (soundBytes < old.length) {
            // A byte that is in no record keeps the index from seeming whole, so the blobs that it named are still
            // spared.
            out.write(0);
            draft.noteDamaged(file);
        }
        draft.put(file, out.toByteArray());
    }

    private static Struct converted(Struct update) {
        long from = update.part("from").number("results");
        Struct listing = OldListings.converted(update.part("listing"));
        if (from == STRANDED) {
            // A client may have been told that these were saved, which is all that it now takes to be confirmed.
            listing = listing.with("confirmed", listing.parts("unconfirmed")).with("unconfirmed", null);
        }
        Struct next = update.with("listing", listing).with("doubt", from == DISPUTED ? "DISPUTED" : null);
        return from < 0 ? next.with("from", START).with("to", START) : next;
    }

    private static void append(Struct update, ByteArrayOutputStream out) {
        byte[] content = Format4.encode(update);
        out.writeBytes(ByteBuffer.allocate(HEADER_BYTES)
                .putInt(MARK)
                .putInt(content.length)
                .putInt(Draft.checksum(content, 0, content.length))
                .array());
        out.writeBytes(content);
    }
}
