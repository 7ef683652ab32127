package idem.cluster.overlay;

import idem.cluster.transport.Address;
import idem.cluster.transport.Envelope;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Looks for another path to a peer, in rounds that come ever more slowly and stray ever further. */
final class PathSearch {
    private static final long FIRST_GAP_MS = 200;
    private static final long LONGEST_GAP_MS = 2_000;
    private static final int MOST_DETOURS = 8;

    private static final int NEAR_ROUNDS = 2;
    private static final int ROUNDS_WITHIN_GRID = 4;

    private final Address self;
    private final Address peer;
    private final SearchLimits limits;

    private int round;
    private long gapMs = FIRST_GAP_MS;
    private long nextRoundMs;
    private @Nullable Path best;
    private long firstFoundMs;

    PathSearch(Address self, Address peer, SearchLimits limits) {
        this.self = self;
        this.peer = peer;
        this.limits = limits;
    }

    boolean isRoundDue() {
        return best == null && limits.nowMs() >= nextRoundMs && limits.hasScoutsLeft();
    }

    /** Returns the paths to scout. A search may leave the grid only if it is {@code vital}. */
    Set<Path> nextRound(Grid grid, boolean vital, RandomGenerator random) {
        Set<Path> paths = new LinkedHashSet<>(grid.shortest(self, peer));
        for (int i = 0; i < Math.min(2 * (round + 1), MOST_DETOURS); i++) {
            int strays = round < NEAR_ROUNDS || i % 2 == 0 ? 1 : random.nextInt(2, Envelope.MOST_STOPS - 2);
            grid.detour(self, peer, strays, random).ifPresent(paths::add);
        }

        if (vital && round >= ROUNDS_WITHIN_GRID && limits.spendLastResort()) {
            paths.add(grid.lastResort(self, peer, random));
        }
        round++;
        nextRoundMs = limits.nowMs() + gapMs;
        gapMs = Math.min(2 * gapMs, LONGEST_GAP_MS);
        return paths;
    }

    void found(Path path, Grid grid) {
        if (best == null) {
            firstFoundMs = limits.nowMs();
        }
        if (best == null || grid.cost(path) < grid.cost(best)) {
            best = path;
        }
    }

    /** Returns the best path found, once the others, and the old one, have had a whole tick to answer too. */
    @Nullable
    Path outcome() {
        return limits.nowMs() - firstFoundMs > SearchLimits.TICK_MS ? best : null;
    }
}
