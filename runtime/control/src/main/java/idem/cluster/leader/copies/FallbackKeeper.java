package idem.cluster.leader.copies;

import idem.cluster.leader.Term;
import idem.cluster.ledger.Entry;
import idem.cluster.ledger.Ledger;
import idem.cluster.ledger.RunRecord;
import idem.cluster.store.ReplicationPolicy;
import idem.engine.ports.BlobRef;
import idem.engine.run.ExecutionState;
import idem.engine.run.Fallback;
import idem.engine.run.RunCommand;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Now and then sets a run's committed checkpoints aside as its {@link Fallback}, and records when repair has brought that to the
 * servers. Only the control thread may call it.
 */
public final class FallbackKeeper {
    private static final long LEAST_INTERVAL_MS = 60_000;

    /** Large state is copied less often, so that the servers take in no more than this on average for each copy. */
    private static final long BYTES_PER_MS = 20_000;

    private static final long ROUND_MS = 1_000;

    /** A layer may be too large for the servers' heaps, or their disks full. */
    private static final int INTERVALS_TO_COPY = 5;

    private static final Logger LOG = LoggerFactory.getLogger(FallbackKeeper.class);

    private final Term term;
    private final CurrentPolicy policy;
    private final LayerLocations layers;
    private final Set<Long> committing = ConcurrentHashMap.newKeySet();
    private long nextRoundMs;

    public FallbackKeeper(Term term, CurrentPolicy policy, LayerLocations layers) {
        this.term = term;
        this.policy = policy;
        this.layers = layers;
    }

    public void tick(Ledger ledger, long nowMs) {
        if (nowMs < nextRoundMs) {
            return;
        }
        nextRoundMs = nowMs + ROUND_MS;
        ReplicationPolicy now = policy.of(ledger.roster());
        for (RunRecord run : ledger.running()) {
            // One that is never renewed would hold on to its layers for good.
            boolean wanted =
                    now.needsFallbacks() || !run.state().execution().fallbacks().isEmpty();
            if (wanted && !committing.contains(run.id())) {
                nextStep(run, ledger, now).ifPresent(step -> commit(run.id(), step));
            }
        }
    }

    private Optional<RunCommand> nextStep(RunRecord run, Ledger ledger, ReplicationPolicy now) {
        ExecutionState execution = run.state().execution();
        if (execution.fallbacks().isEmpty()) {
            return beginIf(execution.ranMs() >= LEAST_INTERVAL_MS);
        }
        Fallback latest = execution.fallbacks().getLast();
        long intervalMs = Math.max(
                LEAST_INTERVAL_MS, latest.blobs().mapToLong(BlobRef::size).sum() / BYTES_PER_MS);
        long ageMs = execution.ranMs() - latest.ranMs();
        if (latest.secured()) {
            return beginIf(ageMs >= intervalMs);
        }
        // Repair counts the holders of all layers with the same bytes.
        Set<String> hashes = latest.blobs().map(BlobRef::sha256).collect(Collectors.toSet());
        List<BlobRef> blobs = ledger.layers().stream()
                .filter(blob -> hashes.contains(blob.sha256()))
                .toList();
        if (blobs.stream().allMatch(blob -> now.securedFallback().isMetBy(layers.liveHoldersOf(blob, now)))) {
            SortedMap<String, List<Integer>> holders = new TreeMap<>();
            blobs.forEach(blob -> holders.put(blob.sha256(), layers.liveHoldersOf(blob, now)));
            return Optional.of(new RunCommand.SecureFallback(latest.committed(), holders));
        }
        boolean overdue = ageMs >= INTERVALS_TO_COPY * intervalMs;
        if (overdue) {
            LOG.warn(
                    "run {}: the servers have not taken its checkpoint, so it would lose much if all workers went;"
                            + " give them more disk, or more heap",
                    run.id());
        }
        return beginIf(overdue
                || (ageMs > 0
                        && blobs.stream()
                                .anyMatch(
                                        blob -> layers.liveHoldersOf(blob, now).isEmpty())));
    }

    private static Optional<RunCommand> beginIf(boolean due) {
        return due ? Optional.of(new RunCommand.BeginFallback()) : Optional.empty();
    }

    private void commit(long run, RunCommand step) {
        committing.add(run);
        var _ = term.commitLarge(new Entry.Advance(run, step)).whenComplete((_, _) -> committing.remove(run));
    }
}
