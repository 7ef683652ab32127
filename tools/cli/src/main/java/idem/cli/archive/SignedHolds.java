package idem.cli.archive;

import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Request;
import idem.cluster.protocol.WitnessRecord;
import idem.cluster.transport.Signatures;
import idem.cluster.transport.Signed;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What takes the place of {@link WitnessedHolds} in a cluster with roles. Every reader may write to the witness, so the leader adds the
 * objects up and signs the sum, and nothing is believed for its name. See journal/signed-holds.md.
 *
 * <pre>
 * signed-VERSION-CONTENT
 * </pre>
 */
final class SignedHolds {
    private final SealedObjects objects;
    private final WitnessedHolds unsigned;
    private final Signatures keys;

    /** The objects that were last found to be a server's, so that a command reads each only once. */
    private volatile Map<String, Signed> verified = Map.of();

    SignedHolds(WitnessedHolds unsigned, Signatures keys) {
        this.objects = new SealedObjects(unsigned.store(), unsigned.folder() + "signed-");
        this.unsigned = unsigned;
        this.keys = keys;
    }

    /** Says whether the listed objects have all that a status shows, and no revocation that it lacks. There is one even if it shows nothing, so that its loss can be seen. */
    boolean include(List<ObjectStore.Item> items, ClusterStatus status) throws IOException {
        return status.safeguards().signsHolds()
                && byServers(items)
                        .filter(parts -> !parts.isEmpty())
                        .map(WitnessRecord::sumOf)
                        .filter(sum -> sum.holds().include(status.holdsAndCancels())
                                && sum.revoked().equals(status.revoked()))
                        .isPresent();
    }

    /** Adds what a status shows, and says whether it could. It can't if a listed object has been replaced, or the ledger has dropped a run since. */
    boolean keep(List<ObjectStore.Item> items, ClusterStatus status, Function<Request.SignHolds, Signed> leader)
            throws IOException {
        Optional<List<Signed>> earlier = byServers(items);
        Optional<HoldsAndCancels> others = unsigned.read(items, _ -> {});
        if (earlier.isEmpty() || others.isEmpty()) {
            return false;
        }
        Signed sum = leader.apply(new Request.SignHolds(earlier.get(), others.get()));
        verified = Map.of(objects.put(Long.toString(status.version()), Signed.CODEC.encode(sum)), sum);
        objects.dropOutdated(items);
        unsigned.objects().dropOutdated(items);
        return WitnessRecord.sumOf(List.of(sum)).holds().include(status.holdsAndCancels());
    }

    /**
     * Returns what a recovery may take from the listed objects, or nothing if one has been replaced since. Of what no server has signed, that
     * is only the holds, unless neither the witness nor a disk shows that signing has begun.
     *
     * @param onDoubt is told, in words, of whatever is left out or gone
     */
    Optional<HoldsAndCancels> read(List<ObjectStore.Item> items, boolean disksExpectSigned, Consumer<String> onDoubt)
            throws IOException {
        Consumer<String> onDamage = key -> onDoubt.accept(key + " is damaged");
        Optional<Map<String, Claim>> claims = objects.read(items, Claim::of, onDamage);
        Optional<HoldsAndCancels> plain = unsigned.read(items, onDamage);
        if (claims.isEmpty() || plain.isEmpty()) {
            return Optional.empty();
        }
        HoldsAndCancels sure = HoldsAndCancels.NONE;
        HoldsAndCancels hearsay = plain.get();
        boolean anyIsSigned = false;
        for (Claim claim : claims.get().values()) {
            if (keys.isByServer(claim.signed())) {
                anyIsSigned = true;
                sure = sure.plus(claim.content());
            } else {
                hearsay = hearsay.plus(claim.content());
            }
        }
        if (!anyIsSigned && !disksExpectSigned) {
            return Optional.of(hearsay);
        }
        sure = sure.plus(hearsay.onlyStandingHolds());
        if (!sure.include(hearsay)) {
            onDoubt.accept("witness has releases or cancels that no server has signed, which are left out");
        } else if (!anyIsSigned) {
            onDoubt.accept("witness has no signed record of the holds and cancels");
        }
        return Optional.of(sure);
    }

    private record Claim(Signed signed, HoldsAndCancels content) {
        static Claim of(byte[] bytes) {
            Signed signed = Signed.CODEC.decode(bytes);
            return new Claim(
                    signed, WitnessRecord.CODEC.decode(signed.content()).holds());
        }
    }

    /** The cluster is sound, so it has what a damaged object had. */
    Optional<List<Signed>> byServers(List<ObjectStore.Item> items) throws IOException {
        Map<String, Signed> listed = new HashMap<>(verified);
        listed.keySet().retainAll(items.stream().map(ObjectStore.Item::key).toList());
        List<ObjectStore.Item> unread =
                items.stream().filter(item -> !listed.containsKey(item.key())).toList();
        Optional<Map<String, Signed>> more = objects.read(unread, Signed.CODEC::decode, _ -> {});
        more.ifPresent(found -> found.forEach((key, signed) -> {
            if (keys.isByServer(signed)) {
                listed.put(key, signed);
            }
        }));
        verified = listed;
        return more.map(_ -> List.copyOf(listed.values()));
    }
}
