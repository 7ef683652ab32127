package idem.cli.archive;

import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.Sha256;
import idem.verifier.input.FileContent;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The {@link HoldsAndCancels} that an {@link ArchiveWitness} keeps. A client that sees a change writes a new object, which includes those that
 * it has listed, and then deletes them. The name has the ledger's version, so a slow client never deletes a later object of the same name.
 *
 * <pre>
 * holds-VERSION-STATUS-CONTENT    STATUS is a hash of what that version of the ledger had, and CONTENT one of the object's bytes
 * </pre>
 */
record WitnessedHolds(ObjectStore store, String folder) {
    private static final int HASH_DIGITS = 16;

    /** Says, from a listing of the witness alone, whether it has all that a status shows. */
    boolean include(List<ObjectStore.Item> items, ClusterStatus status) {
        HoldsAndCancels shown = status.holdsAndCancels();
        String hash = "-" + hashOf(HoldsAndCancels.CODEC.encode(shown)) + "-";
        return shown.equals(HoldsAndCancels.NONE)
                || among(items).stream().anyMatch(item -> item.key().contains(hash));
    }

    /** Adds what a status shows, and says whether it could. It can't if another client has replaced one of the listed objects. */
    boolean keep(List<ObjectStore.Item> items, ClusterStatus status) throws IOException {
        HoldsAndCancels shown = status.holdsAndCancels();
        // The cluster is sound, so it has what a damaged object had.
        Optional<HoldsAndCancels> earlier = read(items, _ -> {});
        if (earlier.isEmpty()) {
            return false;
        }
        byte[] bytes = HoldsAndCancels.CODEC.encode(earlier.get().plus(shown));
        store.put(
                folder + "holds-" + status.version() + "-" + hashOf(HoldsAndCancels.CODEC.encode(shown)) + "-"
                        + hashOf(bytes),
                FileContent.of(bytes));
        for (ObjectStore.Item old : among(items)) {
            store.delete(old.key());
        }
        return true;
    }

    /** Adds up the listed objects, or returns nothing if one has been replaced since. It tells of each that is damaged, and leaves that out. */
    Optional<HoldsAndCancels> read(List<ObjectStore.Item> items, Consumer<String> onDamage) throws IOException {
        HoldsAndCancels sum = HoldsAndCancels.NONE;
        for (ObjectStore.Item item : among(items)) {
            byte[] bytes;
            try {
                bytes = store.read(item.key(), 0, Math.toIntExact(item.size()));
            } catch (IOException e) {
                if (store.find(item.key()).isPresent()) {
                    throw e;
                }
                return Optional.empty();
            }
            if (item.key().endsWith("-" + hashOf(bytes))) {
                sum = sum.plus(HoldsAndCancels.CODEC.decode(bytes));
            } else {
                onDamage.accept(item.key());
            }
        }
        return Optional.of(sum);
    }

    private List<ObjectStore.Item> among(List<ObjectStore.Item> items) {
        return items.stream()
                .filter(item -> item.key().startsWith(folder + "holds-"))
                .toList();
    }

    private static String hashOf(byte[] bytes) {
        return Sha256.of(bytes).substring(0, HASH_DIGITS);
    }
}
