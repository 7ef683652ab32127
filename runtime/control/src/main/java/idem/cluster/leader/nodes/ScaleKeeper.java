package idem.cluster.leader.nodes;

import idem.cluster.ledger.Entry;
import idem.cluster.ledger.NodeRecord;
import idem.cluster.ledger.Roster;
import idem.cluster.transport.Address;
import idem.cluster.transport.ClusterConfig;
import idem.engine.ports.ClusterScale;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides the {@link ClusterScale}, which the ledger keeps and the view takes to every node. Only the control thread may call it.
 *
 * <pre>
 * SMALL  to LARGE   it was founded with largeFrom nodes, or has so many, with those that are away
 * LARGE  to SHRUNK  for a minute, under half of largeFrom have been in service, or only voters
 * SHRUNK to LARGE   three quarters of largeFrom are in service
 * </pre>
 *
 * A node is in service if it is live and not draining. See journal/one-scale-for-the-cluster.md.
 */
public final class ScaleKeeper {
    /** Longer than a cut or a power cut usually keeps nodes away, since shards on the voters would then endanger the control group. */
    public static final long SHRINKS_AFTER_MS = 60_000;

    private static final long ROUND_MS = 250;

    private static final Logger LOG = LoggerFactory.getLogger(ScaleKeeper.class);

    private final ClusterConfig config;
    private final Function<Entry, CompletableFuture<?>> commit;
    private CompletableFuture<?> committing = CompletableFuture.completedFuture(null);
    private int reviewedLives;
    private long nextRoundMs;
    private long lastAmpleMs;

    /** The times that it is given begin at 0. */
    public ScaleKeeper(ClusterConfig config, Function<Entry, CompletableFuture<?>> commit) {
        this.config = config;
        this.commit = commit;
    }

    public void tick(Roster roster, List<Address> voters, long nowMs) {
        boolean mayHaveGrown = !roster.scale().isLarge() && roster.lives() != reviewedLives;
        if (roster.disks().isEmpty() || !committing.isDone() || (nowMs < nextRoundMs && !mayHaveGrown)) {
            return;
        }
        reviewedLives = roster.lives();
        nextRoundMs = nowMs + ROUND_MS;
        List<NodeRecord> members = roster.disks().stream()
                .filter(node -> !node.standing().isRetired() && !node.address().isAttached())
                .toList();
        long inService = members.stream().filter(NodeRecord::stays).count();
        boolean isAmple = 2 * inService >= config.largeFrom() && SparedVoters.haveRelief(roster.disks(), voters);
        if (isAmple || !roster.scale().isLarge()) {
            lastAmpleMs = nowMs;
        }
        ClusterScale next = switch (roster.scale()) {
            case SMALL ->
                config.isFoundedLarge() || members.size() >= config.largeFrom()
                        ? ClusterScale.LARGE
                        : ClusterScale.SMALL;
            case LARGE -> nowMs - lastAmpleMs >= SHRINKS_AFTER_MS ? ClusterScale.SHRUNK : ClusterScale.LARGE;
            case SHRUNK ->
                isAmple && 4 * inService >= 3L * config.largeFrom() ? ClusterScale.LARGE : ClusterScale.SHRUNK;
        };
        if (next != roster.scale()) {
            LOG.info(
                    next.isLarge()
                            ? "the cluster counts as large, so its voters run no shards; {} nodes are in service"
                            : "the cluster has shrunk, so its voters run shards again; {} nodes are in service",
                    inService);
            committing = commit.apply(new Entry.Rescale(next));
        }
    }
}
