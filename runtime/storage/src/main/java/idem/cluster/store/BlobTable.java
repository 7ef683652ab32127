package idem.cluster.store;

import idem.engine.ports.BlobRef;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;

/**
 * Where each durable blob is. The blobs with the same holders form a group, and there are few groups however many blobs there are. So
 * whoever looks for blobs that are short of copies judges the groups. It is immutable, and a change takes logarithmic time.
 */
public final class BlobTable {
    public static final BlobTable EMPTY = new BlobTable(HashTreePMap.empty(), HashTreePMap.empty());

    private final PMap<String, BlobRef> byHash;
    private final PMap<List<Integer>, Group> groups;

    /** The blobs that are on exactly these disks, by their hashes, and their size in all. */
    public record Group(List<Integer> holders, PMap<String, BlobRef> byHash, long bytes) {
        public Stream<BlobRef> blobs() {
            return byHash.values().stream();
        }
    }

    private BlobTable(PMap<String, BlobRef> byHash, PMap<List<Integer>, Group> groups) {
        this.byHash = byHash;
        this.groups = groups;
    }

    /** Adds a blob, or replaces its holders. */
    public BlobTable with(BlobRef blob) {
        BlobTable rest = without(blob.sha256());
        List<Integer> holders = sortedHolders(blob);
        Group old = rest.groups.getOrDefault(holders, new Group(holders, HashTreePMap.empty(), 0));
        var group = new Group(holders, old.byHash.plus(blob.sha256(), blob), old.bytes + blob.size());
        return new BlobTable(rest.byHash.plus(blob.sha256(), blob), rest.groups.plus(holders, group));
    }

    public BlobTable without(String sha256) {
        BlobRef blob = find(sha256);
        if (blob == null) {
            return this;
        }
        List<Integer> holders = sortedHolders(blob);
        Group old = Objects.requireNonNull(groups.get(holders));
        var group = new Group(holders, old.byHash.minus(sha256), old.bytes - blob.size());
        return new BlobTable(
                byHash.minus(sha256), group.byHash.isEmpty() ? groups.minus(holders) : groups.plus(holders, group));
    }

    public @Nullable BlobRef find(String sha256) {
        return byHash.get(sha256);
    }

    /** Returns none for a blob that is not in the table. */
    public List<Integer> holdersOf(String sha256) {
        BlobRef blob = find(sha256);
        return blob == null ? List.of() : blob.holders();
    }

    public boolean contains(String sha256) {
        return byHash.containsKey(sha256);
    }

    public Set<String> hashes() {
        return byHash.keySet();
    }

    public Collection<Group> groups() {
        return groups.values();
    }

    Stream<BlobRef> on(int disk) {
        return groups().stream().filter(group -> group.holders.contains(disk)).flatMap(Group::blobs);
    }

    private static List<Integer> sortedHolders(BlobRef blob) {
        return blob.holders().stream().sorted().toList();
    }
}
