package idem.engine.run;

import static java.nio.charset.StandardCharsets.UTF_8;

import idem.engine.ports.BlobRef;
import idem.engine.ports.PackedResult;
import idem.engine.wire.ByteSink;
import idem.engine.wire.ByteSource;
import idem.engine.wire.MalformedException;
import idem.verifier.stored.Tag;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/**
 * Some results that follow each other in a {@link ResultList}, in the form in which they are held, sent and stored. One that is in a
 * pack takes about 40 bytes. Numbers are varints, and bytes follow their length.
 *
 * <pre>
 * entry    how many bytes its name shares with the one before | the rest of the name | kind | what the kind has
 * kind 0   it is in the same pack as the one before:   gap after that one (signed) | size | hash
 * kind 1   it is in the pack that is the next blob:    offset (signed) | size | hash
 * kind 2   it is the next blob
 * kind N   it is the next N - 1 blobs:                 their joined hash, as text
 * </pre>
 *
 * @param blobs those that hold the results' bytes, in the order in which the entries take them
 */
@SuppressWarnings("ArrayRecordComponent") // Nothing changes the array, and equals compares its bytes.
public record ResultPage(
        @Tag(1) int size,
        @Tag(2) List<BlobRef> blobs,
        @Tag(3) byte[] entries) {
    /** Finding a result takes a walk through its page. Stored pages are of this size, so it never changes. */
    static final int RESULTS = 128;

    private static final int SAME_PACK = 0;
    private static final int NEXT_PACK = 1;
    private static final int ONE_BLOB = 2;
    private static final int HASH_BYTES = 32;

    static ResultPage of(List<SavedResult> results) {
        List<BlobRef> blobs = new ArrayList<>();
        var out = new ByteSink();
        byte[] lastName = {};
        int packEnd = -1;
        for (SavedResult result : results) {
            byte[] name = result.name().getBytes(UTF_8);
            int mismatch = Arrays.mismatch(lastName, name);
            int shared = mismatch < 0 ? name.length : mismatch;
            out.putUnsigned(shared);
            out.putBytes(Arrays.copyOfRange(name, shared, name.length));
            lastName = name;
            SavedResult.Slice slice = result.slice();
            if (slice == null) {
                blobs.addAll(result.chunks());
                out.putUnsigned(ONE_BLOB + (long) result.laterChunks().size());
                if (!result.laterChunks().isEmpty()) {
                    out.putBytes(result.sha256().getBytes(UTF_8));
                }
                packEnd = -1;
                continue;
            }
            boolean isSamePack = packEnd >= 0 && blobs.getLast().equals(result.firstChunk());
            if (!isSamePack) {
                blobs.add(result.firstChunk());
            }
            out.putUnsigned(isSamePack ? SAME_PACK : NEXT_PACK);
            out.putSigned(slice.offset() - (isSamePack ? packEnd : 0));
            out.putUnsigned(slice.size());
            out.putBytes(HexFormat.of().parseHex(result.sha256()));
            packEnd = slice.offset() + slice.size();
        }
        return new ResultPage(results.size(), List.copyOf(blobs), out.toArray());
    }

    SavedResult get(int place) {
        var reader = new Reader();
        for (int left = Objects.checkIndex(place, size); left >= 0; left--) {
            reader.advance();
        }
        return reader.result();
    }

    List<SavedResult> results() {
        var reader = new Reader();
        List<SavedResult> results = new ArrayList<>(size);
        while (results.size() < size) {
            reader.advance();
            results.add(reader.result());
        }
        return results;
    }

    ResultPage withBlobs(UnaryOperator<BlobRef> change) {
        List<BlobRef> changed = blobs.stream().map(change).toList();
        return changed.equals(blobs) ? this : new ResultPage(size, changed, entries);
    }

    /** Throws {@link MalformedException} unless every entry can be read. */
    void check() {
        var reader = new Reader();
        for (int left = size; left > 0; left--) {
            reader.advance();
        }
        if (reader.in.position() != entries.length
                || reader.blobsTaken != blobs.size()
                || blobs.stream().anyMatch(Objects::isNull)) {
            throw new MalformedException("a page of results does not end with its last entry");
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof ResultPage page
                && size == page.size
                && Arrays.equals(entries, page.entries)
                && blobs.equals(page.blobs);
    }

    @Override
    public int hashCode() {
        return Objects.hash(size, blobs, Arrays.hashCode(entries));
    }

    /** Walks through the entries, and makes a result only of one that is asked for. */
    private final class Reader {
        private final ByteSource in = new ByteSource(entries);
        private byte[] name = new byte[64];
        private int nameLength;
        private int hashStart;
        private int hashLength;
        private int kind = ONE_BLOB;
        private int blobsTaken;
        private int offset;
        private int length;

        void advance() {
            int shared = in.below(nameLength + 1);
            int rest = skipBytes();
            nameLength = shared + rest;
            name = nameLength <= name.length ? name : Arrays.copyOf(name, 2 * nameLength);
            System.arraycopy(entries, in.position() - rest, name, shared, rest);
            boolean followsPacked = kind < ONE_BLOB;
            // No kind may take more blobs than are left.
            kind = in.below(blobs.size() - blobsTaken + ONE_BLOB);
            if (kind >= ONE_BLOB) {
                blobsTaken += kind - 1;
                if (kind > ONE_BLOB) {
                    skipHash();
                }
                return;
            }
            blobsTaken += kind;
            long start = in.signed() + (kind == SAME_PACK ? offset + length : 0);
            length = in.below(PackedResult.MOST_PACK_BYTES + 1);
            skipHash();
            if ((kind == SAME_PACK && !followsPacked)
                    || blobsTaken > blobs.size()
                    || start < 0
                    || start > PackedResult.MOST_PACK_BYTES
                    || hashLength != HASH_BYTES) {
                throw new MalformedException("a result lies in no pack");
            }
            offset = (int) start;
        }

        private void skipHash() {
            hashLength = skipBytes();
            hashStart = in.position() - hashLength;
        }

        /** Moves past some bytes, and returns how many they are. */
        private int skipBytes() {
            int count = in.below(entries.length - in.position());
            in.seek(in.position() + count);
            if (in.position() > entries.length) {
                throw new MalformedException("a page of results is cut short");
            }
            return count;
        }

        SavedResult result() {
            String text = new String(name, 0, nameLength, UTF_8);
            if (kind < ONE_BLOB) {
                var packed = new PackedResult(
                        text, HexFormat.of().formatHex(entries, hashStart, hashStart + hashLength), offset, length);
                return SavedResult.of(packed, blobs.get(blobsTaken - 1));
            }
            return kind == ONE_BLOB
                    ? new SavedResult(text, blobs.get(blobsTaken - 1))
                    : SavedResult.of(
                            text,
                            new String(entries, hashStart, hashLength, UTF_8),
                            blobs.subList(blobsTaken - (kind - 1), blobsTaken));
        }
    }
}
