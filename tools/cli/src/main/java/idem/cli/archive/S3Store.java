package idem.cli.archive;

import idem.s3.Bucket;
import idem.s3.BucketException;
import idem.s3.BucketException.Kind;
import idem.verifier.input.FileContent;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The objects under {@code s3://BUCKET/PREFIX}. A write is done once the server has answered with its checksum, or given its bytes back. */
final class S3Store implements ObjectStore {
    private static final Pattern PLACE = Pattern.compile("s3://?([^/]+)/?(.*?)/*");
    private static final Pattern DIGEST = Pattern.compile("\\p{XDigit}{32}(-\\d+)?");
    private static final int MOST_PARTS = 10_000;

    /** The request that makes an object. It returns the object's version if the server has confirmed its bytes. */
    private interface Write {
        Optional<String> send() throws IOException;
    }

    private record Piece(long start, byte[] bytes) {}

    private final Bucket bucket;
    private final String prefix;
    private final boolean overwrites;

    S3Store(String place, Map<String, String> environment) throws IOException {
        this(place, environment, true);
    }

    S3Store(String place, Map<String, String> environment, boolean overwrites) throws IOException {
        this.overwrites = overwrites;
        Matcher parts = PLACE.matcher(place);
        if (!parts.matches()) {
            throw new StoreException(place + " names no bucket; write s3://BUCKET/PREFIX");
        }
        bucket = new Bucket(parts.group(1), environment);
        prefix = parts.group(2).isEmpty() ? "" : parts.group(2) + "/";
    }

    @Override
    public List<Item> list(String folder) throws IOException {
        // Consoles make an empty object for each folder.
        return bucket.list(prefix + folder).stream()
                .filter(entry -> !entry.key().endsWith("/"))
                .map(this::itemOf)
                .toList();
    }

    @Override
    public Optional<Item> find(String key) throws IOException {
        return bucket.find(prefix + key).map(this::itemOf);
    }

    @Override
    public byte[] read(String key, long position, int length) throws IOException {
        return bucket.read(prefix + key, position, length);
    }

    @Override
    public byte[] read(Item listed, long position, int length) throws IOException {
        return bucket.read(new Bucket.Entry(prefix + listed.key(), listed.size(), listed.version()), position, length);
    }

    @Override
    public Item put(String key, FileContent content) throws IOException {
        if (content.size() <= Transfers.PIECE_BYTES) {
            byte[] bytes = content.read(0, (int) content.size());
            return confirm(key, FileContent.of(bytes), () -> bucket.put(prefix + key, bytes, overwrites));
        }
        long partBytes = Math.max(Transfers.PIECE_BYTES, Math.ceilDiv(content.size(), MOST_PARTS));
        try (Bucket.Upload upload = bucket.upload(prefix + key)) {
            List<Bucket.Part> parts = Transfers.map(
                    piecesOf(content, partBytes),
                    piece -> upload.put((int) (piece.start / partBytes) + 1, piece.bytes));
            return confirm(key, content, () -> upload.complete(parts, overwrites));
        }
    }

    /** A gateway to a file system may make its ETags of a file's time and size, and those have another form. */
    @Override
    public boolean showsEveryChangeOf(Item item) {
        return DIGEST.matcher(item.version()).matches();
    }

    @Override
    public void delete(String key) throws IOException {
        bucket.delete(prefix + key);
    }

    @Override
    public String toString() {
        return nameOf("").replaceFirst("/$", "");
    }

    private Item confirm(String key, FileContent content, Write write) throws IOException {
        Optional<String> confirmed;
        try {
            confirmed = write.send();
        } catch (BucketException e) {
            return judge(e, key, content);
        }
        if (confirmed.isPresent()) {
            return new Item(key, content.size(), confirmed.get());
        }
        Optional<Item> stored = find(key);
        if (stored.isPresent() && holds(stored.get(), content)) {
            return stored.get();
        }
        throw new StoreException("the server took " + nameOf(key) + ", but now has "
                + (stored.isEmpty() ? "no such object; try again" : "other bytes there; remove them, and try again"));
    }

    /** If an answer was lost, the server refuses the repeat of what it has done, and may hang up before a long body is through. */
    private Item judge(BucketException failure, String key, FileContent content) throws IOException {
        Optional<Item> stored;
        try {
            stored = failure.kind() == Kind.OTHER ? Optional.empty() : find(key);
        } catch (BucketException e) {
            failure.addSuppressed(e);
            throw failure;
        }
        if (stored.isPresent() && holds(stored.get(), content)) {
            return stored.get();
        }
        throw failure.kind() == Kind.TAKEN || (stored.isPresent() && !overwrites)
                ? new StoreException(
                        "something else has written " + nameOf(key) + "; give each run a prefix of its own")
                : failure;
    }

    private boolean holds(Item stored, FileContent content) throws IOException {
        Transfers.Step<Piece, Boolean> isStored =
                piece -> Arrays.equals(piece.bytes, read(stored.key(), piece.start, piece.bytes.length));
        return stored.size() == content.size()
                && !Transfers.map(piecesOf(content, Transfers.PIECE_BYTES), isStored)
                        .contains(false);
    }

    /** Reads them one by one and in order, as a result's chunks come from the cluster. */
    private static Stream<Piece> piecesOf(FileContent content, long pieceBytes) {
        return Stream.iterate(0L, start -> start < content.size(), start -> start + pieceBytes)
                .map(start ->
                        new Piece(start, content.read(start, (int) Math.min(pieceBytes, content.size() - start))));
    }

    private Item itemOf(Bucket.Entry entry) {
        return new Item(entry.key().substring(prefix.length()), entry.size(), entry.version());
    }

    private String nameOf(String key) {
        return bucket.nameOf(prefix + key);
    }
}
