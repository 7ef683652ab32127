package idem.cli.archive;

import idem.cluster.client.ClusterException;
import idem.cluster.ledger.Safeguards;
import idem.cluster.protocol.ClusterStatus;
import idem.cluster.transport.ClusterConfig;
import idem.cluster.transport.Sha256;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a mark of the latest ledger that any client has been answered from, and refuses a cluster whose history lacks it. A mark is the name of an
 * empty object. A client deletes only those that its own includes, so none needs a lock. See journal/an-archive.md.
 *
 * <pre>
 * witness/CLUSTER/RECOVERIES-VERSION-DRAW
 * witness/CLUSTER/label-ID                   by which the cluster's archive is known, wherever it is mounted
 * </pre>
 */
public final class ArchiveWitness {
    private static final Pattern NAME = Pattern.compile("(\\d{1,9})-(\\d{1,18})-(\\p{XDigit}{1,16})");

    /** Only those with the most {@code recoveries} count. */
    private record Mark(int recoveries, long version, long draw) {
        @Override
        public String toString() {
            return recoveries + "-" + version + "-" + Long.toHexString(draw);
        }
    }

    private final ObjectStore store;
    private final String folder;
    private final Safeguards.Setting setting;

    /** The {@code setting} is that by which the cluster knows this archive, if it does. */
    public ArchiveWitness(ObjectStore store, ClusterConfig cluster, Safeguards.Setting setting) {
        this.store = store;
        this.folder = "witness/" + nameOf(cluster) + "/";
        this.setting = setting;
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

    /** The marks are read first, so a cluster that is sound is never behind them. */
    public ClusterStatus vouchFor(Supplier<ClusterStatus> ask) throws IOException {
        List<Mark> marks = marks();
        ClusterStatus status = ask.get();
        int recoveries = recoveriesIn(marks);
        if (marks.stream()
                .anyMatch(mark -> mark.recoveries == recoveries
                        && !status.lineage().includes(mark.draw, mark.version, status.version()))) {
            throw new ClusterException(
                    "the archive " + store + " shows that clients have been told of things that the leader at "
                            + status.leader().address()
                            + " does not know, so its machines were restored, or the cluster was recovered without them;"
                            + " start every node, and run `idem cluster recover`");
        }
        replace(marks, recoveries, status);
        return status;
    }

    /** Makes this history the only one that counts. */
    public void recovered(ClusterStatus status) throws IOException {
        List<Mark> marks = marks();
        replace(marks, recoveriesIn(marks) + 1, status);
    }

    private void replace(List<Mark> marks, int recoveries, ClusterStatus status) throws IOException {
        var latest = new Mark(recoveries, status.version(), status.lineage().latestDraw());
        if (!marks.contains(latest)) {
            store.put(folder + latest, "");
            for (Mark old : marks) {
                store.delete(folder + old);
            }
        }
    }

    private List<Mark> marks() throws IOException {
        List<ObjectStore.Item> items = store.list(folder);
        if (setting.isSet() && items.stream().noneMatch(item -> item.key().equals(labelKey()))) {
            throw new StoreException(
                    store + " lacks " + labelKey() + ", so it is not what the cluster knows as its archive;"
                            + " mount it, or begin there anew with `idem cluster set --archive`");
        }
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
        return folder + "label-" + Long.toHexString(setting.id());
    }

    private static int recoveriesIn(List<Mark> marks) {
        return marks.stream().mapToInt(Mark::recoveries).max().orElse(0);
    }
}
