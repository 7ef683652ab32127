package idem.cluster.ledger;

import idem.cluster.transport.Sha256;
import idem.engine.wire.RecordCodec;
import idem.verifier.stored.Tag;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The pieces of large entries that are not whole yet. They are part of the ledger, so that a snapshot may fall between
 * two. Those of different entries may come mixed, and any may come twice.
 */
public record PartialEntries(@Tag(1) List<Entry.Piece> held) {
    static final PartialEntries NONE = new PartialEntries(List.of());

    /** Every voter holds an entry in memory several times over while it applies it. */
    static final int MOST_WHOLE_BYTES = 64 << 20;

    private static final int PIECE_BYTES = 1 << 20;
    private static final RecordCodec<Entry> ENTRIES = RecordCodec.of(Entry.class);

    public static List<Entry.Piece> cut(Entry entry, long term) throws OversizedEntryException {
        byte[] bytes = ENTRIES.encode(entry);
        if (bytes.length > MOST_WHOLE_BYTES) {
            throw new OversizedEntryException(bytes.length, MOST_WHOLE_BYTES);
        }
        String whole = Sha256.of(bytes);
        int count = Math.ceilDiv(bytes.length, PIECE_BYTES);
        return IntStream.range(0, count)
                .mapToObj(index -> new Entry.Piece(
                        term,
                        whole,
                        index,
                        count,
                        Arrays.copyOfRange(
                                bytes, index * PIECE_BYTES, Math.min(bytes.length, (index + 1) * PIECE_BYTES))))
                .toList();
    }

    /** Also drops what earlier leaders left unfinished. */
    PartialEntries with(Entry.Piece piece) {
        Stream<Entry.Piece> others = held.stream()
                .filter(other -> other.term() == piece.term())
                .filter(other ->
                        other.index() != piece.index() || !other.whole().equals(piece.whole()));
        return new PartialEntries(Stream.concat(others, Stream.of(piece)).toList());
    }

    /** Returns the entry that a piece is part of, if all of it is here. */
    Optional<Entry> wholeOf(Entry.Piece piece) {
        List<Entry.Piece> parts = held.stream()
                .filter(other -> other.whole().equals(piece.whole()))
                .sorted(Comparator.comparingInt(Entry.Piece::index))
                .toList();
        if (parts.size() < piece.count()) {
            return Optional.empty();
        }
        var bytes = new ByteArrayOutputStream();
        parts.forEach(part -> bytes.writeBytes(part.bytes()));
        return Optional.of(ENTRIES.decode(bytes.toByteArray()));
    }

    PartialEntries without(String whole) {
        return new PartialEntries(
                held.stream().filter(piece -> !piece.whole().equals(whole)).toList());
    }
}
