package idem.cli.archive;

import idem.cluster.client.StaleClusterException;
import idem.cluster.ledger.HoldsAndCancels;
import idem.cluster.ledger.Safeguards;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.protocol.Request;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Secrets;
import idem.cluster.transport.Sha256;
import idem.cluster.transport.Signed;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a mark of the latest ledger that any client has been answered from, and refuses a cluster whose history lacks it. A mark is the name of an
 * empty object. A client deletes only those that its own includes, so none needs a lock. See journal/an-archive.md.
 *
 * <pre>
 * witness/CLUSTER/RECOVERIES-VERSION-NONCE
 * witness/CLUSTER/label-ID                   by which the cluster's archive is known, wherever it is mounted
 * witness/CLUSTER/replaced-ID                shows that the cluster may since have been given another archive, or none
 * witness/CLUSTER/holds-…                    see {@link WitnessedHolds}
 * witness/CLUSTER/signed-…                   see {@link SignedHolds}
 * </pre>
 */
public final class ArchiveWitness {
    private static final String LABEL = "label-";

    private static final Pattern NAME = Pattern.compile("(\\d{1,9})-(\\d{1,18})-(\\p{XDigit}{1,16})");

    /** Only those with the most {@code recoveries} count. */
    private record Mark(int recoveries, long version, long nonce) {
        @Override
        public String toString() {
            return recoveries + "-" + version + "-" + Long.toHexString(nonce);
        }
    }

    private final ObjectStore store;
    private final String folder;
    private final Safeguards.Setting setting;
    private final WitnessedHolds holds;
    private final ClusterConfig cluster;
    private @Nullable SignedHolds signed;

    /** The {@code setting} is that by which the cluster knows this archive, if it does. */
    public ArchiveWitness(ObjectStore store, ClusterConfig cluster, Safeguards.Setting setting) {
        this.store = store;
        this.cluster = cluster;
        this.folder = "witness/" + nameOf(cluster) + "/";
        this.setting = setting;
        this.holds = new WitnessedHolds(store, folder);
    }

    /** Returns what an archive calls a cluster. On loopback, whoever knows its id is let in. */
    public static String nameOf(ClusterConfig cluster) {
        return Sha256.of(cluster.id().getBytes(StandardCharsets.UTF_8)).substring(0, 16);
    }

    /** Must come before the cluster is given the setting. */
    public void label() throws IOException {
        store.put(labelKey(), "");
    }

    public boolean isLabelled() throws IOException {
        return store.find(labelKey()).isPresent();
    }

    /** Says whether the cluster has had its archive here under any setting, as it has not in a bare mount point. */
    public boolean wasEverLabelled() throws IOException {
        return store.list(folder).stream().anyMatch(item -> item.key().startsWith(folder + LABEL));
    }

    /** Must come before the cluster is given another setting, since its clients then no longer look here, and a recovery may not know that. */
    public void markAsReplaced() throws IOException {
        store.put(replacedKey(), "");
    }

    /** The marks are read first, so a cluster that is sound is never behind them. */
    public ClusterStatus vouchFor(Supplier<ClusterStatus> ask, Function<Request.SignHolds, Signed> leader)
            throws IOException {
        while (true) {
            List<ObjectStore.Item> items = items();
            List<Mark> marks = marksAmong(items);
            ClusterStatus status = ask.get();
            int recoveries = recoveriesIn(marks);
            Optional<Mark> lacking = firstLacking(marks, status);
            if (lacking.isPresent() && recoveriesIn(marks()) != recoveries) {
                // The answer has waited for a recovery.
                continue;
            }
            if (lacking.isPresent()) {
                throw new StaleClusterException(
                        "the archive " + store + " shows that clients have been told of things that the leader at "
                                + status.leader().address()
                                + " does not know, so its machines were restored, or the cluster was recovered without them,"
                                + " or a recovery has not ended; start every node, and run `idem cluster recover`",
                        lacking.get().nonce(),
                        lacking.get().version());
            }
            replace(marks, recoveries, status);
            // A recovery fences first, and then reads the holds. So it has those that were written before a listing
            // with no new fence.
            SignedHolds sealed = signedHolds();
            if (sealed == null ? holds.include(items, status) : sealed.include(items, status)) {
                return status;
            }
            boolean isKept = sealed == null ? holds.keep(items, status) : sealed.keep(items, status, leader);
            if (isKept && recoveriesIn(marks()) == recoveries) {
                return status;
            }
        }
    }

    /** See {@link idem.cluster.recovery.RecoveryWitness#hasSeenMoreThan}. */
    public boolean hasSeenMoreThan(Supplier<Optional<ClusterStatus>> group) throws IOException {
        List<Mark> marks = marks();
        return group.get()
                .map(status -> firstLacking(marks, status).isPresent())
                .orElse(true);
    }

    private static Optional<Mark> firstLacking(List<Mark> marks, ClusterStatus status) {
        int recoveries = recoveriesIn(marks);
        return marks.stream()
                .filter(mark -> mark.recoveries == recoveries
                        && !status.leaderHistory().includes(mark.nonce, mark.version, status.version()))
                .findFirst();
    }

    /** Leaves a mark that no history includes, so that clients refuse the old control group from now on, wherever it runs. */
    public void fence() throws IOException {
        store.put(folder + new Mark(recoveriesIn(marks()) + 1, 0, Secrets.drawLong() | 1), "");
    }

    /** Says whether every client is sure to look here: the cluster must know this archive, and must not have replaced it. */
    public boolean canFence() throws IOException {
        return setting.isSet() && !setting.isDisputed() && isLabelled() && !isReplaced();
    }

    public boolean isReplaced() throws IOException {
        return store.find(replacedKey()).isPresent();
    }

    /** Returns all those that any client has been told of, and tells {@code onDoubt} in words what it leaves out. See {@link SignedHolds#read}. */
    public HoldsAndCancels holdsAndCancels(boolean disksExpectSigned, Consumer<String> onDoubt) throws IOException {
        SignedHolds sealed = signedHolds();
        Optional<HoldsAndCancels> found = Optional.empty();
        while (found.isEmpty()) {
            found = sealed == null
                    ? holds.read(items(), key -> onDoubt.accept(key + " is damaged"))
                    : sealed.read(items(), disksExpectSigned, onDoubt);
        }
        return found.get();
    }

    /** Lists the records that servers have signed. */
    public List<Signed> signedRecords() throws IOException {
        SignedHolds sealed = signedHolds();
        Optional<List<Signed>> found = sealed == null ? Optional.of(List.of()) : Optional.empty();
        while (found.isEmpty()) {
            found = Objects.requireNonNull(sealed).byServers(items());
        }
        return found.get();
    }

    /** Makes this history the only one that counts. */
    public void recovered(ClusterStatus status) throws IOException {
        List<Mark> marks = marks();
        replace(marks, recoveriesIn(marks) + 1, status);
    }

    private void replace(List<Mark> marks, int recoveries, ClusterStatus status) throws IOException {
        var latest =
                new Mark(recoveries, status.version(), status.leaderHistory().latestNonce());
        if (!marks.contains(latest)) {
            store.put(folder + latest, "");
            SealedObjects.dropOutdated(
                    store, marks.stream().map(old -> folder + old).toList());
        }
    }

    /** Returns null without TLS. */
    private synchronized @Nullable SignedHolds signedHolds() throws IOException {
        if (signed == null) {
            signed = cluster.signatures()
                    .map(keys -> new SignedHolds(holds, keys))
                    .orElse(null);
        }
        return signed;
    }

    private List<Mark> marks() throws IOException {
        return marksAmong(items());
    }

    private List<ObjectStore.Item> items() throws IOException {
        List<ObjectStore.Item> items = store.list(folder);
        if (setting.isSet() && items.stream().noneMatch(item -> item.key().equals(labelKey()))) {
            throw new StoreException(
                    store + " lacks " + labelKey() + ", so it is not what the cluster knows as its archive;"
                            + " mount it, or begin there anew with `idem cluster set --archive`");
        }
        return items;
    }

    private List<Mark> marksAmong(List<ObjectStore.Item> items) {
        return items.stream()
                .map(item -> NAME.matcher(item.key().substring(folder.length())))
                .filter(Matcher::matches)
                .map(name -> new Mark(
                        Integer.parseInt(name.group(1)),
                        Long.parseLong(name.group(2)),
                        Long.parseUnsignedLong(name.group(3), 16)))
                .toList();
    }

    private String labelKey() {
        return folder + LABEL + Long.toHexString(setting.id());
    }

    private String replacedKey() {
        return folder + "replaced-" + Long.toHexString(setting.id());
    }

    private static int recoveriesIn(List<Mark> marks) {
        return marks.stream().mapToInt(Mark::recoveries).max().orElse(0);
    }
}
