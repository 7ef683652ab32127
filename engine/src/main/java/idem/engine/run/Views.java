package idem.engine.run;

import idem.engine.ports.BlobRef;
import java.util.ArrayList;
import java.util.List;

/** Tailors the state of one epoch to each host, so that telling 1,000 hosts about a few moves stays cheap. */
final class Views {
    /** The coordinator takes about this many routine reports a second, whatever the size of the cluster. */
    private static final long REPORTS_PER_SECOND = 1000;

    private static final long LEAST_REPORT_GAP_NS = 20_000_000;

    private final RunState state;
    private final int oldestLayer;
    private final long reportGapNs;
    private int cachedSince = -1;
    private final List<Direction.Change> cachedChanges = new ArrayList<>();

    Views(RunState state, int hosts) {
        this.state = state;
        oldestLayer = state.course().oldestLayer();
        reportGapNs = Math.max(LEAST_REPORT_GAP_NS, hosts * 1_000_000_000L / REPORTS_PER_SECOND);
    }

    Direction.View forHost(int node, int since, boolean checkpointWanted) {
        Course course = state.course();
        List<Direction.Change> changes = new ArrayList<>(changesSince(since));
        List<BlobRef> packs = List.of();
        for (int i = 0; i < changes.size(); i++) {
            Direction.Change change = changes.get(i);
            if (change.owner().node() == node) {
                List<Layer> checkpoint = course.shards().get(change.shard()).checkpoint();
                changes.set(i, new Direction.Change(change.shard(), change.owner(), checkpoint));
                packs = checkpoint.isEmpty() ? state.packs() : packs;
            }
        }
        var standing = new Direction.Standing(
                course.epoch(),
                course.committed(),
                checkpointWanted,
                course.slackWords(),
                course.ended(),
                oldestLayer,
                reportGapNs);
        return new Direction.View(since, standing, changes, packs);
    }

    private List<Direction.Change> changesSince(int since) {
        if (since != cachedSince) {
            cachedSince = since;
            cachedChanges.clear();
            List<ShardRecord> shards = state.course().shards();
            for (int shard = 0; shard < shards.size(); shard++) {
                Owner owner = shards.get(shard).owner();
                if (owner.incarnation() > since) {
                    cachedChanges.add(new Direction.Change(shard, owner, List.of()));
                }
            }
        }
        return cachedChanges;
    }
}
