package idem.cluster.bucket;

import idem.cluster.transport.Principal;
import idem.engine.ports.BlobRef;
import java.util.List;
import java.util.Optional;

/** The folders in S3 that nodes read for one client: its {@link Principal#places}. */
public record AllowedPlaces(String client, List<String> folders) {
    /** Returns a folder as a certificate has it, or nothing if the text names none. */
    public static Optional<String> normalized(String folder) {
        return Place.folder(folder.strip())
                .map(Place::toString)
                .filter(text -> text.lines().count() == 1);
    }

    /** Throws {@link UnreadableObjectException} if a chunk lies in a bucket, and outside these folders. */
    public void require(BlobRef chunk) {
        Optional.ofNullable(chunk.source())
                .map(NodeBuckets::placeOf)
                .flatMap(this::objectionTo)
                .ifPresent(refusal -> {
                    throw new UnreadableObjectException(refusal.why(), false);
                });
    }

    Optional<BucketAnswer.NotAllowed> objectionTo(Place place) {
        return folders.equals(Principal.ALL_PLACES)
                        || folders.stream()
                                .flatMap(folder -> Place.folder(folder).stream())
                                .anyMatch(folder -> folder.contains(place))
                ? Optional.empty()
                : Optional.of(new BucketAnswer.NotAllowed(
                        place + " is not among the places that the certificate of " + client + " allows", true));
    }
}
