package idem.cluster.leader.copies;

import idem.cluster.leader.Term;
import idem.cluster.ledger.BlobTracker;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.ledger.RunRecord;
import idem.cluster.protocol.CopyStatus;
import idem.cluster.store.BlobTable;
import idem.cluster.store.ReplicationPolicy;
import idem.engine.ports.BlobRef;
import idem.engine.run.SavedResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the blobs that are short of copies or out of reach, by the ledger and by what repair has found on the disks. That
 * can take long, so it is done off the control thread, and only when something has changed.
 */
public final class CopyCensus {
    /**
     * What one census found.
     *
     * @param unreachable the hashes of the blobs that have no sound copy on a live node
     */
    public record Count(CopyStatus status, Set<String> unreachable) {}

    private record Scans(Map<String, Set<Integer>> lacking, Set<Integer> nodes) {}

    private record Basis(long version, ReplicationPolicy policy, Map<String, Set<Integer>> lacking) {}

    private final Term term;
    private final CurrentPolicy policy;
    private final BlobTracker blobs;
    private volatile Scans scans = new Scans(Map.of(), Set.of());
    private @Nullable Basis basis;
    private CompletableFuture<Count> latest = new CompletableFuture<>();

    public CopyCensus(Term term, CurrentPolicy policy, BlobTracker blobs) {
        this.blobs = blobs;
        this.term = term;
        this.policy = policy;
    }

    /** See {@link idem.cluster.store.BlobCatalogue#lacking}. May be called from any thread. */
    public void lacking(Map<String, Set<Integer>> holdersByHash, Set<Integer> scannedNodes) {
        scans = new Scans(holdersByHash, scannedNodes);
    }

    /** Names the results that have no sound copy on a live node. It asks the holders wherever no scan vouches for one. */
    public CompletableFuture<List<String>> unreachableResults(Ledger ledger, RunRecord run, ReplicationCheck holders) {
        return term.loop()
                .offload(() -> unvouchedChunks(ledger, run))
                .thenComposeAsync(holders::withoutACopy, term.loop())
                .thenCompose(hashes -> term.loop().offload(() -> namesAmong(hashes, run)));
    }

    public boolean hasHeardFromAllOf(Roster roster) {
        Set<Integer> heard = scans.nodes;
        return roster.disks().stream()
                .allMatch(node -> !node.isLive() || !node.isServer() || heard.contains(node.node()));
    }

    /** Gives each only those of its holders that have not been scanned. */
    private List<BlobRef> unvouchedChunks(Ledger ledger, RunRecord run) {
        Scans now = scans;
        BlobTable table = blobs.of(ledger);
        Set<Integer> scanned = ledger.roster().disks().stream()
                .filter(node -> node.isLive() && now.nodes.contains(node.node()))
                .map(NodeRecord::disk)
                .collect(Collectors.toSet());
        List<BlobRef> unvouched = new ArrayList<>();
        run.state().resultBlobs().distinct().forEach(chunk -> {
            List<Integer> holders = table.holdersOf(chunk.sha256());
            Set<Integer> without = now.lacking.getOrDefault(chunk.sha256(), Set.of());
            if (holders.stream().filter(scanned::contains).allMatch(without::contains)) {
                unvouched.add(new BlobRef(
                        chunk.sha256(),
                        chunk.size(),
                        holders.stream().filter(disk -> !scanned.contains(disk)).toList()));
            }
        });
        return unvouched;
    }

    /** Must be called on the control thread, and completes there. */
    public CompletableFuture<Count> count(Ledger ledger) {
        Basis now = new Basis(ledger.version(), policy.of(ledger.roster()), scans.lacking);
        if (!now.equals(basis) || latest.isCompletedExceptionally()) {
            basis = now;
            latest = term.loop().offload(() -> count(ledger, now));
        }
        return latest.thenApplyAsync(count -> count, term.loop());
    }

    private Count count(Ledger ledger, Basis basis) {
        BlobTable table = blobs.of(ledger);
        Set<Set<Integer>> doubtedGroups = basis.lacking.keySet().stream()
                .map(sha256 -> Set.copyOf(table.holdersOf(sha256)))
                .collect(Collectors.toSet());
        Map<List<Object>, Boolean> isShort = new HashMap<>();
        List<BlobRef> doubted = table.groups().stream()
                .filter(group -> doubtedGroups.contains(Set.copyOf(group.holders()))
                        || isShort(
                                group.holders(),
                                group.holders().stream()
                                        .filter(basis.policy::isLive)
                                        .toList(),
                                basis.policy))
                .flatMap(BlobTable.Group::blobs)
                .toList();
        Set<String> unreachable = new HashSet<>();
        int underReplicated = 0;
        for (BlobRef blob : doubted) {
            Set<Integer> without = basis.lacking.getOrDefault(blob.sha256(), Set.of());
            List<Integer> sound = blob.holders().stream()
                    .filter(disk -> basis.policy.isLive(disk) && !without.contains(disk))
                    .toList();
            if (sound.isEmpty()) {
                unreachable.add(blob.sha256());
            } else if (isShort.computeIfAbsent(
                    List.of(blob.holders(), sound), _ -> isShort(blob.holders(), sound, basis.policy))) {
                underReplicated++;
            }
        }
        Map<Long, Integer> byRun = new TreeMap<>();
        if (!unreachable.isEmpty()) {
            ledger.runs()
                    .forEach(run ->
                            byRun.put(run.id(), namesAmong(unreachable, run).size()));
        }
        byRun.values().removeIf(results -> results == 0);
        return new Count(new CopyStatus(underReplicated, byRun), unreachable);
    }

    /** A new blob is saved before its last copies are on record, so the target counts only for one that has lost a copy. */
    private static boolean isShort(List<Integer> recorded, List<Integer> sound, ReplicationPolicy policy) {
        return !policy.quorum().isMetBy(sound) || (sound.size() < recorded.size() && policy.wantsMoreThan(sound));
    }

    private static List<String> namesAmong(Set<String> hashes, RunRecord run) {
        return hashes.isEmpty()
                        || run.state().resultBlobs().map(BlobRef::sha256).noneMatch(hashes::contains)
                ? List.of()
                : run.state().results().stream()
                        .filter(result ->
                                result.chunks().stream().map(BlobRef::sha256).anyMatch(hashes::contains))
                        .map(SavedResult::name)
                        .toList();
    }
}
