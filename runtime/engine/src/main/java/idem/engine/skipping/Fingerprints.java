package idem.engine.skipping;

import idem.engine.wire.Deflation;
import idem.engine.wire.RecordCodec;
import java.util.List;
import java.util.SortedMap;

/**
 * All that each wired object's history depends on, other than what it is sent. Other objects count by their names, since an inserted one
 * shifts the later ids. Only the build that wrote them reads them.
 *
 * @param objects by id
 */
public record Fingerprints(List<Kind> kinds, List<Fingerprint> objects) {
    private static final RecordCodec<Encoded> CODEC = RecordCodec.of(Encoded.class);
    private static final RecordCodec<Wired> OBJECTS = RecordCodec.of(Wired.class);

    /** The objects are nearly all of it, and can be encoded before the input's hashes are known. */
    record Encoded(List<Kind> kinds, byte[] objects) {}

    record Wired(List<Fingerprint> objects) {}

    /**
     * What many objects have in common.
     *
     * @param requests the signatures of its interface's requests, in the order of their numbers
     * @param code a SHA-256 of all the code that it, its tasks and its children may run
     * @param readsIds whether that code asks a {@link idem.api.Sender} for its id, or makes one
     * @param files a SHA-256 of each file that it was handed
     */
    record Kind(
            List<String> requests, boolean isMerged, String code, boolean readsIds, SortedMap<String, String> files) {
        /** Says whether a request has the same words and the same place in the order for both. */
        boolean hasInterfaceOf(Kind other) {
            return requests.equals(other.requests) && isMerged == other.isMerged;
        }
    }

    /**
     * One object.
     *
     * @param state a SHA-256 of its first state, and of the wiring's requests to it
     * @param senders the ids of those that hold a reference to it, ascending
     * @param answerers the ids of the objects that fill the wiring's futures in that state and those requests
     */
    record Fingerprint(String name, int kind, byte[] state, int[] senders, int[] answerers) {}

    public static Fingerprints decode(byte[] encoded) {
        Encoded parts = CODEC.decode(encoded);
        return new Fingerprints(parts.kinds, OBJECTS.decode(Deflation.inflate(parts.objects)).objects);
    }

    /** Counts the bytes that {@link #decode} would read, up to about a limit. */
    static long inflatedSize(byte[] encoded, long limit) {
        byte[] objects = CODEC.decode(encoded).objects;
        return encoded.length - objects.length + Deflation.inflatedSize(objects, limit);
    }

    static byte[] encode(List<Fingerprint> objects) {
        return Deflation.deflateInParts(OBJECTS.encode(new Wired(objects)));
    }

    static byte[] encode(List<Kind> kinds, byte[] encodedObjects) {
        return CODEC.encode(new Encoded(kinds, encodedObjects));
    }

    int size() {
        return objects.size();
    }

    Fingerprint of(int id) {
        return objects.get(id);
    }

    Kind kindOf(int id) {
        return kinds.get(of(id).kind());
    }
}
