package idem.cli.archive;

import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.protocol.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The {@link HoldsAndCancels} that an {@link ArchiveWitness} keeps, unless it has {@link SignedHolds}. A client that sees a change writes a new object, which includes those that
 * it has listed, and then deletes them. The name has the ledger's version, so a slow client never deletes a later object of the same name.
 *
 * <pre>
 * holds-VERSION-STATUS-CONTENT    STATUS is a hash of what that version of the ledger had, and CONTENT one of the object's bytes
 * </pre>
 */
record WitnessedHolds(ObjectStore store, String folder) {
    /** Says, from a listing of the witness alone, whether it has all that a status shows. */
    boolean include(List<ObjectStore.Item> items, ClusterStatus status) {
        HoldsAndCancels shown = status.holdsAndCancels();
        String hash = "-" + hashOf(shown) + "-";
        return shown.equals(HoldsAndCancels.NONE)
                || objects().among(items).stream().anyMatch(item -> item.key().contains(hash));
    }

    /** Adds what a status shows, and says whether it could. It can't if another client has replaced one of the listed objects. */
    boolean keep(List<ObjectStore.Item> items, ClusterStatus status) throws IOException {
        HoldsAndCancels shown = status.holdsAndCancels();
        // The cluster is sound, so it has what a damaged object had.
        Optional<HoldsAndCancels> earlier = read(items, _ -> {});
        if (earlier.isEmpty()) {
            return false;
        }
        var _ = objects()
                .put(
                        status.version() + "-" + hashOf(shown),
                        HoldsAndCancels.CODEC.encode(earlier.get().plus(shown)));
        objects().dropOutdated(items);
        return true;
    }

    /** Adds up the listed objects, or returns nothing if one has been replaced since. It tells of each that is damaged, and leaves that out. */
    Optional<HoldsAndCancels> read(List<ObjectStore.Item> items, Consumer<String> onDamage) throws IOException {
        return objects()
                .read(items, HoldsAndCancels.CODEC::decode, onDamage)
                .map(parts -> parts.values().stream().reduce(HoldsAndCancels.NONE, HoldsAndCancels::plus));
    }

    SealedObjects objects() {
        return new SealedObjects(store, folder + "holds-");
    }

    private static String hashOf(HoldsAndCancels shown) {
        return SealedObjects.hashOf(HoldsAndCancels.CODEC.encode(shown));
    }
}
