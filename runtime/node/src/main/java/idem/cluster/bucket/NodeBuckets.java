package idem.cluster.bucket;

import idem.cluster.transport.DistinctLog;
import idem.cluster.transport.Sha256;
import idem.engine.ports.BlobRef;
import idem.engine.ports.BucketRange;
import idem.engine.ports.ChunkedBlob;
import idem.s3.Bucket;
import idem.s3.BucketException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A node's only way to S3. It reads the places that its environment allows, with the keys that are given there, and loads the SDK only
 * when it first does. It is thread-safe, and blocks.
 */
public final class NodeBuckets {
    private static final String ALLOWED = "IDEM_INPUT_PLACES";

    private final Map<String, String> environment;
    private final List<Place> allowed = new ArrayList<>();
    private final Map<String, Bucket> buckets = new HashMap<>();
    private final Unpacker unpacker = new Unpacker(
            (object, start, length) -> read(placeOf(object), object.tag(), object.version(), start, length));
    private final DistinctLog log = new DistinctLog();

    /** Throws {@link IllegalArgumentException} if the list of places can't be read. */
    public NodeBuckets(Map<String, String> environment) {
        this.environment = environment;
        for (String text : environment.getOrDefault(ALLOWED, "").split(",", -1)) {
            if (!text.isBlank()) {
                allowed.add(Place.folder(text.strip())
                        .orElseThrow(() -> new IllegalArgumentException(ALLOWED + " has '" + text.strip()
                                + "'; write s3://BUCKET/PREFIX, with commas between the places")));
            }
        }
    }

    /** Returns a chunk that has a source, and the right hash. Otherwise it throws {@link UnreadableObjectException}. */
    public byte[] read(BlobRef chunk) {
        objectionToSize(chunk).ifPresent(odd -> {
            throw odd;
        });
        byte[] bytes = new byte[chunk.size()];
        read(chunk, bytes);
        return bytes;
    }

    /** Refuses a chunk for which no array should be made. */
    public static Optional<UnreadableObjectException> objectionToSize(BlobRef chunk) {
        BucketRange source = Objects.requireNonNull(chunk.source());
        return chunk.size() < 0 || chunk.size() > ChunkedBlob.CHUNK_BYTES || source.start() < 0
                ? Optional.of(new UnreadableObjectException(
                        placeOf(source) + " can't have a chunk of " + chunk.size() + " bytes at " + source.start(),
                        false))
                : Optional.empty();
    }

    /** Does as {@link #read(BlobRef)}, into an array of the chunk's size. */
    public void read(BlobRef chunk, byte[] into) {
        BucketRange source = Objects.requireNonNull(chunk.source());
        Place place = placeOf(source);
        try {
            if (source.packedSize() == 0) {
                fill(place, source.tag(), source.version(), source.start(), into);
            } else {
                unpacker.read(source, into);
            }
            if (!Sha256.of(into).equals(chunk.sha256())) {
                throw new IOException(
                        place
                                + " has other bytes than were hashed, under the same ETag; write it again, and submit the run again");
            }
        } catch (IOException e) {
            boolean mayPass = e instanceof BucketException failure && failure.mayPass();
            if (mayPass) {
                log.report("a run is waiting for s3://" + place.bucket()
                        + ", whose server fails or does not answer, or finds the keys expired");
            }
            throw new UnreadableObjectException(String.valueOf(e.getMessage()), mayPass);
        }
    }

    static Place placeOf(BucketRange source) {
        return new Place(source.bucket(), source.key());
    }

    Optional<BucketAnswer.NotAllowed> objectionTo(Place place) {
        return allowed.stream().anyMatch(folder -> folder.contains(place))
                ? Optional.empty()
                : Optional.of(new BucketAnswer.NotAllowed(
                        place + " is not among the places that a node's " + ALLOWED + " allows", !allowed.isEmpty()));
    }

    BucketAnswer.Listed list(Place folder, String token) throws IOException {
        Bucket.Page page = bucketOf(folder).page(folder.key(), token);
        // Consoles make an empty object for each folder.
        return new BucketAnswer.Listed(
                page.entries().stream()
                        .filter(entry -> !entry.key().endsWith("/"))
                        .map(entry -> new BucketRequest.Hash(
                                new Place(folder.bucket(), entry.key()),
                                entry.size(),
                                entry.version(),
                                timeOf(entry, page)))
                        .toList(),
                page.next());
    }

    /** A gateway may give the start of 1970 for a time that it does not know. */
    private static long timeOf(Bucket.Entry entry, Bucket.Page page) {
        long writtenMs = page.writtenMs().getOrDefault(entry.key(), BucketRequest.Hash.NO_TIME);
        return writtenMs == BucketRequest.Hash.ANY_TIME ? BucketRequest.Hash.NO_TIME : writtenMs;
    }

    /** Fails unless the object is still as it was listed. */
    Bucket.Revision revisionOf(BucketRequest.Hash object) throws IOException {
        Place place = object.place();
        if (object.tag().isEmpty()) {
            throw new IOException("the server gives " + place
                    + " no ETag, so nodes can't tell when it changes; take it out of " + ALLOWED);
        }
        return bucketOf(place)
                .revisionOf(new Bucket.Entry(place.key(), object.size(), object.tag()))
                .orElseThrow(() -> new IOException(
                        place + " is not the version that the server listed; try again once it is written"));
    }

    byte[] read(Place place, String tag, String version, long start, int length) throws IOException {
        byte[] bytes = new byte[length];
        fill(place, tag, version, start, bytes);
        return bytes;
    }

    private void fill(Place place, String tag, String version, long start, byte[] into) throws IOException {
        if (!bucketOf(place).readPinned(place.key(), tag, version, start, into)) {
            throw new IOException(place + " has been changed or deleted since it was hashed; submit the run again");
        }
    }

    private synchronized Bucket bucketOf(Place place) throws IOException {
        Optional<BucketAnswer.NotAllowed> objection = objectionTo(place);
        if (objection.isPresent()) {
            throw new IOException(objection.get().why() + "; give every node the same list");
        }
        Bucket bucket = buckets.get(place.bucket());
        if (bucket == null) {
            bucket = new Bucket(place.bucket(), environment);
            buckets.put(place.bucket(), bucket);
        }
        return bucket;
    }
}
